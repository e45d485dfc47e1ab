"""OP11, OP8: survivors with full disks make `accept-loss` give up the orders of a whole backup."""
from full_survivors import check_restored_history

check_restored_history(later_order_count=0)
