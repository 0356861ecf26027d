# mypy: disable-error-code="import-not-found"
"""Keeps a server's pages to itself once its weights have been updated while it runs.

The fingerprint stands for the weights of the start, and SGLang tells no backend of an update. So the
methods that every update passes through are wrapped.
"""

from __future__ import annotations

import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from sglang.srt.managers.scheduler_components.weight_updater import SchedulerWeightUpdaterManager
from sglang.srt.model_executor.model_runner_components.weight_updater import WeightUpdater

from ..kvcache._settings import values_of_callers


class _Weights:
    def __init__(self) -> None:
        self._mark = secrets.token_hex(8) if _were_updated() else ""
        observe = SchedulerWeightUpdaterManager._observe_weight_load

        @contextmanager
        def updating(manager: Any, source: str) -> Iterator[None]:
            with self._changing(), observe(manager, source):
                yield

        SchedulerWeightUpdaterManager._observe_weight_load = updating
        # Between these two, a trainer may write straight into the weights' memory.
        for name in ("begin_weight_update", "end_weight_update"):
            setattr(WeightUpdater, name, self._changing()(getattr(WeightUpdater, name)))

    @contextmanager
    def _changing(self) -> Iterator[None]:
        self._mark = secrets.token_hex(8)  # For the old pages that are still being saved.
        try:
            yield
        finally:  # Even an update that failed may have changed some weights.
            self._mark = secrets.token_hex(8)

    def keys(self, hashes: list[str]) -> list[str]:
        """The keys under which pages with these hashes are stored."""
        mark = self._mark
        return [mark + each[len(mark) :] for each in hashes] if mark else hashes


def _were_updated() -> bool:
    """A running scheduler may attach the backend. Each update has left a note on its model."""
    workers = (getattr(caller, "tp_worker", None) for caller in values_of_callers("self"))
    runners = (getattr(worker, "model_runner", None) for worker in workers)
    return any(hasattr(getattr(each, "model", None), "_weights_invalid_error") for each in runners)


keys_of = _Weights().keys
