"""Asks an engine's workers for what only they know, while the engine constructs its connector."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, TypeVar

from ..kvcache._settings import values_of_callers

_Answer = TypeVar("_Answer")


def ask_workers(question: Callable[[Any], _Answer]) -> list[_Answer]:
    """Each worker's answer. There are none if no engine is the caller."""
    for caller in values_of_callers("self"):
        if workers := getattr(caller, "__dict__", {}).get("model_executor"):
            return list(workers.collective_rpc(question))
    return []
