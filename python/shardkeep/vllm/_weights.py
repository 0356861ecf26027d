"""The weights that a request runs on, where those are not the ones in the engine's fingerprint."""

from __future__ import annotations

import functools
import hashlib
import re
import secrets
import sys
from collections.abc import Callable
from typing import Any

from ..kvcache._identity import LoadedFiles

# The calls to the workers that leave the weights as they are. Any other may be a trainer's.
_HARMLESS = re.compile(
    r"(get|has|is|list|save)_\w+|compute_weight_checksums|(init|shutdown)_weight_transfer_engine"
    r"|checkpoint_(prepare|restore)|synchronize_device|_measure_on_worker"
    r"|release_late_interaction_query_cache"
)


def _before(name: str, note: Callable[..., None]) -> None:
    """Has `note` called with the arguments of each call of this method of the engine."""
    if core := sys.modules.get("vllm.v1.engine.core"):
        method = getattr(core.EngineCore, name)

        @functools.wraps(method)  # vLLM reads its signature.
        def watching(engine: Any, *arguments: Any, **options: Any) -> Any:
            note(*arguments, **options)
            return method(engine, *arguments, **options)

        setattr(core.EngineCore, name, watching)


class Weights:
    """vLLM tells no connector of an update, so this wraps the engine's calls to its workers.

    `on_update` is called before each. It must keep the requests in progress from storing more.
    """

    def __init__(self, on_update: Callable[[], None]):
        self._on_update = on_update
        self._mark = ""
        self._adapters: dict[tuple[int, str], LoadedFiles] = {}  # By id and path.
        _before("collective_rpc", self._note_call)
        _before("add_lora", self._note_load)

    def variant(self, lora: Any) -> str:
        """For a request with this adapter, if any. It is empty for the weights of the start.

        A worker may read an adapter again at any step, so ask again before storing what it made.
        """
        facts = self._mark + (self._files_of(lora).identify() if lora else "")
        return facts and hashlib.sha256(facts.encode()).hexdigest()[:24]

    def _files_of(self, lora: Any) -> LoadedFiles:
        return self._adapters.get((lora.lora_int_id, lora.lora_path)) or self._add(lora)

    def _add(self, lora: Any) -> LoadedFiles:
        is_first = all(path != lora.lora_path for _, path in self._adapters)
        files = LoadedFiles(lora.lora_path, is_first=is_first)
        self._adapters[lora.lora_int_id, lora.lora_path] = files
        return files

    def _note_load(self, lora_request: Any) -> None:
        if any(id_ == lora_request.lora_int_id for id_, _ in self._adapters):
            self._on_update()
        self._add(lora_request)

    def _note_call(self, method: Any, *arguments: Any, **options: Any) -> None:
        if not _HARMLESS.fullmatch(getattr(method, "__name__", str(method))):
            self._mark = secrets.token_hex(16)
            self._on_update()
