# Survivors with full disks hid the restored history

Found by an independent tester (a model) of the operator's tools.

**Symptom.** A backup held all 5,000 orders, and two full survivors a later checkpoint without its batches. After `accept-loss`, no node
mirrored or backed up any order. Without the survivors, all were kept.

**Cause.** The history always continued from the newest checkpoint, and a generation retains only what follows its last lost batch. Here those were heartbeats.

**Fix.** If no slot follows the gap, the command also plans a history that ends at it. It takes that one if it has the same slots and
registry changes, and a majority can enter it.

**Cost.** The survivors stay `sealed` until they are erased, and the session events after the gap are abandoned.

**Test.** `restore/full_survivors_hide_restored_history`.

A slot in the gap or after it is [a bug of its own](bug-lost-slot-hides-earlier-history.md).
