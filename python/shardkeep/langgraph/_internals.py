"""What this package uses of LangGraph and LangChain beyond their public interfaces.

Overriding a method that has been renamed raises nothing, and would only turn a check off. So each
name is looked for in LangGraph's own code when this package is imported.
"""

from importlib import metadata, util
from types import CodeType
from typing import Any

_LOOP = """_first _suppress_interrupt put_writes after_tick submit input config durability
    checkpoint_config checkpoint_pending_writes checkpointer checkpointer_put_writes
    _checkpointer_put_after_previous status tick tasks checkpoint manager
    interrupt_before interrupt_after"""
_ENTERING = "self stack submit _first _suppress_interrupt"
_STREAMING = "stream put_writes after_tick"
_KEYS = "CONFIG_KEY_SCRATCHPAD CONFIG_KEY_RESUME_MAP"
_ASKING = """CONFIG_KEY_SCRATCHPAD interrupt_counter _interrupt_id _validate_resume get_null_resume
    resume value adapter response_schema"""
_OF_A_TOOL = "tool_input filtered_tool_input tool_call_id"

_NAMES_IN = {
    "langgraph.pregel._loop:PregelLoop": _LOOP,
    "langgraph.pregel._loop:SyncPregelLoop.__enter__": f"{_ENTERING} get_tuple",
    "langgraph.pregel._loop:AsyncPregelLoop.__aenter__": f"{_ENTERING} aget_tuple",
    "langgraph.pregel.main:Pregel.stream": f"{_STREAMING} SyncPregelLoop get match_cached_writes",
    "langgraph.pregel.main:Pregel.astream": f"{_STREAMING} AsyncPregelLoop get_nowait amatch_cached_writes",
    "langgraph.pregel.main:Pregel.invoke": "stream",
    "langgraph.pregel.main:Pregel.ainvoke": "astream",
    "langgraph.pregel._loop:PregelLoop.__init__": "self CONFIG_KEY_SCRATCHPAD subgraph_counter",
    "langgraph.pregel._algo:prepare_single_task": f"{_KEYS} CONFIG_KEY_CHECKPOINT_MAP",
    "langgraph.pregel._retry:run_with_retry": "task _reset_interrupt_counter",
    "langgraph.pregel._retry:arun_with_retry": "task _reset_interrupt_counter",
    "langgraph.pregel._runner:PregelRunner": "_call _acall",
    "langgraph.pregel._runner:_call": "call_counter",
    "langgraph.pregel._runner:_acall_impl": "call_counter",
    "langgraph.types:interrupt": _ASKING,
    "langgraph.prebuilt.tool_node:ToolNode._run_one": "call",
    "langgraph.prebuilt.tool_node:ToolNode._arun_one": "call",
    "langgraph.prebuilt.tool_node:ToolNode": "_parse_input",
    "langchain_core.runnables.config:run_in_executor": "wrapper func",
    "langchain_core.tools.base:BaseTool.run": _OF_A_TOOL,
    "langchain_core.tools.base:BaseTool.arun": _OF_A_TOOL,
    "langchain_core.tracers.event_stream:_AstreamEventsCallbackHandler": "receive_stream",
    "langchain_core.tracers.memory_stream:_ReceiveStream.__aiter__": "_queue get",
}


def check() -> None:
    """Raises ImportError unless LangGraph has all of them."""
    missing = [
        f"{name} in {place}"
        for place, names in _NAMES_IN.items()
        for name in sorted(set(names.split()) - _names_at(place))
    ]
    if missing:
        raise ImportError(
            f"shardkeep.langgraph cannot work with langgraph {metadata.version('langgraph')}, "
            f"which lacks {', '.join(missing)}: install the release that shardkeep[langgraph] names"
        )


def _names_at(place: str) -> set[str]:
    """In the module's code as it was installed, since tracing libraries wrap these functions."""
    module, _, path = place.partition(":")
    found = _code_of(module)
    for name in path.split("."):
        found = [it for outer in found for it in _inside(outer) if it.co_name == name]
    return set[str]().union(*map(_names_in, found))


def _code_of(module: str) -> list[CodeType]:
    loader: Any = (spec := util.find_spec(module)) and spec.loader
    return [loader.get_code(module)] if loader else []


def _inside(code: CodeType) -> list[CodeType]:
    return [it for it in code.co_consts if isinstance(it, CodeType)]


def _names_in(code: CodeType) -> set[str]:
    own = {*code.co_names, *code.co_varnames, *code.co_cellvars}
    return own.union(*map(_names_in, _inside(code)))
