"""A mapping to objects that it does not keep alive."""

import weakref
from typing import Generic, TypeVar

_Key = TypeVar("_Key")
_Value = TypeVar("_Value")


class WeakCache(Generic[_Key, _Value]):
    """A WeakValueDictionary runs Python code when a value dies. The interpreter would discard a
    KeyboardInterrupt raised there, so this class removes dead entries on insertion instead.
    """

    def __init__(self) -> None:
        self._references: dict[_Key, weakref.ref[_Value]] = {}

    def get_value(self, key: _Key) -> _Value | None:
        reference = self._references.get(key)
        return None if reference is None else reference()

    def set_value(self, key: _Key, value: _Value) -> None:
        for other_key, reference in list(self._references.items()):
            if reference() is None:
                self._references.pop(other_key, None)
        self._references[key] = weakref.ref(value)

    def list_values(self) -> list[_Value]:
        values = [reference() for reference in list(self._references.values())]
        return [value for value in values if value is not None]
