# E9: a stale cluster file accepted acknowledgments under three replaced keys

Its remainders are superseded by [key-attestation-renewal.md](key-attestation-renewal.md).

**Found by** a review of [moved replicas](replica-moves.md), and reproduced on the real programs.

**How it showed.** The operator replaces three replicas. The holder of their old keys, with no other private key, runs a cluster of its own at the
addresses in a client's stale `cluster.toml`. `fenceline submit` exited 0 with slot 1.

**Cause.** A client learned of a replacement only from a correct replica, and took w keys of its file as a quorum until then. An earlier
argument that no fix exists dismissed the memory nodes, because their keys in the file are as stale. But a stale key is not a leaked one.

**Fix.** On each new link a client sends a nonce, and holds every frame with MACs until the replica has relayed the signatures of q memory nodes
on that nonce and the replicas' latest keys. A completed replacement is on q nodes, so one signer reports it. A signer whose own key is
newer than the client's file presents the operator's certificate. A replica combines the waiting nonces in a Merkle tree, and a memory node
signs all waiting roots at once, at most once a millisecond.

| Not chosen | Why |
|---|---|
| Expiring certificates for replicas' keys | Safety would depend on clocks, and the operator's key would have to be online |
| Require more than w replicas | Two may be down |
| Clients dial the memory nodes | Three more handshakes for each login, and firewalls would have to change |
| One check at the client's start | Whoever can break a running client's links could then answer its next dial |

**Cost.** A new link costs its client three signature checks, and carries no answer until its replica has reached a memory majority. So in an
outage of the memory nodes, only older links serve reads of known slots.

**Remainder.** Three cases stay open.

- The holder also has the old keys of q memory nodes in the file. It can then produce every byte of a cluster in which nothing was replaced and
  the other nodes are down. The client must trade with that cluster, so without a clock or a newer file it cannot refuse this one.
- The holder has w keys, and a link to the client from before the replacements. Nothing on that link need differ from a run without them, unless
  memory nodes take part in every acknowledgment.
- The holder has w keys, and refuses a running client's key in w handshakes. The client takes that for a revocation, and closes. A refusal
  precedes the link, so it carries no attestation. Not attempted: replicas would have to serve attestations to revoked keys.

**Tests.** `replicas/stale_file_trusts_replaced_keys` and `KeyAttestationTest.*`. `replicas/stale_file_trusts_replaced_majorities` shows
the first remainder, and `KeyAttestationTest.StaleKeys*` the client's side of the others. They are expected to fail.
