# `verify` passed a running node with a damaged record

Found by an independent tester (a model).

**Symptom.** 5 of 14 damaged bytes passed. The node lost its vote at its next start.

**Cause.** Each read of registers starts at a register, so the records between two reads were never read.

**Fix.** `Store::check_replayed_records` reads the log from the replay position on, which is what recovery reads. `verify` asks for it with a disk read
of no register, which needs no new message. Flagging a read that stops at damage was rejected by argument: it misses the records after the last decided batch.

**Cost.** Each node reads its untrimmed log a second time, 256 KiB at a time. A node of release 0.4.0 does not check.

**Tests.** `history/verify_passes_damaged_record`.
