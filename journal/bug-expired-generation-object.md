# A lifecycle rule made the whole archive unrestorable

Found by an independent tester (a model).

**Symptom.** The bucket expired `generations/0`, its oldest object. `restore` then refused 3,000 slots whose objects were all present.

**Cause.** The mirror wrote that object once, and every reader needed it.

**Fix.** The mirror puts it again with each checkpoint. If it expires after the mirror is lost, `--generation 0` needs no object, and `restore`
takes a later generation from `operator-log`. The flag is required because an unfinished backup lacks the same object.

**Cost.** One more request for each checkpoint.

**Tests.** `archive/expired_generation_object_blocks_restore`, `ArchiveTest.GenerationZeroIsReadWithoutItsObjectOnlyIfItIsNamed`
and `upgrade/archive_of_release_0_4_0`.
