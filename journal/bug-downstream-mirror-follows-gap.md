# A downstream mirror deleted intact history at its upstream's gap or limit

Suspected by a reviewer (a model) from reading the code.

**Symptom.** A mirror without limits removed everything before its upstream's last gap, and everything that the upstream's own limit had removed, also
while the cluster kept it.

**Cause.** It deleted up to `MirrorStatus::retained_seek_key`, which says where the upstream's contiguous history starts, and not why.

**Fix.** Format 8 adds `MirrorStatus::expired_seek_key`: the lower of what the cluster's rule and the upstream itself have expired.

**Cost.** A downstream mirror that relied on its upstream's shorter limit needs its own. It removes nothing while its upstream runs 0.4.0.

**Tests.** `MirrorGapScenario.DownstreamMirrorKeepsTheHistoryThatItsUpstreamLacks`,
`MirrorScenario.DownstreamMirrorRemovesOnlyWhatTheClustersRuleHasExpired`.
