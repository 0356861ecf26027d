"""A save stores the values that it had when LangGraph handed it over.

LangGraph queues a checkpoint or a task's writes with the run's own objects, and goes on. A channel,
a reducer or a node may then change any of them in place. So they are serialised at once, before the
save waits for anything, and the bytes go along in the save's context.

A wrapper or a subclass may change the values, or the serialiser's key, before it calls the saver.
So it gets deep copies instead, which are serialised when it passes them on.
"""

import copy
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import Any

from langgraph.checkpoint.base import ChannelVersions, Checkpoint
from langgraph.checkpoint.serde.base import SerializerProtocol

Typed = tuple[str, bytes]

_OF_THIS_SAVE: ContextVar["FixedValues | None"] = ContextVar("shardkeep_values", default=None)


def saves_directly(saver: Any) -> bool:
    """Whether nothing comes between LangGraph and this package's own methods."""
    methods = (getattr(saver, name) for name in ("put", "aput", "put_writes", "aput_writes"))
    return all(getattr(it, "__globals__", {}).get("__package__") == __package__ for it in methods)


def copies_of(values: Iterable[tuple[str, Any]]) -> list[tuple[str, Any]]:
    return [(channel, copy_of(value)) for channel, value in values]


def new_values(checkpoint: Checkpoint, new_versions: ChannelVersions) -> list[tuple[str, Any]]:
    return [it for it in checkpoint["channel_values"].items() if it[0] in new_versions]


def with_copies(checkpoint: Checkpoint, new_versions: ChannelVersions) -> Checkpoint:
    copies = dict(copies_of(new_values(checkpoint, new_versions)))
    return {**checkpoint, "channel_values": checkpoint["channel_values"] | copies}


def copy_of(value: Any) -> Any:
    if isinstance(value, BaseException):  # A copy would pass its message to its constructor.
        return value
    with suppress(Exception):  # The wrapper may be there to take such a value out.
        return copy.deepcopy(value)
    return value


class FixedValues:
    """The bytes of one save's values. A failure to make them is raised when they are asked for."""

    def __init__(self, serde: SerializerProtocol):
        self._serde = serde
        # By channel and identity. The object is kept, so that no other gets its identity.
        self._fixed: dict[tuple[str, int], tuple[Any, Typed | Exception]] = {}

    @classmethod
    def of_this_save(cls, serde: SerializerProtocol) -> "FixedValues":
        fixed, handed = cls(serde), _OF_THIS_SAVE.get()
        if handed and handed._serde is serde:
            fixed._fixed.update(handed._fixed)
        return fixed

    def fix(self, values: Iterable[tuple[str, Any]]) -> "FixedValues":
        for channel, value in values:
            if (channel, id(value)) not in self._fixed:
                self._fixed[channel, id(value)] = value, self._serialise(value)
        return self

    def for_next(self, checkpoint: Checkpoint, new_versions: ChannelVersions) -> "FixedValues":
        """For the checkpoint that follows this one, with which it shares its unchanged values."""
        values, following = checkpoint["channel_values"], FixedValues(self._serde)
        unchanged = {(name, id(values[name])) for name in values.keys() - new_versions}
        following._fixed = {key: self._fixed[key] for key in unchanged & self._fixed.keys()}
        return following.fix(values.items())

    def typed(self, channel: str, value: Any) -> Typed:
        _, outcome = self.fix([(channel, value)])._fixed[channel, id(value)]
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    @contextmanager
    def handed_on(self) -> Iterator[None]:
        """To the save that is called or queued inside."""
        token = _OF_THIS_SAVE.set(self)
        try:
            yield
        finally:
            _OF_THIS_SAVE.reset(token)

    def _serialise(self, value: Any) -> Typed | Exception:
        try:
            kind, data = self._serde.dumps_typed(value)
        except Exception as error:  # noqa: BLE001
            return error
        return kind, bytes(data)  # A bytearray comes back as it is.
