"""Keeps an inference engine's KV cache in shardkeep, under the hashes of its prompts.

This is the part that knows no engine. `KvStore` serves a scheduler that names its requests and must
never wait, as vLLM's does. `ChunkStore` serves threads that give only keys and buffers, as those of
SGLang and LMCache do. docs/guides/kvcache.md describes both.
"""

from ._branch import Chunk, Key
from ._fingerprint import fingerprint
from ._space import ChunkStore, Space
from ._store import Finished, KvStore, Lookup
from ._users import erase

__all__ = [
    "Chunk",
    "ChunkStore",
    "Finished",
    "Key",
    "KvStore",
    "Lookup",
    "Space",
    "erase",
    "fingerprint",
]
