# D9: `tail` timed out in history without orders

**Found by** an independent tester (a model) of the library.

**How it showed.** While it replayed 80 s of lease renewals, `tail --timeout 1` exited 1 and blamed a healthy cluster.

**Cause.** Only a printed line counted as progress.

**Fix.** Every applied batch restarts the timeout. `Subscriber::get_applied_batch_count` shows that progress.

**Cost.** One counter.

**Test.** `library/tail_times_out_on_idle_history`.
