# A reverted `runtime_directory` halted the site

Found by an independent tester (a model) of the operator's tools.

**Symptom.** `runtime_directory` was changed and changed back, without a reboot. All five nodes waited with old disks.

**Cause.** The first directory still held a mark. Any mark with another identifier made the disk old, although this one was older than the disk.

**Fix.** The manifest lists its last 16 former mark identifiers. Such a mark counts as missing, as after a reboot. Comparing the positions instead
was rejected: the mark of an emptied disk is behind those of an old one.

**Cost.** Up to 132 bytes in the manifest, in format 4. Marks that an earlier format superseded are not listed.

**Test.** `storage/reverted_runtime_directory_halts_site`, in which `submit` exited with 1 before.
