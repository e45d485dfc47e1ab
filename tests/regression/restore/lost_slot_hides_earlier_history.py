"""OP11, OP8: one lost slot before a surviving checkpoint hides all earlier orders."""
from full_survivors import check_restored_history
from verdict import expect_failure

# The survivors' reserve of disk space may not suffice for the checkpoint.
expect_failure(is_timing_dependent=True)

check_restored_history(later_order_count=1)
