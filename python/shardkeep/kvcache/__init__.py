"""Keeps an inference engine's KV cache in shardkeep, under the hashes of its prompts.

This is the part that knows no engine. An adapter such as `shardkeep.vllm` passes its engine's
requests and transfers on to a `KvStore`.
"""

from ._branch import Chunk, Key
from ._fingerprint import fingerprint
from ._store import Finished, KvStore, Lookup

__all__ = ["Chunk", "Finished", "Key", "KvStore", "Lookup", "fingerprint"]
