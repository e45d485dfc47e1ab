# The log dropped lines when its reader paused

The writer thread dropped a line whenever standard error was a full pipe, so that a process could always exit. A log collector that paused for 0.5 s
while 2,000 members disconnected got about 600 of their closes, and no notice. The queue of 1,024 lines also overwrote silently.

Only the exit needs a timeout. The thread now waits for the pipe, and for at most 1 s once the log is being destroyed. The queue holds 16 MiB, allocated on
demand; spdlog's own ring would allocate its 400 bytes per line at the start, and cannot place a notice at the gap. Lines beyond the limit are counted in one
line at their position. The nodes use the same log. `NodeLogTest.*` covers both cases.
