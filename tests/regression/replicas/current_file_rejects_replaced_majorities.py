"""A client with the current cluster.toml accepts no acknowledgment from the holder of a replaced
majority of both kinds of node key. No client with a stale file can; see
docs/concepts/threat-model.md.
"""
from impostor import check_impostor_is_rejected

check_impostor_is_rejected(
    [(kind, index) for kind in ("replica", "memory") for index in range(3)], has_current_file=True
)
