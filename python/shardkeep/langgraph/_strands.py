"""Tells the strands of a task apart: the parts of it that may run side by side.

Only the calls of one strand come in the same order in each run. The node's own code is one strand,
with all that it calls or awaits directly. Each tool call beside it is another. A thread or a
coroutine that the node starts by itself has no name by which the next run could know it.
"""

import asyncio
import dataclasses
import gc
import inspect
import time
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
_ONE_CALL = -1  # Among the parts of a ToolNode's task that has nothing to run side by side.
_LONGEST_WAIT_S = 30
_PAUSE_S = 0.0005


class Strand(NamedTuple):
    name: str  # The same in each run. Two equal tool calls share it.
    call: object = None  # Tells those apart within one run.


OWN = Strand("")


def parts_of(task: Any) -> set[int]:
    """The ids of the task, and of the objects that stand for its node."""
    node = getattr(task.proc, "steps", [task.proc])[0]
    parts = {id(it) for it in (task, node, getattr(node, "func", None)) if it is not None}
    return parts | {_ONE_CALL} if len(_tool_calls(node, task.input)) == 1 else parts


def _tool_calls(node: Any, given: Any) -> list[Any]:
    with suppress(Exception):  # It is no ToolNode, or there is no message.
        return list(node._parse_input(given)[0])
    return []


def strand_of(callers: Iterable[FrameType], parts: set[int]) -> Strand | None:
    """None if it has no name. Of tools that call each other, the outermost counts."""
    tool = None
    for frame in callers:
        module, function = frame.f_globals.get("__name__", ""), frame.f_code.co_qualname
        if module in _RUNNERS and id(frame.f_locals.get(_RUNNERS[module])) in parts:
            return OWN
        if function in ("BaseTool.run", "BaseTool.arun"):
            it = frame.f_locals
            given = it["filtered_tool_input"]
            arguments = it["tool_input"] if given is None else given
            tool = it["self"].name, arguments, 0, it["tool_call_id"] or it["run_manager"].run_id
        if function in ("ToolNode._run_one", "ToolNode._arun_one"):
            call = frame.f_locals["call"]
            if {_ONE_CALL, id(frame.f_locals["self"])} <= parts:
                return Strand(digest_of(call["name"]))
            tool = call["name"], call["args"], _equal_calls_before(frame.f_locals), call["id"]
    return tool and Strand(digest_of(tool[:3]), tool[3])


def _equal_calls_before(running: Mapping[str, Any]) -> int:
    """In the model's message, whose ids may be new in each run."""
    call = running["call"]
    calls = _tool_calls(running["self"], running["tool_runtime"].state)
    equal = [it["id"] for it in calls if (it["name"], it["args"]) == (call["name"], call["args"])]
    return equal.index(call["id"]) if call["id"] in equal else 0


def callers_of(frame: FrameType | None) -> Iterator[FrameType]:
    """From the inside out, as far as each waits for nothing else."""
    task: Any = None
    with suppress(RuntimeError):
        task = asyncio.current_task()
    outermost = task and getattr(task.get_coro(), "cr_frame", None)
    is_awaited = False
    while frame:
        yield frame
        is_awaited |= frame.f_code.co_qualname == "run_in_executor.<locals>.wrapper"
        if is_awaited and frame.f_code.co_qualname == "_WorkItem.run":
            task = _awaited_for(frame.f_locals["self"].future)
        frame = None if frame is outermost else frame.f_back
    yield from waiting_for(task)


def _awaited_for(job: Any) -> Any:
    """The future by which LangChain awaits a blocking function. That may start a moment earlier."""
    deadline = time.monotonic() + _LONGEST_WAIT_S
    while time.monotonic() < deadline:
        for callback in filter(inspect.isfunction, job._done_callbacks.copy()):
            future = inspect.getclosurevars(callback).nonlocals.get("destination")
            if future and (future._callbacks or future.done()):
                return future
        time.sleep(_PAUSE_S)
    return None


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
        return type(value).__qualname__, _spelt_out(dict(value))
    if dataclasses.is_dataclass(value):
        fields = dataclasses.fields(value)
        return type(value).__qualname__, _spelt_out(
            {it.name: getattr(value, it.name, None) for it in fields}
        )
    try:  # Not by the saver's serialiser, which may encrypt.
        return JsonPlusSerializer(pickle_fallback=True).dumps_typed(value)
    except Exception:  # noqa: BLE001 A tool may be given any object.
        return type(value).__qualname__
