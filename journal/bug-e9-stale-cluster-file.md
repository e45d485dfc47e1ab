# E9: a stale cluster file accepts acknowledgments under three replaced keys (open)

**Found by** a review of [moved replicas](replica-moves.md), and reproduced on the real programs.

**Symptom.** The operator replaces three replicas. The holder of their old keys, with no other private key, runs a cluster of its own at the
addresses in a client's stale `cluster.toml`. `fenceline submit` exits 0 with slot 1. With the current file it opens no session.

**Cause.** A client learns of a replacement only from a correct replica, and takes w keys of its file as a quorum until then.

**The earlier argument** was that the holder of w keys can show the client exactly what the cluster would have shown. That holds only
while a client checks nothing but replicas' keys. It dismissed the memory nodes because their keys in the file are as stale, but a stale key
is not a leaked one, and memory nodes are trusted not to lie. So a fix exists for a client that connects after the replacements.

| Option | Result |
|---|---|
| Expiring certificates for replicas' keys | Safety would depend on clocks, the operator's key would have to be online, and the keys would still work until they expire |
| Require more than w replicas | Two may be down |
| Before it trusts a quorum, a client gets signatures of q memory nodes on its nonce and the replicas' key versions, relayed by its ingress | Sound: a completed replacement is on q nodes, so one signer reports it. A node with a newer key presents the operator's certificate. Not implemented |

The last option adds a signed request to the memory nodes, a relay to the ingress and a step to the opening of sessions. Each opening
would cost at least three signatures on threads that commit orders, so nonces would need batching.

No option protects a client that was verified before the replacements and has reached no correct node since, unless memory nodes
take part in every acknowledgment.

**Test.** The regression test `replicas/stale_file_trusts_replaced_keys`, which is expected to fail.
