"""A LangGraph checkpointer. Install it with `pip install '.[langgraph]'`.

graph = builder.compile(checkpointer=ShardkeepSaver(shardkeep.connect()))
"""

try:
    import langgraph.checkpoint.base as _  # noqa: F401
except ImportError as error:
    raise ImportError("shardkeep.langgraph needs LangGraph: pip install langgraph") from error

from . import _internals

_internals.check()

from ._saver import ShardkeepSaver

__all__ = ["ShardkeepSaver"]
