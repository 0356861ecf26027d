"""The weights that a request runs on, where those are not the ones in the engine's fingerprint."""

from __future__ import annotations

import functools
import hashlib
import re
import sys
from collections.abc import Callable
from typing import Any

from ..kvcache._identity import LoadedFiles, warn_of_an_update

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

    `on_update` is called before each. It must keep the requests in progress from storing more, and
    each of those that goes on must still be passed to `variant`, then or at its next step.
    Weights that may have changed get no new name, since vLLM's own caches outlast the change.
    """

    def __init__(self, on_update: Callable[[], None], *, has_revision: bool):
        self._on_update, self._has_revision = on_update, has_revision
        self._are_updated = False
        self._adapters: dict[str, LoadedFiles] = {}  # By path.
        self._paths: dict[int, str] = {}  # By id, which is all that the workers go by.
        _before("collective_rpc", self._note_call)
        _before("sleep", self._note_sleep)
        _before("add_lora", self._note_load)

    def variant(self, lora: Any) -> str | None:
        """For a request with this adapter, if any. With None it must neither load nor store.

        A worker may read an adapter again at any step, so ask again before storing what it made.
        """
        if self._are_updated:
            return None
        if lora and self._paths.setdefault(lora.lora_int_id, lora.lora_path) != lora.lora_path:
            # It runs on the other path's weights, or has a worker read its own over those. vLLM
            # keeps the results, and would offer them with later requests for either path.
            self._files_at(lora.lora_path).doubt()
            self._files_at(self._paths[lora.lora_int_id]).doubt()
            return None
        if getattr(lora, "load_inplace", False):  # The workers read it anew at each of its steps.
            self._files_at(lora.lora_path).note_another_load()
        facts = self._files_at(lora.lora_path).identify() if lora else ""
        return facts and hashlib.sha256(facts.encode()).hexdigest()[:24]

    def _files_at(self, path: str) -> LoadedFiles:
        if path not in self._adapters:
            self._adapters.setdefault(path, LoadedFiles(path, has_revision=self._has_revision))
        return self._adapters[path]

    def _note_load(self, lora_request: Any) -> None:
        id_, path = lora_request.lora_int_id, lora_request.lora_path
        if (
            lora_request.load_inplace or id_ not in self._paths
        ):  # Each API server asks for the same.
            if path in self._adapters:
                self._adapters[path].note_another_load()
            was_loaded, self._paths[id_] = id_ in self._paths, path
            if was_loaded:
                self._on_update()
        self._files_at(path).identify()

    def _note_call(self, method: Any, *arguments: Any, **options: Any) -> None:
        if not _HARMLESS.fullmatch(getattr(method, "__name__", str(method))):
            self._note_update()

    def _note_sleep(self, level: int = 1, *arguments: Any, **options: Any) -> None:
        if level > 1:  # That discards the weights.
            self._note_update()

    def _note_update(self) -> None:
        if not self._are_updated:
            warn_of_an_update()
        self._are_updated = True
        self._on_update()
