# `verify --offline` hung on the directories of running nodes

An independent tester (a model) saw one run of over 30 s. Under load, 2 or more of 84 runs did not end within 40 s.

**Cause.** The store scans the log once to find its end, and again to replay it. A running node appended a checkpoint in between, so the
index named records beyond the store's end. A read of them returned nothing, and was repeated for ever.

**Wrong guess.** A missing segment, which retention had removed meanwhile. A backtrace showed the loop in the checkpoint's read.

**Fix.** The replay stops at the recovered end. Each of 197 runs then ended within 0.7 s.

**Cost.** None.

**Test.** `RecoveryTest.ReplayOmitsRecordsThatAnotherProcessAppendsAfterTheRecovery`.
