# Write errors on the index disk closed the members every 5 s

Found by an independent tester, which is a model. With EIO from every write, a member was closed 5 times in 25 s, and `/health` answered 200 to 81 of 100 requests.

**Cause.** Only a full disk kept the update. Any other failed write restarted the index, whose opening only reads and so succeeded.

**Fix.** An I/O error or a busy file takes the path of a full disk: the update stays in memory, the write is repeated every second, and `/health` fails until one succeeds.
The same run now has no close, and `/health` answers 200 only to the 20 requests before the first write.

**Test.** `gateway/index_write_errors_close_members_repeatedly`.
