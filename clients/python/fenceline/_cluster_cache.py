"""One parsed cluster file for all clients and subscribers of a process."""

import os
from os import PathLike
from weakref import WeakValueDictionary

from fenceline import _native

# By the directory and the contents of its cluster.toml, while a client or subscriber uses it.
_clusters = WeakValueDictionary[tuple[str, bytes], _native.Cluster]()


def load_cluster(cluster_directory: str | PathLike[str]) -> _native.Cluster:
    """Reads cluster.toml, and parses it unless a live object has loaded the same contents."""
    directory = os.path.join(os.getcwd(), cluster_directory)
    try:
        with open(os.path.join(directory, "cluster.toml"), "rb") as file:
            key = directory, file.read()
    except OSError:
        return _native.Cluster(cluster_directory)  # Its error names the cause and the remedy.
    cluster = _clusters.get(key)
    if cluster is None:
        cluster = _clusters[key] = _native.Cluster(directory)
    return cluster
