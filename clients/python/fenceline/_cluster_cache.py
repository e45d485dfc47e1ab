"""One parsed cluster file for all clients and subscribers of a process."""

import os
from os import PathLike

from fenceline import _native
from fenceline._weak_cache import WeakCache

# By both directories and the contents of cluster.toml, while a client or subscriber uses it.
_clusters = WeakCache[tuple[str, str | None, bytes], _native.Cluster]()


def load_cluster(
    cluster_directory: str | PathLike[str], state_directory: str | PathLike[str] | None
) -> _native.Cluster:
    """Reads cluster.toml, and parses it unless a live object has loaded the same contents."""
    directory = os.path.join(os.getcwd(), cluster_directory)
    state_path = None if state_directory is None else os.path.join(os.getcwd(), state_directory)
    try:
        with open(os.path.join(directory, "cluster.toml"), "rb") as file:
            key = directory, state_path, file.read()
    except OSError:
        # Its error names the cause and the remedy.
        return _native.Cluster(cluster_directory, state_path)
    cluster = _clusters.get_value(key)
    if cluster is None:
        cluster = _native.Cluster(directory, state_path)
        _clusters.set_value(key, cluster)
    return cluster
