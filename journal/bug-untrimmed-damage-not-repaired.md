# Damage that `verify` found in the untrimmed log waited for the scrubber

Found by a review. The error promised a repair by the next checkpoint, but only the next scrubber pass started one.

**Cause.** Only a failed read of trimmed history marked anything as suspect.

**Fix.** The index remembers the records of a failed register read, and their extent is suspect as soon as a trim adds it. Until then the
node serves these registers from RAM and stays `healthy`; a restart finds the damage by itself.

**Cost.** None.

**Test.** `SuspectHistoryTest.DamageThatAReadFindsInTheUntrimmedLogIsRepairedAtTheNextTrim`.
