"""CO1, CL10: 100 clients that resume behind one downlink must open within 5 s of one transfer.

With --control, each client's last entry holds one order.
"""
from shared_downlink import check_resumptions

check_resumptions(client_count=100)
