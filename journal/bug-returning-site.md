# Two sites acknowledged the same slots after a restore

**Symptom.** The operator restores a backup at a second site. When the first site starts again, both acknowledge orders for the same
slots, and both report "committing". On release 0.3.0, `restore/returning_site_is_refused` got five of five consumers served by the old
site, although each had used the new one: `submit`, `tail`, `tail --generation`, a gateway's account and its feed. `status` showed no generation.

**Cause.** Generations were compared only for equality, and only within one process. A subscriber treated an earlier generation like a
later one with an empty shared prefix, so its error advised it to discard its state and to resume at the old site. A gateway followed that
advice by deleting its index.

## Options

| Option | Verdict |
|---|---|
| The old site fences itself | It cannot learn of the new one: a site that is restored elsewhere and a site that only lost power see the same disks and packets. That needs a standby which it asks before it votes. |
| Write the generation into `cluster.toml` | The file is the operator's, is copied over, and several processes share it. |
| One empty file for each generation, beside `replaced-keys/` | Chosen. It needs no lock, and survives a new `cluster.toml`. |
| For the gateway, read the generation from the index | Order logins do not wait for the index, which another thread opens, so a member that logs in at once would pass. The gateway instead keeps a second copy of the record in its index directory. |
| Report `kHistoryChanged` | Programs answer that code by going back to a snapshot, and the gateway by deleting its index. Both are wrong here, so the code is new. |

## Details that matter

- The record is read before a client's first request, and not when the answer arrives. Otherwise a paused process could compare an answer
  from just before `accept-loss` with a record from just after it, and refuse the right site.
- A subscriber records a generation only when a majority is active in it. An interrupted `accept-loss` can leave a later one on one node.
- My first version let any replica's hint of *another* generation start a status query. A restarted replica states generation 0 until it
  has restored a checkpoint, and each replica's hint counts only once, so that would have used up the hint of the next real change. An
  earlier generation needs the hints of a quorum.
- A running client never got a false acknowledgment from the old site, since its session does not exist there. It only waited without a cause.

**Limit.** A process that has never reached the new site trades at the old one.

**Tests.** `restore/returning_site_is_refused`, which failed on 0.3.0 as above, and `OutdatedGenerationTest.*`.
