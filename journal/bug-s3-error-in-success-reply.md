# An error inside a reply with status 200 stopped archiving for good

Found by an independent tester (a model).

**Symptom.** The mirror claimed that the archive lacked history, and advised releasing the hold.

**Cause.** The store ignored the body, so the watermark passed an unstored checkpoint. The next start compared only the checkpoints' batch counts.

**Fix.** Such a reply is a transient error. The start refuses only if a listing shows that batches are missing.

**Cost.** None.

**Tests.** `archive/unstored_checkpoint_stops_archive`.
