"""OP11, OP8: one lost slot before a surviving checkpoint hides all earlier orders."""
from full_survivors import check_restored_history

check_restored_history(later_order_count=1)
