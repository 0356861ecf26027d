"""Tells the strands of a task apart: the parts of it that may run side by side.

Only the calls of one strand come in the same order in each run. The node's own code is one strand,
with all that it calls or awaits directly. Each tool call beside it is another. A thread or a
coroutine that the node starts by itself has no name by which the next run could know it.
"""

import asyncio
import dataclasses
import gc
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from types import AsyncGeneratorType, CoroutineType, FrameType
from typing import Any, NamedTuple

from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from pydantic import BaseModel

from ._log import digest

# The modules that start a node's code, each with the variable in which it has a part of the task.
_RUNNERS = {
    "langgraph.pregel._retry": "task",
    "langgraph.pregel.main": "self",
    "langgraph._internal._runnable": "self",
    "langchain_core.runnables.config": "func",
}
# Python awaits through these, and only its collector tells what they wrap.
_WRAPPERS = "async_generator_asend", "anext_awaitable", "coroutine_wrapper"


class Strand(NamedTuple):
    name: str  # The same in each run. Two equal tool calls share it.
    call: object = None  # Tells those apart within one run.


OWN = Strand("")


def parts_of(task: Any) -> set[int]:
    """The ids of the task, and of the objects that stand for its node."""
    node = getattr(task.proc, "steps", [task.proc])[0]
    return {id(it) for it in (task, node, getattr(node, "func", None)) if it is not None}


def strand_of(callers: Iterable[FrameType], parts: set[int]) -> Strand | None:
    """None if it has no name."""
    tool = None
    for frame in callers:
        module, function = frame.f_globals.get("__name__", ""), frame.f_code.co_qualname
        if module in _RUNNERS and id(frame.f_locals.get(_RUNNERS[module])) in parts:
            return OWN
        if not tool and function in ("BaseTool.run", "BaseTool.arun"):
            it = frame.f_locals
            given = it["filtered_tool_input"]
            arguments = it["tool_input"] if given is None else given
            tool = it["self"].name, arguments, it["tool_call_id"] or it["run_manager"].run_id
        if not tool and function in ("ToolNode._run_one", "ToolNode._arun_one"):
            call = frame.f_locals["call"]
            tool = call["name"], call["args"], call["id"]
    return tool and Strand(digest_of(tool[:2]), tool[2])


def callers_of(frame: FrameType | None) -> Iterator[FrameType]:
    """From the inside out, as far as each waits for nothing else."""
    task: Any = None
    with suppress(RuntimeError):
        task = asyncio.current_task()
    outermost = task and getattr(task.get_coro(), "cr_frame", None)
    while frame:
        yield frame
        frame = None if frame is outermost else frame.f_back
    yield from waiting_for(task)


def waiting_for(future: Any) -> Iterator[FrameType]:
    """The callers of the coroutine that awaits this future directly, if one does."""
    for callback, _ in getattr(future, "_callbacks", None) or ():
        if isinstance(task := getattr(callback, "__self__", None), asyncio.Task):
            yield from _frames_in(task.get_coro())
            yield from waiting_for(task)
            return


def _frames_in(awaited: Any) -> Iterator[FrameType]:
    if isinstance(awaited, CoroutineType | AsyncGeneratorType):
        kind = "cr" if isinstance(awaited, CoroutineType) else "ag"
        yield from _frames_in(getattr(awaited, f"{kind}_await"))
        yield from filter(None, [getattr(awaited, f"{kind}_frame")])
    elif type(awaited).__name__ in _WRAPPERS:
        yield from _frames_in(gc.get_referents(awaited)[0])


def digest_of(value: object) -> str:
    """It is the same in each process, and once the value has been stored and read."""
    return digest(_spelt_out(value))


def _spelt_out(value: Any) -> object:
    if value is None or isinstance(value, str | bytes | int | float):
        return value
    if isinstance(value, list | tuple):
        return [_spelt_out(it) for it in value]
    if isinstance(value, Mapping | set | frozenset):
        items = value.items() if isinstance(value, Mapping) else value
        return tuple(sorted(map(digest_of, items)))
    if isinstance(value, BaseModel):
        return _spelt_out(vars(value))
    if dataclasses.is_dataclass(value):
        fields = dataclasses.fields(value)
        return _spelt_out({it.name: getattr(value, it.name, None) for it in fields})
    try:  # Not by the saver's serialiser, which may encrypt.
        return JsonPlusSerializer(pickle_fallback=True).dumps_typed(value)
    except Exception:  # noqa: BLE001 A tool may be given any object.
        return type(value).__qualname__
