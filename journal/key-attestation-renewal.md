# What the holder of replaced replica keys can still do

[The key attestation](bug-e9-stale-cluster-file.md) left three cases open. All need three leaked replica keys, which is beyond two liars, and a stale `cluster.toml`.

## With three memory node keys too: impossible

- In execution A nothing was ever replaced, and replicas 3 and 4 and memory nodes 3 and 4 are down. The client must trade.
- In execution B the operator has replaced replicas 0 to 2 and memory nodes 0 to 2. The holder of their old keys runs unmodified nodes at the old addresses, and drops all other traffic.

The client has the same file and receives the same bytes, so it believes the acknowledgments of B. Only an expiry of the file would separate them, and safety would then rest on a clock and an
online operator key. The threat model states the limit. `replicas/current_file_rejects_replaced_majorities` tests the remedy.

## A link from before the replacements: bounded

Such a link was trusted for ever. An attestation now lasts 10 minutes from its request, on the clock that includes a suspension of the host, and a link without a current one has its MACs held like a new link.

| Option | Cost |
|---|---|
| Memory nodes sign every acknowledgment | A signature on the commit path |
| A timer on every link | Three signature checks every few minutes for each standby link and each idle client, which so far have no timer |
| Renew when a frame with MACs arrives (chosen) | A busy link renews after 4 to 8 minutes, and never waits. The first answer on a link that was idle for over 10 minutes waits for one round trip to the memory nodes |

A lifetime of a minute would cost a thread with 2,000 busy clients about 1% of its time, in stalls of three signature checks; that is an estimate, and the reason for minutes. A key needs longer than that to leak from a decommissioned host.
A replica admits one request for each 2 minutes of a link, and one more, so a lying client cannot keep the memory nodes signing.

`KeyAttestationTest.StaleKeysAcknowledgeNothingOnAnOldLink` was skipped as a known issue before, and fails if an attestation never expires.

## A refusal of the client's key: the error was wrong

A refusal precedes the link, so it has no attestation. The client sees the same three refusals whether its key is revoked or three impostors refuse it. Closing, with the sent orders unknown, is right in both.
But the error named only a revocation, so its reader would ask for a new key. It now names the stale file too.
