"""OP11: restarted survivors that were still mirroring lose the orders of a backup epoch."""
from unmirrored_survivors import check_unmirrored_survivors
from verdict import expect_failure

expect_failure(is_timing_dependent=True)
check_unmirrored_survivors(is_backup_path=True)
