# Large reads delay acknowledgments on a slow downlink (open)

Suspected in a review of the code. A client that read 2 MB of its orders through a downlink of 1 Mbit/s waited 4.3 and 6.9 s for a new
order in two runs.

## Cause

From the code, not isolated: the client awaits 256 KiB of answers, which take 2 s here. Meanwhile it repeats the queries, also through
other replicas, and each repetition is answered in full. Acknowledgments wait behind those bytes, so the session moves too.

## Failed attempt

`SlotReader` halved its window after each answer that took over 250 ms, down to 16 KiB. Orders still waited 5.9, 5.9 and 19.5 s, so the
change was dropped. To try: repeat no query while the link still receives bytes, and start with a small window.

## Test

`network/large_reads_delay_acknowledgments` is expected to fail.
