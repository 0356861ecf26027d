"""vLLM tells no connector of an update or a reset, so these wrap the engine's public methods."""

from __future__ import annotations

import functools
import inspect
import sys
from collections.abc import Callable
from typing import Any


def before(name: str, note: Callable[..., None]) -> None:
    """Has `note` called with the arguments of each call of this method of the engine."""

    def watching(method: Any, engine: Any, *arguments: Any, **options: Any) -> Any:
        note(*arguments, **options)
        return method(engine, *arguments, **options)

    _wrap(name, watching)


def after(name: str, note: Callable[[Any, dict[str, Any], Any], None]) -> None:
    """Has `note` called with the engine, the arguments by name, and the result or else None."""

    def watching(method: Any, engine: Any, *arguments: Any, **options: Any) -> Any:
        given, result = inspect.signature(method).bind(engine, *arguments, **options), None
        try:
            return (result := method(engine, *arguments, **options))
        finally:
            note(engine, given.arguments, result)

    _wrap(name, watching)


def _wrap(name: str, watching: Callable[..., Any]) -> None:
    if core := sys.modules.get("vllm.v1.engine.core"):
        method = getattr(core.EngineCore, name)

        @functools.wraps(method)  # vLLM reads its signature.
        def wrapped(*arguments: Any, **options: Any) -> Any:
            return watching(method, *arguments, **options)

        setattr(core.EngineCore, name, wrapped)
