# One damaged message made a gateway delete all counts

Found by an independent tester, which is a model. After one flipped bit in a member's old message, all members' logins with messages were rejected for good.

**Cause.** Any `kCorrupt` removed the file, without a test of whether the log could rebuild it. `copy-gateway-index` also passed the damage on.

**Fix.** A damaged chunk fails only its reader. The index is rebuilt once a probe finds its first slot in the log, and the old file [stays until then](gateway-index-deletion.md).
`copy-gateway-index` verifies the copy. It refuses damaged counts, and fails after a copy with damaged chunks, which can be the last one with the counts.

**Cost.** The copy is read once more.

**Test.** `gateway/damaged_chunk_deletes_intact_counts`.
