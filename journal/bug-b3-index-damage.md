# B3: a flipped bit in the gateway's index became an answer

Found by an independent tester (a model) of the gateway.

## How it showed

One flipped bit answered 32 committed orders as refused, renumbered fills, or left the index failed for good.

## Cause

Only the chunks had checksums; the position and the ends of the streams had none. A missing chunk passed for one that
the size limit had deleted. Only two SQLite errors counted as damage.

## Fix

One checksum covers the position and the first and last stored number of every stream. It is computed from the copies in
memory, so a later update cannot approve damage. A reader checks that its chunks are contiguous up to the stored end.
Since the statements are constants, an invalid statement or a violated constraint counts as damage too. A file of 0.2.0
gets the two new tables in one transaction when it is first opened.

## Options and remainders

A new file name and a rebuild would have been simpler, but retention can make an index impossible to rebuild. Damage
that precedes the upgrade is not detected. A transient read error [passed for damage](bug-index-read-error-deletes-messages.md)
until a later fix.

## Cost

Each update hashes 24 bytes for each stream, twice.

## Tests

`gateway/index_position_damage`, `gateway/index_damage_misnumbers_fills`, `gateway/damaged_index_never_rebuilt`, which
fail at `b1a8ac1`. `StreamStorageTest.FlippedBitIsHarmlessOrDetected` flips every bit of every non-zero byte of a small
file. `StreamStorageTest.FileWithoutChecksumTablesOpensWhole` opens a file that `b1a8ac1` wrote.
