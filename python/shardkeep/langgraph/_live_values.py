"""Keeps the later steps of a run out of a checkpoint that waits to be saved.

LangGraph queues a checkpoint with its channels' own objects, and goes on. A join, or a reducer that
works in place, then changes them. So once a checkpoint is queued, those channels get copies.
"""

import copy
import functools
from typing import Any

from langgraph.channels import (
    BinaryOperatorAggregate,
    NamedBarrierValue,
    NamedBarrierValueAfterFinish,
)


class _Parting:
    """Marks the loops that do so."""

    __slots__ = ()


def part_from_checkpoints(loop: Any) -> None:
    """Changes only this one loop of LangGraph."""
    if hasattr(loop, "_put_checkpoint") and not isinstance(loop, _Parting):
        loop.__class__ = _parting(loop.__class__)


@functools.cache
def _parting(base: Any) -> type:
    def put_checkpoint(loop: Any, *arguments: Any, **keywords: Any) -> Any:
        result = base._put_checkpoint(loop, *arguments, **keywords)
        for channel in loop.channels.values():
            _give_a_copy(channel)
        return result

    return type(base.__name__, (base, _Parting), {"_put_checkpoint": put_checkpoint})


def _give_a_copy(channel: object) -> None:
    if isinstance(channel, NamedBarrierValue | NamedBarrierValueAfterFinish):
        channel.seen = channel.seen.copy()
    elif isinstance(channel, BinaryOperatorAggregate) and type(channel.value) in (list, dict, set):
        channel.value = copy.copy(channel.value)
