# A2: a repeated `accept-loss` gave up intact history

Found by an independent tester (a model) of backup and restore.

**Symptom.** The command was killed after one formerly empty node had entered the generation. Its repetition signed that no
node holds the first 10,000 slots, although two did.

**Cause.** The command ignored every node below the highest generation. Nodes restored from a backup of an earlier generation
were ignored likewise.

**Fix.** A node of an earlier generation supplies its shared prefix. A node also keeps its generation until a checkpoint is
installed on it, because the new label hid its untrimmed logs.

Finishing the interrupted generation was rejected by argument: a restarted node has lost its copy, and cannot be sealed for the
same number twice.

**Cost.** The repetition starts a second generation, as before.

**Tests.** `restore/interrupted_accept_loss`. `InterruptionScenario` kills the command between any two of its 23 effects.
