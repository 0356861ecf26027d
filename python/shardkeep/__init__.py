"""Session state in the memory of a cluster, which survives the loss of whole racks.

Start with `connect`, or with `LocalCluster` to try it out. `shardkeep.aio` is the same for asyncio,
`shardkeep.vllm` keeps vLLM's KV cache, and `shardkeep.langgraph` is a checkpointer.
"""

from . import aio
from ._blocking import Blocks, Client, Session, connect
from ._contents import Contents
from ._errors import (
    Conflict,
    Denied,
    Error,
    Exists,
    Fenced,
    Full,
    InDoubt,
    Invalid,
    Lost,
    LostForNow,
    NotFound,
    Overloaded,
    Unavailable,
    UnprotectedWindow,
)
from ._handles import (
    BlockInfo,
    Changes,
    Claim,
    LostSessions,
    Recovered,
    SessionOptions,
    Usage,
    UsagePart,
)
from ._local_cluster import LocalCluster
from ._native import MAX_BLOCK_BYTES, USUAL_BLOCK_BYTES
from ._slow_calls import SlowCall
from ._snapshot import Snapshot

__all__ = [
    "MAX_BLOCK_BYTES",
    "USUAL_BLOCK_BYTES",
    "BlockInfo",
    "Blocks",
    "Changes",
    "Claim",
    "Client",
    "Conflict",
    "Contents",
    "Denied",
    "Error",
    "Exists",
    "Fenced",
    "Full",
    "InDoubt",
    "Invalid",
    "LocalCluster",
    "Lost",
    "LostForNow",
    "LostSessions",
    "NotFound",
    "Overloaded",
    "Recovered",
    "Session",
    "SessionOptions",
    "SlowCall",
    "Snapshot",
    "Unavailable",
    "UnprotectedWindow",
    "Usage",
    "UsagePart",
    "aio",
    "connect",
]
