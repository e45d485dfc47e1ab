"""OP11: restarted survivors that were still mirroring must keep the orders of a backup epoch."""
from unmirrored_survivors import check_unmirrored_survivors

check_unmirrored_survivors(is_backup_path=True)
