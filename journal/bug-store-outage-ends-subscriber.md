# With a second mirror, an outage of the archive's store ended its subscribers

Found by an independent tester (a model).

**Symptom.** `tail --timeout 60` exited with 1 after 5 s of S3 errors.

**Cause.** A mirror that waited for its next attempt counted as down, so the other mirror's refusal became final.

**Fix.** Only a mirror that is silent, disconnected or has refused for retention counts that way.

**Cost.** A consumer now also waits for a mirror whose disk cannot be read, if no other has the history.

**Tests.** `archive/store_outage_ends_subscriber`.
