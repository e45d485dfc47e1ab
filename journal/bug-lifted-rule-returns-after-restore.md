# A lifted retention rule returned after a restore

Found by an independent tester (a model) of the operator's tools. The [fix of C11](bug-c11-retention-with-two-survivors.md) caused it.

**Symptom.** A node was down while the rule was lifted, and was then the only survivor. Seconds after `accept-loss` its rule had removed
15,645 of the 20,000 restored orders.

**Cause.** A confirmed rule spreads from one node, and every disk that knew of a later rule was lost.

**Fix.** `set-retention` writes the rule's number to the operator's log. `accept-loss` lifts every rule with a lower number while the
nodes are sealed. A survivor that has the last rule still passes it on.

**Option not taken.** A rule that is stored in the backup would return with an old backup, and an age rule would then remove that backup's history.

**Cost.** The operator's log has a new kind of record, `retention-N.v2`. If no survivor has the last rule, there is none until it is
set again. A log that lacks the last record cannot lift the rule before it.

**Test.** `restore/lifted_rule_returns_after_restore`.
