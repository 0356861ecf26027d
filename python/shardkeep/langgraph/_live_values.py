"""Keeps the later steps of a run out of a checkpoint that waits to be saved.

LangGraph queues a checkpoint with its channels' own objects, and goes on. A join, or a reducer that
works in place, then changes them. So once a checkpoint is queued, those channels get copies.
"""

import copy
import weakref
from typing import Any

from langgraph.channels import (
    BinaryOperatorAggregate,
    NamedBarrierValue,
    NamedBarrierValueAfterFinish,
)


def part_from_checkpoints(loop: Any) -> None:
    """Changes only this one loop of LangGraph, and does not keep it alive."""
    if not hasattr(loop, "_put_checkpoint") or "_put_checkpoint" in vars(loop):
        return
    weak_loop = weakref.ref(loop)

    def put_checkpoint(*arguments: Any, **keywords: Any) -> Any:
        running: Any = weak_loop()
        result = type(running)._put_checkpoint(running, *arguments, **keywords)
        for channel in running.channels.values():
            _give_a_copy(channel)
        return result

    loop._put_checkpoint = put_checkpoint


def _give_a_copy(channel: object) -> None:
    if isinstance(channel, NamedBarrierValue | NamedBarrierValueAfterFinish):
        channel.seen = channel.seen.copy()
    elif isinstance(channel, BinaryOperatorAggregate) and type(channel.value) in (list, dict, set):
        channel.value = copy.copy(channel.value)
