"""CO1, LM2, RD1: large reads of 60 clients behind one downlink must not delay orders by 5 s.

With --control, the orders that are read have 8 bytes.
"""
from shared_downlink import check_large_reads

check_large_reads(client_count=60)
