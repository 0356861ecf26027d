"""Keeps an inference engine's KV cache in shardkeep, one session for each conversation.

This is the part that knows no engine. An adapter such as `shardkeep.vllm` passes its engine's
requests and transfers on to a `KvStore`.
"""

from ._chunk_log import Chunk
from ._fingerprint import fingerprint
from ._store import Finished, KvStore, Lookup

__all__ = ["Chunk", "Finished", "KvStore", "Lookup", "fingerprint"]
