# Named subscribers, and rotation of the stream key

**Problem.** Every consumer held one key, which was both its identity and the key for which clients encrypt. A consumer could not be
locked out, a leak exposed every future order, and the nodes could not tell their readers apart. A mirror's key could not be revoked either.

## Who may connect

Memory nodes and mirrors do not apply the log, so a registry change does not reach them by itself.

| Option | Verdict |
|---|---|
| A certificate for each subscriber, as mirrors have | Admission needs no state, but revocation still does, and the name has no field in the handshake |
| One change for each addition and revocation, as for node replacements | A restore or a failed command can lose or displace one, and every receiver must merge them |
| A complete, signed list with a version | **Chosen.** The highest version wins everywhere: in the state machine, between peers, at a mirror and in `accept-loss` |

The version is the operator's clock, and not the registry number. A command that timed out leaves a signed list whose number the next
command uses again, and a liar could otherwise install the wrong one of the two for good.

Replicas send their list to the memory nodes as a standing request. A restored node, an empty disk and a promoted site therefore need no code
of their own. The simulator's scenarios never send the list from the operator, to show that.

A subscriber should stop when it is revoked, and not redial for ever. The first plan counted refusals from a majority. That is wrong
after a restore and at a new site, where the nodes refuse a valid key until a replica has connected. So the list names the revoked keys,
and the handshake has a second refusal that only a listed key gets. One such refusal is final.

## The key file

The plan was to wrap the current stream key for a new subscriber in the log. But a subscriber that replays from slot 1 needs key 0 long
before it reaches its own addition, and an export can end before it. So its file holds the stream keys so far, and the log supplies only later
ones. The price is that every subscriber knows key 0, which is also the shared identity. A revocation is therefore complete only after
the first rotation, and the command says so.

A hash chain of keys would need no list. It was rejected because a restore that loses a rotation would issue the same key again, which a
revoked subscriber already has, and because clients need each earlier public key anyway. Keys are random, and readers find them by their
public halves.

## Skipping old entries

An entry applies only in a bundle of its session's ingress. A rotation clears that field in every session, so entries need no check of
their own. Only a move compares a key number. No signature covers that number, since a move has none, so the session digest does: a liar
that raises it produces an acknowledgment that the client rejects. The mutant without that has an order acknowledged under the old key.

`fenceline-apply-bench --clients 2000 --entries 600000`, in ns of CPU time per entry, three alternating runs. The later build also has the
rate limits.

| | Before | After |
|---|---|---|
| Subscriber | 279, 372, 343 | 309, 328, 318 |
| Follower | 404, 431, 402 | 412, 400, 421 |

The difference is below the noise.

## A client that is cut off

Such a client cannot tell a rotation from none, so it sends under the old key. The log skips the entry, but a lagging ingress can still put
the ciphertext there, and a lying one can keep it. Dropping old bundles at the leader would touch the commit path, and stop no liar.

A client already sends orders only within 5 s of an acknowledged entry, to bound backdating. That acknowledgment precedes the rotation, so the
key is in effect leased. The command waits 5 s, and no order that is submitted after it returns is ever encrypted for the old key. The
simulator's checker decrypts each client's frames with the replaced keys to test both statements. With f = 0 clients at first needed no such proof, so
a client that was cut off together with its ingress used the old key without a bound. They now need it too. The move commits on the same path as the order, so no
order fails that would have committed; the first one after 5 s of silence takes one more round trip, as with f > 0.

## The pause

2,000 clients at 300,000 orders/s for 6 s, with one rotation, on a machine with about 35 other runnable threads. The figures are the longest
waits in ms, and are rough.

| Build | Acknowledgment | Delivery to the subscriber |
|---|---|---|
| No rotation | 226, 40 | 189, 35 |
| The first version | 167, 108 | 368, 388 |
| The subscriber keeps each client's X25519 key | 77, 122 | 204, 213 |

A third run of the last build had waits of 4.2 s. Its disks stalled from 1.3 s before the rotation on, so it measures nothing here; it too had no
violation. The subscriber does one key agreement per client: 81 µs for the conversion from Ed25519 and 62 µs for X25519 on that machine.
Only the second is left. Doing it on the replay workers would divide it by four, and was not tried.
