"""One parsed cluster file for all clients and subscribers of a process."""

import os
from os import PathLike

from fenceline import _native
from fenceline._weak_cache import WeakCache


class LoadedCluster:
    """A native cluster, and the contents of the cluster.toml from which it was parsed."""

    def __init__(self, native: _native.Cluster, file_contents: bytes) -> None:
        self.native = native
        self.file_contents = file_contents


# By both directories, while a client or subscriber uses it.
_clusters = WeakCache[tuple[str, str | None], LoadedCluster]()


def load_cluster(
    cluster_directory: str | PathLike[str], state_directory: str | PathLike[str] | None
) -> LoadedCluster:
    """Reads cluster.toml, and parses it unless a live object has loaded the same contents."""
    directory = os.path.join(os.getcwd(), cluster_directory)
    state_path = None if state_directory is None else os.path.join(os.getcwd(), state_directory)
    try:
        with open(os.path.join(directory, "cluster.toml"), "rb") as file:
            contents = file.read()
    except OSError:
        # Its error names the cause and the remedy.
        return LoadedCluster(_native.Cluster(cluster_directory, state_path), b"")
    cluster = _clusters.get_value((directory, state_path))
    if cluster is None or cluster.file_contents != contents:
        cluster = LoadedCluster(_native.Cluster(directory, state_path), contents)
        _clusters.set_value((directory, state_path), cluster)
    return cluster
