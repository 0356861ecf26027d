# mypy: disable-error-code="import-not-found"
"""One of SGLang's pools in the host's memory, and the space that keeps its pages."""

from __future__ import annotations

import ctypes
from collections.abc import Sequence
from itertools import chain
from typing import Any

import torch
from sglang.srt.mem_cache.hicache_storage import l3_page_span

from .._errors import Invalid
from ..kvcache import ChunkStore

_PACK_TOKENS = 32_768  # As for vLLM (journal/decisions/engines/vllm.md).
_WINDOW_PACK_PAGES = 64
# SGLang gives addresses. A slice of one view takes a tenth of the time of a view for each of them.
_AllMemory = ctypes.c_char * (1 << 56)


class Pool:
    def __init__(self, name: str, host: Any, store: ChunkStore, model: str):
        self._host = host
        model, sizes = f"{model}/{name}", _piece_bytes(name, host)
        self.space = store.space(model, sizes, _PACK_TOKENS // l3_page_span(host))
        #: For a pool of which only some pages are saved. Its packs are short, so that a search
        #: backwards soon meets the start of one.
        self.windows = store.space(model, sizes, _WINDOW_PACK_PAGES)
        self.windows._is_sparse = True

    def pieces(self, indices: Any) -> list[memoryview]:
        """The memory of the pages whose tokens have these places in the pool."""
        addresses, sizes = map(_flat, self._host.get_page_buffer_meta(indices))
        base = min(addresses, default=1)
        memory = memoryview(_AllMemory.from_address(base)).cast("B")
        return [memory[at - base : at - base + size] for at, size in zip(addresses, sizes) if size]


def _flat(numbers: Sequence[Any]) -> Sequence[int]:
    """A pool with scales, as for MXFP8, gives a list for each half of a page."""
    is_nested = len(numbers) > 0 and isinstance(numbers[0], list | tuple)
    return list(chain.from_iterable(numbers)) if is_nested else numbers


def _piece_bytes(name: str, host: Any) -> Sequence[int]:
    # A pool of this kind gives addresses only for pages that are in use.
    if hasattr(host, "_shared_backing"):
        return [host.item_bytes]
    try:
        _, sizes = host.get_page_buffer_meta(torch.arange(l3_page_span(host)))
        return [size for size in map(int, _flat(sizes)) if size]
    except (NotImplementedError, TypeError, ValueError) as error:
        raise Invalid(
            f"shardkeep moves pages in place, which this model's pool {name!r} does not offer with "
            f"--hicache-mem-layout {getattr(host, 'layout', '')}: {error}"
        ) from error
