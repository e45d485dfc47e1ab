"""CO1, CL10: 300 clients that resume behind one downlink must open within 5 s of one transfer.

Each has its own links. With --control, each client's last entry holds one order.
"""
import sys

from shared_downlink import check_resumptions
from verdict import expect_failure

expect_failure(is_timing_dependent=True)
sys.argv.insert(1, "--own-links")
check_resumptions(client_count=300)
