"""Tells the strands of a task apart: the parts of it that may run side by side.

Only two kinds make their calls in the same order in each run: the node's own code, with all that
it calls or awaits directly, and each tool call that the task's input asks for. Whatever is not
proven to be one of those has no order. It may have a tool's name, which others may share.
"""

import asyncio
import dataclasses
import gc
import inspect
import json
import sys
import time
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import suppress
from types import AsyncGeneratorType, CoroutineType, FrameType
from typing import Any, NamedTuple

from langchain_core.runnables import RunnableWithFallbacks
from langchain_core.runnables.base import RunnableBindingBase
from langgraph._internal._runnable import RunnableSeq
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from langgraph.config import get_config
from langgraph.prebuilt import ToolNode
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
_LIBRARIES = "langgraph.", "langchain_core."
_ANY_TOOL_NODE = ToolNode([])
_LONGEST_WAIT_S = 30
_PAUSE_S = 0.0005


class Strand(NamedTuple):
    name: str  # The same in each run.
    is_ordered: bool = False
    is_main: bool = False  # The task's other strands all start from it.


class Strands:
    """Those of one task. Its tool calls are named before it runs, as a tool may change its own."""

    def __init__(self, task: Any):
        node = _unwrapped(task.proc.steps[0] if isinstance(task.proc, RunnableSeq) else task.proc)
        function = inspect.getattr_static(node, "func", None)  # A runnable may compute attributes.
        self._parts = {id(it) for it in (task, node, function) if it is not None}
        self._tools: list[tuple[Any, Strand]] = []
        calls, seen = _tool_calls(node, task.input), Counter[str]()
        if len(calls) == 1 and isinstance(node, ToolNode):
            self._tools.append((calls[0], Strand(_name_of(calls[0]["name"]), True, True)))
            return
        for call in calls:
            seen[name := _name_of(call["name"], call["args"])] += 1
            self._tools.append((call, Strand(f"{name}{seen[name]}.", is_ordered=True)))

    def of(self, caller: FrameType) -> Strand:
        """Of tools that call each other, the outermost counts."""
        strand = Strand("")
        for frame in callers_of(caller):
            module, function = frame.f_globals.get("__name__", ""), frame.f_code.co_qualname
            if module in _RUNNERS and id(frame.f_locals.get(_RUNNERS[module])) in self._parts:
                return Strand("", is_ordered=True, is_main=True)
            if function in ("BaseTool.run", "BaseTool.arun"):
                it = frame.f_locals
                given = it["filtered_tool_input"]
                arguments = it["tool_input"] if given is None else given
                name, listed = (
                    _name_of(it["self"].name, arguments),
                    self._with_id(it["tool_call_id"]),
                )
                # A blocking tool may outlive the coroutine that shows its ToolNode.
                strand = listed if listed.name.startswith(name) else Strand(name)
            if function in ("ToolNode._run_one", "ToolNode._arun_one"):
                call = frame.f_locals["call"]
                unlisted = Strand(_name_of(call["name"], call["args"]))
                strand = next((it for other, it in self._tools if other is call), unlisted)
        return strand if strand.is_ordered else Strand(self._tool_above() + strand.name)

    def _tool_above(self) -> str:
        """The name of the tool call that has started this thread or coroutine, if one has."""
        id_ = None
        with suppress(RuntimeError):  # A thread may have been given its config by hand.
            id_ = get_config().get("metadata", {}).get("lc_tool_call_id")
        return self._with_id(id_).name

    def _with_id(self, id_: object) -> Strand:
        found = [it for call, it in self._tools if id_ and call.get("id") == id_]
        return found[0] if len(found) == 1 else Strand("")


def _unwrapped(node: Any) -> Any:
    """These wrappers call what they wrap on their own strand."""
    if isinstance(node, RunnableBindingBase):
        return _unwrapped(node.bound)
    return _unwrapped(node.runnable) if isinstance(node, RunnableWithFallbacks) else node


def _name_of(*tool_call: object) -> str:
    return f"{digest_of(tool_call)}."


def _tool_calls(node: Any, given: Any) -> list[Any]:
    """A node that is no ToolNode may hand its input to one."""
    with suppress(Exception):  # There is no message.
        calls = (node if isinstance(node, ToolNode) else _ANY_TOOL_NODE)._parse_input(given)[0]
        return [it for it in calls if {"name", "args"} <= it.keys()]
    return []


def digest_of_arguments(caller: FrameType) -> str:
    """Those that are plain data, of the user's functions on this strand."""
    plain = []
    for frame in callers_of(caller):
        module, code = frame.f_globals.get("__name__", ""), frame.f_code
        if not (module.startswith(_LIBRARIES) or module.split(".")[0] in sys.stdlib_module_names):
            for name in code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]:
                with suppress(TypeError, ValueError, RuntimeError):
                    plain.append(json.dumps(frame.f_locals.get(name), sort_keys=True))
    return digest(plain)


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
    yield from _waiting_for(task)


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


def _waiting_for(future: Any) -> Iterator[FrameType]:
    """The callers of the library's coroutine that awaits this future, if one does.

    That awaits it from its start. A node may or may not have come to await a task of its own.
    """
    for callback, _ in getattr(future, "_callbacks", None) or ():
        if isinstance(task := getattr(callback, "__self__", None), asyncio.Task):
            frames = list(_frames_in(task.get_coro()))
            if frames and frames[0].f_globals.get("__name__", "").startswith(_LIBRARIES):
                yield from frames
                yield from _waiting_for(task)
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
    try:
        return digest(_spelt_out(value))
    except RecursionError:  # A tool may be given an object that contains itself.
        return digest(type(value).__qualname__)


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
