# A damaged node reported healthy before it had looked

A node whose newest segment was missing rejoined, logged that its history was complete, and 100 ms later found up to five unreadable intervals in that
segment. Recovery reads only from the replay position on, and the scrubber starts at the oldest history. `storage/full_node_without_last_segment` caught it
in 10 of 22 runs, and in none of 8 after the fix.

Waiting for a whole pass would keep a node with a long history unhealthy for hours. Marking those intervals suspect at the start would change what
`accept-loss` and offline readers see. So after a start that found damage, the scrubber first reads the newest two segments of history, and health waits for that.
