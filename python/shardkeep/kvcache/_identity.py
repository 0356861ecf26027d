"""The fingerprint of an engine that has already loaded its model. In doubt, it shares nothing."""

from __future__ import annotations

import dataclasses
import enum
import fnmatch
import functools
import hashlib
import logging
import os
import re
import time
import uuid
from collections.abc import Iterator, Mapping
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from .._errors import Error
from ._fingerprint import files_of, fingerprint, samples_of

_logger = logging.getLogger("shardkeep.kvcache")

# Other settings are taken for paths only if they have a slash, or "auto" might name a folder.
_NAME_OF_A_PATH = re.compile(r"(path|file|config|model)$", re.IGNORECASE)
_ADDRESS = re.compile(r" at 0x[0-9a-f]+")
_DOUBT = (
    "shardkeep: %s has changed since this process began, so what the engine has loaded cannot be "
    "identified. Its KV cache is not shared with other servers until this one is restarted"
)


def identify_engine(
    model: str, revision: str | None, settings: Mapping[str, object], harmless: str
) -> str:
    """A `fingerprint` of all the settings but the harmless, and of the files that they name.

    `harmless` has shell patterns for the settings' dotted names. If a file has changed since the
    process began, the engine may have read either version, and the result is one of its own.
    """
    ignored = re.compile("|".join(map(fnmatch.translate, harmless.split())))
    facts = dict(fact for item in settings.items() for fact in _flatten(*item, ignored))
    paths = {model} | {
        value
        for name, value in facts.items()
        if isinstance(value, str) and (os.sep in value or _NAME_OF_A_PATH.search(name))
    }
    contents = {path: samples_of(path) for path in paths}
    identity = fingerprint(model, revision, {"settings": facts, "files": contents})
    for name, value in facts.items():  # A setting that we do not know may be a secret.
        digest = hashlib.sha256(repr(value).encode()).hexdigest()[:4]
        _logger.debug("shardkeep: the fingerprint has %s, whose hash is %s", name, digest)
    # This comes after the samples, so that it also sees a change while they were taken.
    began = _start_of_process()
    if changed := sorted(path for path in paths if _has_changed(path, began)):
        _logger.warning(_DOUBT, changed[0])
        return uuid.uuid4().hex[: len(identity)]
    return identity


def identify_files(path: str) -> str:
    """For files that the engine reads at any time, such as a LoRA adapter. It never raises."""
    try:
        statuses = (file.stat() for file in sorted(files_of(path)))
        versions = tuple((status.st_ino, status.st_ctime_ns) for status in statuses)
        return _identify_version(path, versions)
    except (OSError, Error):
        return uuid.uuid4().hex


@functools.lru_cache(4096)
def _identify_version(path: str, _version: object) -> str:
    samples = sorted(samples_of(path).items())
    if _has_changed(path, _start_of_process()):
        _logger.warning(_DOUBT, path)
        return uuid.uuid4().hex
    return repr(samples)


def _flatten(name: str, value: Any, ignored: re.Pattern[str]) -> Iterator[tuple[str, object]]:
    if ignored.match(name):
        return
    if isinstance(value, enum.Enum | Path):
        yield name, str(value)
    elif value is None or isinstance(value, bool | int | float | str):
        yield name, value
    elif hasattr(value, "__qualname__"):  # A class or a function.
        yield name, f"{value.__module__}.{value.__qualname__}"
    elif (parts := _parts_of(value)) is not None:
        for key, part in parts.items():
            yield from _flatten(f"{name}.{key}", part, ignored)
    elif _ADDRESS.search(repr(value)):
        _logger.warning("shardkeep: %s cannot be compared, so this server shares no KV cache", name)
        yield name, uuid.uuid4().hex
    else:
        yield name, repr(value)


def _parts_of(value: Any) -> Mapping[Any, object] | None:
    if isinstance(value, Mapping):
        return value
    if isinstance(value, list | tuple):
        return dict(enumerate(value))
    if isinstance(value, set | frozenset):
        return dict(enumerate(sorted(value, key=repr)))
    if hasattr(value, "to_dict"):  # A model's configuration has more than its declared fields.
        return {**value.to_dict(), "commit": getattr(value, "_commit_hash", None)}
    if dataclasses.is_dataclass(value):
        return {field.name: getattr(value, field.name, None) for field in dataclasses.fields(value)}
    return vars(value) if isinstance(value, SimpleNamespace) else None


def _start_of_process() -> float:
    """By the clock that stamps files."""
    ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks / os.sysconf("SC_CLK_TCK")


def _has_changed(path: str, since: float) -> bool:
    """It goes by the inodes' times of change, which neither copying nor renaming can preserve."""
    try:
        return os.path.exists(path) and any(
            each.stat().st_ctime >= since or _leads_elsewhere(each.absolute(), since)
            for each in (Path(path), *files_of(path))
        )
    except FileNotFoundError:
        return True


def _leads_elsewhere(path: Path, since: float) -> bool:
    """Whether a link or a folder on the way to `path` has been put in its place since then."""
    for step in (path, *path.parents):
        status = step.lstat()
        is_recent = status.st_ctime >= since
        if step.is_symlink():
            if is_recent or _leads_elsewhere(step.parent / step.readlink(), since):
                return True
        # A new entry sets both of a folder's times, and is usual in /tmp. Moving it sets only one.
        elif is_recent and status.st_ctime_ns != status.st_mtime_ns:
            return True
    return False
