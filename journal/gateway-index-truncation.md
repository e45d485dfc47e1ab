# The gateway's index after a restore

A gateway deleted its index whenever a restore had abandoned an indexed slot. Engine messages are numbered by counting from `messages.first_slot`, so once
retention had removed that slot, the rebuilt index could not number them, and every login with messages was rejected until the operator raised `first_slot`.
A production cluster has both retention and an index that is newer than its backup. `gateway/restore_after_retention_rejects_members` showed it.

| Option | Verdict |
|---|---|
| Number the messages from the start of the generation | A member could not replay the kept fills, and a `combined` member would miss the answers of kept orders and resend them |
| Return to an earlier update of the file, and read the log from there | Updates are 5 s apart, and the restored cluster need not retain the history between that update and the shared slot |
| Store the slot in each packet | The packets are sent as they are stored, and `messages` has no header |
| Store each message's position beside its chunk, and cut every stream at the last shared position | Chosen |

A position is a slot and, in a drop copy, the batch of the last session event: a restore can abandon events without a slot. The subscriber reports the
end of the shared history with `get_last_shared_position`. The cut is one transaction, which reads only the chunks that it deletes and one more per stream.

## Cost

Time per order in `StreamTable::add_slot`, for 6,000,000 orders of random clients, on a busy machine. The old and the new version alternated three times (the first design's third run is missing).

| Clients, streams | Before | A position for every packet | Before | No position for answers |
|---|---|---|---|---|
| 2,000, `answers` | 124 to 154 ns | 171 to 174 ns | 119 to 132 ns | 103 to 140 ns |
| 2,000, with `[messages]` | 269 to 304 ns | 426 to 429 ns | 194 to 251 ns | 238 to 251 ns |
| 10,000, `answers` | 215 to 230 ns | 279 to 322 ns | 143 to 186 ns | 151 to 213 ns |
| 10,000, with `[messages]` | 431 to 464 ns | 682 to 709 ns | 352 to 418 ns | 308 to 474 ns |

I had guessed that 2 bytes per order would cost nothing. They cost 30 to 55%, presumably as a second cache miss per stream. An answer states its slot, so the
final design stores positions only for engine messages and drop copies, and orders cost what they did, within the noise. The cost per engine message was not measured.

## The limit

The file keeps one position, `truncation_limit`, that covers every message whose position it cannot tell: those before its first slot, those that the size
limit has deleted, and those that earlier releases stored. A restore to an earlier point rebuilds the index, as before. No process has the counts at such a point:
the argument is that of [slots that no gateway has read](gateway-index-copy.md#when-no-gateway-has-read-the-slots).

`IndexTruncationTest` compares every stream, byte by byte, with an index that has only read the new history, through two restores.
