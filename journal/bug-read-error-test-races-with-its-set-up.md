# `restore/accept_loss_hides_read_error` failed once on a loaded machine

Found by a run of the regression tests. The second `accept-loss` said "intact" after `damaged_ranges_total` had risen.

**Cause.** Two races of the set-up give that result. The log does not tell which one occurred.

- The test continued after one failed read. With that moment forced, 2 of 8 runs failed. From reading the code, the scrubber's first read is
  that of the empty checkpoint, whose failure is counted but leaves the history complete.
- A lagging survivor trims across a gap, which the first `accept-loss` gives up. With the lag forced, 1 of 3 runs failed.

**Fix.** The test waits for a healthy survivor with the newest checkpoint, and later for two failed reads. The fault also covers copy files,
which hold mirrored history. The assertion and the product are unchanged.

**Test.** With the first race forced, 8 of 8 runs pass. So do 20 of 20 plain runs.
