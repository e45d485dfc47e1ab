"""A client with a stale cluster.toml accepts acknowledgments under three replaced replica keys.

The operator replaces replicas 0 to 2. The holder of their old keys, who has no other private key,
then answers at the addresses in the client's file. With --control, the client has the new file.
"""
from impostor import check_impostor_is_rejected

check_impostor_is_rejected([("replica", index) for index in range(3)])
