# Client design

This entry began before [the ingress design](ingress.md), which removed escalations, complaints and spare followers.

The client is the only party that can tell whether its orders were altered, and it acts on the word
of replicas that may lie. These are the decisions that were not obvious. Unless a run is named, a
counterexample came from reasoning about the design; the named tests replay them.

## Session numbers

A new process needs a session number above all earlier ones.

| Option | Cost |
|---|---|
| Ask the replicas first | A round trip to all of them, which needs five handshakes even for a client that keeps one connection |
| Try 1, then the number that the replicas name | Two signatures on every learner for each restart |
| Unix microseconds, then the number that the replicas name (chosen) | One signature, unless the clock was set back |

The fallback takes the highest number that f + 1 replicas claim. The plain maximum would let one
liar answer 2^64 - 2 and use up the client's numbers for ever
(`ClockBehindTheLastSessionCostsOneRetryAndLiarsCannotExhaustNumbers`).

The simulator found the price of the clock. A process sends its opening and dies, the clock steps
back by 567 ms, the next process opens a lower number, and then the delayed opening commits and
supersedes it. No order is lost or doubled, but the application must connect again. This stays as a
documented limit.

**Hole: recovery from tampering must not choose its number the same way.** Process A is tampered
with and pauses. Process B starts, resumes, is told that order 4 was the last delivered, and submits
order 5. A wakes up, proves the tampering, opens a session with the current time, which supersedes
B, and resubmits its own order 5. The order is delivered twice. So A only ever tries its old number
plus one, and closes if that is taken (`RecoveryFromTamperingDoesNotSupersedeANewerProcess`).

## Resuming after retention

A resuming client decrypts its last entries to find the last one that is not void. Retention can
remove them, which locked out a client that trades once a week.

| Option | Verdict |
|---|---|
| Report 0 | The application would resend every order |
| A cleartext order number in every entry, kept in the checkpoint | Replicas cannot tell a tampered entry, so a lying leader could make the client skip or repeat orders |
| The number in the signed close entry, sent only when no order is pending (chosen) | Exact, and adds no bytes to orders. A client that crashes and stays away beyond retention still gets an error |

## Reads without a session

A read of the latest slot is a barrier entry, and entries belong to a session. The first version
therefore made `fenceline read --client 3` close the session of the process that traded as client 3.
A quorum read cannot replace the barrier: with n = 2f + 1, an acknowledged order may be known to
only one correct replica, and that one cannot be told from a liar. Read-only clients now use a
barrier that is a bare nonce in the log.

## When to escalate and complain

- The timeout runs on the age of the oldest entry. A timeout on progress would let a leader release
  one acknowledgment per timeout from a deep pipeline. Only a term that f + 1 replicas report
  restarts it; a restart on each new admission would let the leader postpone it for ever.
- **Hole: withheld acknowledgments cost the leader nothing.** Followers time only entries that are
  not sequenced. A leader that sequences everything and relays nothing adds the escalation timeout
  to every order and stays in office. After 500 ms of commits without a relayed
  acknowledgment, the client complains and asks for attestations of its future entries
  too. Any acknowledgment resets this, because under overload 2,000 clients would otherwise multiply
  the replicas' output by five. A leader that acknowledges late can still hold a client at the
  timeout's cap of 500 ms.
- Failed MACs of f + 1 replicas do not convict the current leader: an earlier leader's tampering
  fails them too. The client complains only after direct attestations show the entry intact.

## Replica replacements

Replicas pass the operator's signed replacements to clients. `cluster.toml` has no change number, so
a liar could replay change 1 (key K0 to K1) to a client whose file already has K2, and bring back
the compromised K1 as a third liar. The first change that a client accepts for a replica must name
the configured key as its predecessor. A client whose file is two replacements old for one replica
treats that replica as down until the file is updated.

## Window

A client keeps at most 256 unconfirmed entries. Orders beyond them wait and leave in fuller entries,
so the cost per order falls when the cluster is slow. Waiting orders are still unsent, so their
timeout refuses them instead of leaving them unknown.

## Overload: pacing entries

With 2,000 clients, a cluster that fell behind stayed behind, and correct leaders were deposed. All
runs below shared the 32-vCPU machine with compilers (load average 43 to 64), so only the
alternating pairs can be compared.

**Wrong first guess: escalation traffic.** Each client resent up to 64 KiB to five replicas per
timeout, and a direct attestation that overtook the relayed one counted as withholding. Both were
real faults, and an escalation now carries only the oldest entry unless the leader sequences nothing
else or that entry is 2 s old. Throughput did not improve: offered 3,000,000/s, 441,000 and 381,000/s before, 282,000 and
146,000/s after.

**Cause: entries stayed small.** A replica's cost is per entry and per socket call. A client at 100
orders/s needs 2.5 s of backlog to fill a window of 256 entries, so almost all clients kept sending
one order per entry. Now, once the oldest pending entry is 4 ms old, the next entry waits for half
of that age. Below 4 ms nothing waits, and an acknowledgment ends the wait.

`peak.json` with 1,000,000 orders/s for 3 s, this change alone:

| Pair | Orders/s before | after | p50 before | after | Leader changes before | after |
|---|---|---|---|---|---|---|
| 1 | 387,000 | 775,000 | 3,322 ms | 154 ms | 3 | 0 |
| 2 | 527,000 | 716,000 | 1,887 ms | 430 ms | 0 | 0 |
| 3 | 450,000 | 892,000 | 2,902 ms | 98 ms | 1 | 0 |

The threshold and the divisor were not tuned.
