# Which gaps an archive may have

**Problem.** Release 0.4.0 lists in a generation every batch that the memory nodes lack: lost ones, expired ones, and those that `restore --from` omitted.
The statement is signed, so it cannot be corrected. Readers skipped such a range at the first absent object: one missing object of 100 orders hid 7,145.

| Option | Result |
|---|---|
| Record expired ranges separately | It does nothing for existing generations. |
| Skip only to the next stored checkpoint | It skips no object, but passes every missing one in the range. |
| Skip only if the next checkpoint has no predecessor in the range | A true gap has one too: the last checkpoint before it. |
| Require the gap to end where a range of the latest generation ends | A later generation widens the range with expired history, so an accepted gap would begin to fail. |
| Ask the generation under which the archive continued | Chosen. |

A gap is accepted if no object lies in it, the checkpoint after it has its predecessor, and the generation that archived this checkpoint has a range that
covers the gap and ends exactly there. A checkpoint that was archived before the loss proves that the archive was contiguous, or had a gap that was an error already.

A range from batch 0 accepts nothing. It only says where the nodes' history starts, and `accept-loss` reported it as removed by retention. The price: if the
start of the history was truly lost and an archive holds a part of it, the commands fail at the gap and need `--from` or `--since`.

Wrong guess: that expired history is always a range from batch 0. A restored old backup puts it [in the middle](bug-verify-accepts-gap-of-expired-range.md), in
generations of this release too. `verify` tells such a range apart by the report in `operator-log`; `export`, `restore` and the mirror do not.

**Limit.** Take a range in the middle of the history that 0.4.0 reported as lost, and a mirror that archived its last interval only afterwards. If the last
segments of that interval are deleted, the archive has the same bytes as one whose mirror never had them. The gap then passes, and is printed.

`export` from the nodes uses the same rule: it crosses a gap, be it an archive's or the nodes', only once the nodes and every configured archive have shown that they lack the batch.
At first this held [only for the nodes' gap](bug-export-skips-range-of-second-archive.md).
