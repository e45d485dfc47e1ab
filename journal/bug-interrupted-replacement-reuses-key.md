# A replacement reused the key of an interrupted one

**Found by** a review, and reproduced with a kill at each system call.

**How it showed.** `replace-replica` was killed after it had written the bundle. The node could run with that key. The next
`replace-replica` reported that the old key was locked out, and changed nothing.

**Cause.** The key stayed in `DIR/pending`, so the next command took itself for a repetition. `add-client --replace-key` did the same.

**Fix.** The two cases cannot be told apart. A pending key that has reached the bundle, or the client's key file, is therefore discarded.

**Cost.** A true repetition at that point replaces the key a second time.

**Test.** `admin/interrupted_admin_commands`. It required one new `key_version` at every kill point, which was the bug. It now requires
exactly two where the first key had reached the bundle, and that the bundle's key changes.
