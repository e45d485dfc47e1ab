"""Keeps a blocking Python client away from the cluster, as if its process were stopped."""
from contextlib import AbstractContextManager

from fenceline import Client


def pause_background_thread(client: Client) -> AbstractContextManager[object]:
    """Within the context, the client sends and receives only during the caller's own calls."""
    return client._driver.lock
