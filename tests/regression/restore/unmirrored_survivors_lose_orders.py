"""OP11: survivors that were still mirroring at the loss must keep the orders that they stored."""
from unmirrored_survivors import check_unmirrored_survivors

check_unmirrored_survivors(is_backup_path=False)
