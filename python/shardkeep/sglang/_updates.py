# mypy: disable-error-code="import-not-found"
"""Tells whether a server's weights may have changed while it runs. It then has no use for the backend.

The fingerprint stands for the weights of the start, and SGLang tells no backend of an update. So the
methods that every change passes through are wrapped. The new weights get no keys of their own,
because SGLang's own caches may outlast the change.
"""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any

from sglang.srt.managers.scheduler_components import weight_updater
from sglang.srt.model_executor.model_runner import ModelRunner
from sglang.srt.model_executor.model_runner_components.weight_updater import WeightUpdater

from ..kvcache._identity import warn_of_an_update
from ..kvcache._settings import values_of_callers

_HARMLESS_CHECKS = ("snapshot", "compare", "checksum", "raw_checksum")


class _Weights:
    def __init__(self) -> None:
        self.are_updated = False
        if _were_updated():
            self._note_update()
        self._watch(weight_updater.SchedulerWeightUpdaterManager, "_observe_weight_load")
        self._watch(weight_updater, "_export_static_state")  # Before their memory is released.
        # Between these two, a trainer may write straight into the weights' memory.
        self._watch(WeightUpdater, "begin_weight_update")
        self._watch(WeightUpdater, "end_weight_update")
        self._watch(ModelRunner, "check_weights")

    def _watch(self, owner: object, name: str) -> None:
        function: Callable[..., Any] = getattr(owner, name)

        @functools.wraps(function)
        def watching(*arguments: Any, **options: Any) -> Any:
            if options.get("action") not in _HARMLESS_CHECKS:
                self._note_update()
            return function(*arguments, **options)

        setattr(owner, name, watching)

    def _note_update(self) -> None:
        if not self.are_updated:
            warn_of_an_update()
        self.are_updated = True


def _were_updated() -> bool:
    """A running scheduler may attach the backend. Each update has left a note on its model."""
    workers = (getattr(caller, "tp_worker", None) for caller in values_of_callers("self"))
    runners = (getattr(worker, "model_runner", None) for worker in workers)
    return any(hasattr(getattr(each, "model", None), "_weights_invalid_error") for each in runners)


WEIGHTS = _Weights()
