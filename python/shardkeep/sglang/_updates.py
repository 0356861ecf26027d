# mypy: disable-error-code="import-not-found"
"""Tells whether a server's weights may have changed while it runs.

The fingerprint stands for the weights of the start, and SGLang tells no backend of an update. So the
methods that every change passes through are wrapped. SGLang's own caches may outlast the change, so
the server has no keys until it has flushed those. Then it gets keys that no other server has, or in
a training run those of the version that it has stated since the update.
"""

from __future__ import annotations

import functools
import uuid
from collections.abc import Callable
from typing import Any

from sglang.srt.managers import scheduler
from sglang.srt.managers.scheduler_components import weight_updater
from sglang.srt.model_executor.model_runner import ModelRunner
from sglang.srt.model_executor.model_runner_components.weight_updater import WeightUpdater

from ..kvcache._identity import warn_of_an_update
from ..kvcache._settings import values_of_callers
from ..kvcache._start import NOTE_OF_A_RESET

_HARMLESS_CHECKS = ("snapshot", "compare", "checksum", "raw_checksum")
_NOTES = ("_weights_invalid_error", NOTE_OF_A_RESET)


class _Weights:
    def __init__(self) -> None:
        self.are_updated = False
        self.is_in_a_run = False  # The fingerprint then has the run's name.
        self._own_mark: str | None = ""
        self._version: str | None = None
        # A running scheduler may attach the backend, when it is too late to watch.
        managers = [
            caller.weight_updater
            for caller in values_of_callers("self")
            if isinstance(caller, scheduler.Scheduler) and hasattr(caller, "weight_updater")
        ]
        self._is_being_trained = any(manager._session for manager in managers)
        if self._is_being_trained or any(map(_were_released, managers)) or _were_updated(managers):
            self._note_update()
        self._watch(weight_updater.SchedulerWeightUpdaterManager, "_observe_weight_load")
        self._watch(weight_updater, "_export_static_state")  # Before their memory is released.
        # Between these two, a trainer may write straight into the weights' memory.
        self._watch(WeightUpdater, "begin_weight_update")
        self._watch(WeightUpdater, "end_weight_update")
        self._watch(ModelRunner, "check_weights")
        self._watch_versions()
        # Each flush that succeeds calls this, once the pages are gone and no transfer is left.
        self._clear_embeddings = scheduler.clear_mm_embedding_cache
        scheduler.clear_mm_embedding_cache = self._end_flush

    @property
    def mark(self) -> str | None:
        """What to put into each key. With None, the server must neither load nor store."""
        own, version = self._own_mark, self._version
        return own if version is None or not own else f"{version!r} "

    def _watch_versions(self) -> None:
        record = scheduler.Scheduler.record_weight_version_change

        @functools.wraps(record)
        def watching(of_scheduler: Any, new_version: str | None) -> Any:
            if self.is_in_a_run and new_version not in (None, self._version):
                if self._version is not None or not self.are_updated:
                    self._note_update()  # A trainer may have written straight into their memory.
                self._version = new_version
            return record(of_scheduler, new_version)

        scheduler.Scheduler.record_weight_version_change = watching

    def _watch(self, owner: object, name: str) -> None:
        function: Callable[..., Any] = getattr(owner, name)

        @functools.wraps(function)
        def watching(*arguments: Any, **options: Any) -> Any:
            if options.get("action") not in _HARMLESS_CHECKS:
                # Each part of an update states the version, and its end does not.
                self._note_update(self._version if name == "end_weight_update" else None)
            if name.endswith("_weight_update"):
                self._is_being_trained = name.startswith("begin")
            return function(*arguments, **options)

        setattr(owner, name, watching)

    def _note_update(self, version: str | None = None) -> None:
        if not self.are_updated and not self.is_in_a_run:
            warn_of_an_update()
        self.are_updated, self._own_mark, self._version = True, None, version

    def _end_flush(self) -> None:
        self._clear_embeddings()
        if self._own_mark is None and not self._is_being_trained:
            self._own_mark = uuid.uuid4().hex


def _were_released(manager: Any) -> bool:
    """The attribute is None at first, is set by a release, and is deleted by the resumption."""
    return getattr(manager, "stashed_model_static_state", True) is not None


def _were_updated(managers: list[Any]) -> bool:
    """Each update that has ended, and each reset, has left a note on the models that it changed."""
    workers = (getattr(caller, "tp_worker", None) for caller in values_of_callers("self"))
    runners = [getattr(worker, "model_runner", None) for worker in workers]
    for manager in managers:  # A draft model may share layers with the main one.
        if draft := getattr(manager, "draft_worker", None):
            runners += [runner for _, runner in draft.weight_update_runners()]
    return any(hasattr(getattr(it, "model", None), note) for it in runners for note in _NOTES)


WEIGHTS = _Weights()
