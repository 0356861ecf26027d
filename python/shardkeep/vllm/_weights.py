"""The weights that a request runs on, where those are not the ones in the engine's fingerprint."""

from __future__ import annotations

import functools
import hashlib
import re
import secrets
import sys
from collections.abc import Callable
from typing import Any

from ..kvcache._identity import identify_files

# vLLM's own calls that change the weights, and the usual names of those that a trainer adds.
_UPDATE = re.compile(r"(update|load|reset|sync)_\w*weight|weight_update|load_model")


class Weights:
    """vLLM tells no connector of an update, so this wraps the engine's calls to its workers.

    `on_update` is called before each. It must keep the requests in progress from storing more.
    """

    def __init__(self, on_update: Callable[[], None]):
        self._mark = ""
        if core := sys.modules.get("vllm.v1.engine.core"):
            call_workers = core.EngineCore.collective_rpc

            @functools.wraps(call_workers)  # vLLM reads its signature.
            def watching(engine: Any, method: Any, *arguments: Any, **options: Any) -> Any:
                if _UPDATE.search(getattr(method, "__name__", str(method))):
                    self._mark = secrets.token_hex(16)
                    on_update()
                return call_workers(engine, method, *arguments, **options)

            core.EngineCore.collective_rpc = watching

    def variant(self, lora: Any) -> str:
        """For a request with this adapter, if any. It is empty for the weights of the start."""
        facts = self._mark + (identify_files(lora.lora_path) if lora else "")
        return facts and hashlib.sha256(facts.encode()).hexdigest()[:24]
