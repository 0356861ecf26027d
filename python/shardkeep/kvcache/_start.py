"""Tells whether the files that an engine has loaded are still the ones at their paths.

An engine constructs its adapter only after it has loaded its model. But it calls `watch` before
that, as a plugin. Two things are compared: what was mounted and which files the model had then, and
the times of the inodes. Those cover every other file, and an engine whose VLLM_PLUGINS or
SGLANG_PLUGINS leaves this plugin out.
"""

from __future__ import annotations

import functools
import os
import re
import stat
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from ._fingerprint import entries_of, files_of
from ._hub import note_snapshots
from ._settings import values_of_callers

# So many folders above a model may have been swapped whenever they and their own folders changed.
_NEAR_LEVELS = 2
NOTE_OF_A_RESET = "_shardkeep_was_reset"


class _Before(NamedTuple):
    versions: set[tuple[int, int, int]]
    mounts: set[tuple[str, ...]]


_before: dict[str, _Before] = {}  # By the model's path.


def watch() -> None:
    """The plugin of both engines. Each of their processes calls it, unless it was forked."""
    with suppress(OSError):
        note_snapshots()
    for config in values_of_callers("vllm_config"):
        note_start(getattr(getattr(config, "model_config", None), "model", None))
    for flags in values_of_callers("server_args"):
        note_start(getattr(flags, "model_path", None))
    # The first process of vLLM does not know its model yet.
    arguments: Any = getattr(sys.modules.get("vllm.engine.arg_utils"), "EngineArgs", None)
    if create := getattr(arguments, "create_model_config", None):

        @functools.wraps(create)
        def noting(self: Any, *more: Any, **options: Any) -> Any:
            note_start(self.model)
            return create(self, *more, **options)

        arguments.create_model_config = noting
    _watch_resets()


def _watch_resets() -> None:
    """SGLang can fill its weights with noise before a backend is attached, and keeps no note."""
    module = sys.modules.get("sglang.srt.model_executor.weight_checker")
    checker: Any = getattr(module, "WeightChecker", None)
    if reset := getattr(checker, "_reset_tensors", None):

        @functools.wraps(reset)
        def noting(self: Any, *more: Any, **options: Any) -> Any:
            with suppress(AttributeError):  # A release that the backend refuses.
                setattr(self._get_model(), NOTE_OF_A_RESET, True)
            return reset(self, *more, **options)

        checker._reset_tensors = noting


def note_start(model: object) -> None:
    """It never raises, since the engine may not be using this package at all."""
    if isinstance(model, str):
        with suppress(OSError):  # The files come first, as to look at them may mount them.
            _before[model] = _Before(versions_of(model), _mounts())


def changed_among(paths: set[str], model: str) -> list[str]:
    began = start_of_process()
    changed = {path for path in paths if _has_changed(path, began)}
    if before := _before.get(model):
        mounts = before.mounts ^ _mounts()
        changed.update(path for path in paths if _mounted_on_the_way(path, mounts))
        is_in_doubt = model in changed or versions_of(model) != before.versions
    else:  # A mount has no time. Nobody rolls out weights by mounting / or /tmp.
        points = _mounted_on_the_way(model, _mounts())
        is_in_doubt = any(it.name and not it.stat().st_mode & stat.S_ISVTX for it in points)
    return sorted(changed | {model} if is_in_doubt else changed)


def versions_of(path: str) -> set[tuple[int, int, int]]:
    """Of the files, and of the links on the way to them."""
    files = files_of(path)
    links = {step for file in files for step in _way_to(file.absolute()) if step.is_symlink()}
    statuses = [*map(Path.stat, files), *map(Path.lstat, links)]
    return {(status.st_dev, status.st_ino, status.st_ctime_ns) for status in statuses}


def _way_to(path: Path) -> Iterator[Path]:
    for step in (path, *path.parents):
        yield step
        if step.is_symlink():
            yield from _way_to(step.parent / step.readlink())


def _mounts() -> set[tuple[str, ...]]:
    """Each one's id, its parent's, its device, the folder on that, and where it is mounted."""
    table = os.fsdecode(Path("/proc/self/mountinfo").read_bytes())
    return {tuple(line.split(" ")[:5]) for line in table.split("\n") if line}


def _mounted_on_the_way(path: str, mounts: set[tuple[str, ...]]) -> set[Path]:
    points = {Path(re.sub(r"\\(\d{3})", lambda it: chr(int(it[1], 8)), at)) for *_, at in mounts}
    steps = {step for file in files_of(path) for step in _way_to(file.absolute())}
    return points.intersection(map(Path.resolve, steps))


def start_of_process() -> float:
    """By the clock that stamps files."""
    ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks / os.sysconf("SC_CLK_TCK")


def _has_changed(path: str, since: float) -> bool:
    """It goes by the inodes' times of change, which neither copying nor renaming can preserve."""
    try:
        return os.path.exists(path) and any(
            each.stat().st_ctime >= since or _leads_elsewhere(each.absolute(), since)
            for each in entries_of(path)
        )
    except FileNotFoundError:
        return True


def _leads_elsewhere(path: Path, since: float) -> bool:
    """Whether a link or a folder on the way to `path` has been put in its place since then."""
    for level, step in enumerate((path, *path.parents)):
        status = step.lstat()
        is_recent = status.st_ctime >= since
        if step.is_symlink():
            if is_recent or _leads_elsewhere(step.parent / step.readlink(), since):
                return True
        elif is_recent and _may_have_moved(step, level, since):
            return True
    return False


def _may_have_moved(folder: Path, level: int, since: float) -> bool:
    """A move sets only one of a folder's times, but a new entry then sets both and hides it."""
    own, above = folder.stat(), folder.parent.stat()
    is_busy = level > _NEAR_LEVELS or above.st_mode & stat.S_ISVTX  # As /tmp always is.
    return own.st_ctime_ns != own.st_mtime_ns or (not is_busy and above.st_mtime >= since)
