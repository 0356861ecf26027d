"""The fingerprint of an engine that has already loaded its model. In doubt, it shares nothing."""

from __future__ import annotations

import dataclasses
import enum
import fnmatch
import hashlib
import logging
import os
import re
import stat
import time
import uuid
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from .._errors import Error
from ._fingerprint import digests_of, files_of, fingerprint

_logger = logging.getLogger("shardkeep.kvcache")

# Other settings are taken for paths only if they have a slash, or "auto" might name a folder.
_NAME_OF_A_PATH = re.compile(r"(path|file|config|model)$", re.IGNORECASE)
_ADDRESS = re.compile(r" at 0x[0-9a-f]+")
_REMOTE = re.compile(r"[\w.-]+/[\w.:-]+|\w+://.*")
# So many folders above a model may have been swapped whenever they and their own folders changed.
_NEAR_LEVELS = 2
_DOUBT = (
    "shardkeep: %s has changed since this process began, so what the engine has loaded cannot be "
    "identified. Its KV cache is not shared with other servers until this one is restarted"
)
_REPLACED = "shardkeep: %s may have other weights now, so it has no KV cache: give them a new path"
_UPDATED = (
    "shardkeep: the weights may have changed, so this server neither loads nor stores any KV cache "
    "until it is restarted"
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
    hashed = {model} if os.path.isdir(model) else set()  # By `fingerprint`.
    contents = {path: digests_of(path) for path in paths - hashed}
    identity = fingerprint(model, revision, {"settings": facts, "files": contents})
    for name, value in facts.items():  # A setting that we do not know may be a secret.
        digest = hashlib.sha256(repr(value).encode()).hexdigest()[:4]
        _logger.debug("shardkeep: the fingerprint has %s, whose hash is %s", name, digest)
    # This comes after the digests, so that it also sees a change while they were taken.
    began = _start_of_process()
    changed = sorted(path for path in paths if _has_changed(path, began))
    if changed or (os.path.isabs(model) and _is_gone(model)):
        _logger.warning(_DOUBT, [*changed, model][0])
        return uuid.uuid4().hex[: len(identity)]
    return identity


class LoadedFiles:
    """Files that the engine may read at any time, such as a LoRA adapter. Make it before the first."""

    def __init__(self, path: str):
        self._path = os.path.expanduser(path)
        self._versions: set[tuple[int, int]] = set()
        self._private_name = uuid.uuid4().hex
        self._digests: str | None = None
        with suppress(OSError, Error):
            self._versions = _versions_of(self._path)
            self._digests = repr(sorted(digests_of(self._path).items()))

    def identify(self) -> str | None:
        """None from the time that the files are replaced, as the engine may have either version."""
        with suppress(OSError):
            if not _versions_of(self._path) <= self._versions:
                self._doubt()
            return self._digests and (self._private_name if _is_gone(self._path) else self._digests)
        return None

    def note_another_load(self) -> None:
        if not (self.identify() and self._versions):  # A hub may have other weights by now.
            self._doubt()

    def _doubt(self) -> None:
        if self._digests:
            _logger.warning(_REPLACED, self._path)
        self._digests = None


def _versions_of(path: str) -> set[tuple[int, int]]:
    """Of the files, and of the links on the way to them."""
    files = files_of(path)
    links = {link for file in files for link in _links_to(file.absolute())}
    statuses = [*map(Path.stat, files), *map(Path.lstat, links)]
    return {(status.st_ino, status.st_ctime_ns) for status in statuses}


def _links_to(path: Path) -> Iterator[Path]:
    for step in filter(Path.is_symlink, (path, *path.parents)):
        yield step
        yield from _links_to(step.parent / step.readlink())


def warn_of_an_update() -> None:
    _logger.warning(_UPDATED)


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


def _is_gone(name: str) -> bool:
    """Whether it was a path of this machine, as opposed to a name on a hub or an address."""
    is_remote = _REMOTE.fullmatch(name) and not os.path.exists(name.partition("/")[0])
    return not is_remote and not os.path.exists(name)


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
