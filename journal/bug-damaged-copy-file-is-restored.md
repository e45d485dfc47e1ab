# `restore` did not check mirrored history

Found by a review. With a data directory as its source, `restore` exited 0 although a `*.copy` file was damaged or missing.

**Cause.** It checked only the log's segments.

**Fix.** It recovers the source's history index, and checks every record of each copy file that the index names.

**Cost.** These files are read twice.

**Test.** `restore/damaged_copy_file_is_restored`.
