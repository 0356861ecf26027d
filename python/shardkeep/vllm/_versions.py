"""Which version of its weights an engine in training may load and store under."""

from __future__ import annotations

from typing import Any

from ._hooks import after


class Versions:
    """A version counts from its statement to the next update, while no cache has older results.

    vLLM would offer those with later requests, and compute on top of them.
    """

    def __init__(self, has_encoder: bool):
        self.stated: str | None = None
        self._caches = {"prefix", "encoder"} if has_encoder else {"prefix"}
        self._filled: set[str] = set()  # Those that may hold anything.
        self._stale: set[str] = set()  # Those that may hold results of earlier weights.
        after("add_request", self._note_work)
        after("resume_scheduler", self._note_work)
        after("reset_prefix_cache", self._note_reset)
        after("reset_encoder_cache", lambda engine, *_: self._note_emptied(engine, "encoder"))

    @property
    def current(self) -> str | None:
        return None if self._stale else self.stated

    def note_update(self) -> None:
        self.stated = None
        self._stale |= self._filled

    def _note_reset(self, engine: Any, arguments: dict[str, Any], has_succeeded: Any) -> None:
        if has_succeeded and arguments.get("reset_connector"):  # That is the host's buffer.
            self._note_emptied(engine, "prefix")

    def _note_emptied(self, engine: Any, cache: str) -> None:
        self._filled.discard(cache)
        self._stale.discard(cache)
        self._note_work(engine)

    def _note_work(self, engine: Any, *_: Any) -> None:
        if not engine.is_scheduler_paused() and engine.scheduler.has_unfinished_requests():
            self._filled |= self._caches
            if self._stale:  # What is computed from one cache goes into the other.
                self._stale |= self._caches
