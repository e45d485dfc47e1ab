"""CO1, CL10: 300 clients that resume behind one downlink must open within 5 s of one transfer.

They share their links. With --control, each client's last entry holds one order.
"""
from shared_downlink import check_resumptions
from verdict import expect_failure

expect_failure(is_timing_dependent=True)
check_resumptions(client_count=300)
