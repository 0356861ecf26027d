"""The weights that a request runs on, where those are not the ones in the engine's fingerprint."""

from __future__ import annotations

import hashlib
import importlib
import logging
import os
import re
from collections.abc import Callable
from typing import Any

from ..kvcache._identity import LoadedFiles, warn_of_an_update
from ._hooks import before
from ._versions import Versions

_logger = logging.getLogger("shardkeep.kvcache")

# The calls to the workers that leave the weights as they are. Any other may be a trainer's.
_HARMLESS = re.compile(
    r"(get|has|is|list|save)_\w+|compute_weight_checksums|(init|shutdown)_weight_transfer_engine"
    r"|checkpoint_(prepare|restore)|synchronize_device|_measure_on_worker"
    r"|release_late_interaction_query_cache"
)


def _files_of_an_adapter(path: str) -> LoadedFiles:
    """A hub's adapter is downloaded here, as a worker is about to do, to know what that will get."""
    if os.path.isabs(path) or path.startswith("~") or os.path.exists(path):
        return LoadedFiles(path)
    try:
        folder = importlib.import_module("vllm.lora.utils").get_adapter_absolute_path(path)
    except Exception:  # Each hub has errors of its own.
        _logger.exception("shardkeep: %s could not be downloaded, so it has no KV cache", path)
        folder = path
    files = LoadedFiles(path, downloaded_to=folder)
    if not os.path.isdir(folder):
        files.doubt()
    return files


class Weights:
    """Watches the engine's calls to its workers.

    `on_update` is called before each. It must keep the requests in progress from storing more, and
    each of those that goes on must still be passed to `variant`, then or at its next step.
    Weights that may have changed get a new name only from `versions`.
    """

    def __init__(self, on_update: Callable[[], None], versions: Versions | None = None):
        self._on_update, self._versions = on_update, versions
        self._are_updated = False
        self._adapters: dict[str, LoadedFiles] = {}  # By path.
        self._paths: dict[int, str] = {}  # By id, which is all that the workers go by.
        before("collective_rpc", self._note_call)
        before("sleep", self._note_sleep)
        before("add_lora", self._note_load)
        before("set_weight_version", self._note_version)

    def variant(self, lora: Any) -> str | None:
        """For a request with this adapter, if any. With None it must neither load nor store.

        A worker may read an adapter again at any step, so ask again before storing what it made.
        """
        if not self._are_updated:
            return self._variant_of_the_start(lora)
        version = self._versions.current if self._versions else None
        if version is None or (variant := self._variant_of_the_start(lora)) is None:
            return None
        return hashlib.sha256(repr((version, variant)).encode()).hexdigest()[:24]

    def _variant_of_the_start(self, lora: Any) -> str | None:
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
            self._adapters.setdefault(path, _files_of_an_adapter(path))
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

    def _note_version(self, weight_version: str) -> None:
        if (versions := self._versions) and versions.stated != weight_version:
            if versions.stated is not None or not self._are_updated:
                self._note_update()  # A trainer may have written straight into their memory.
            versions.stated = weight_version

    def _note_update(self) -> None:
        if self._versions:
            self._versions.note_update()
        elif not self._are_updated:
            warn_of_an_update()
        self._are_updated = True
        self._on_update()
