# A11: `accept-loss` reported damaged slots as kept

Found by an independent tester (a model) of backup and restore.

**Symptom.** The only survivor had damage that its scrubber had not reached. The command printed no notice, all nodes stayed
`mirroring`, and a subscriber hung. A second run said that nothing was lost.

Simulator seed 172928 is the same bug: at `b1a8ac1` its only survivor logs a failed checksum 50 ms after it entered the generation,
and every subscriber stops at slot 482.

**Cause.** The command trusted the node's `has_complete_history` and did not read its batches.

**Fix.** It reads every batch that it keeps, and checks the digests. The only copy can also be lost afterwards, during mirroring.
So if no node of a voting generation is complete, the command looks for a batch that no node holds, and then starts
another generation. It seals nothing while a node is absent.

An I/O error can pass, unlike a failed checksum. So the command fails on one until the operator passes `--skip-unreadable-data`.

The first version of the check on a voting cluster accepted a newly erased node as complete, since it knows of no gap. Its test showed that.

**Cost.** Trading resumes only after one pass over the retained history. With 500 MB on two survivors, on one busy machine,
the command took 2.2 to 2.7 s instead of 0.4 to 0.5 s, in three alternating runs each.

**Tests.** `restore/damaged_survivor_hangs_subscriber`, and in `GenerationScenario`: `DamageThatTheSurvivorHasNotNoticedIsReported`
and `LossOfTheOnlyCopyDuringMirroringNeedsAnotherGeneration`.
