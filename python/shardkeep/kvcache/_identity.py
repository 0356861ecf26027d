"""The fingerprint of an engine that has already loaded its model. In doubt, it shares nothing."""

from __future__ import annotations

import dataclasses
import enum
import fnmatch
import hashlib
import logging
import os
import re
import uuid
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from .._errors import Error
from ._fingerprint import digests_of, fingerprint
from ._start import changed_among, versions_of

_logger = logging.getLogger("shardkeep.kvcache")

# Other settings are taken for paths only if they have a slash, or "auto" might name a folder.
_NAME_OF_A_PATH = re.compile(r"(path|file|config|model)$", re.IGNORECASE)
_ADDRESS = re.compile(r" at 0x[0-9a-f]+")
_REMOTE = re.compile(r"[\w.-]+/[\w.:-]+|\w+://.*")
_DOUBT = (
    "shardkeep: %s has changed since this process began, or lies on a mount while the engine's "
    "plugin 'shardkeep' is off, so what the engine has loaded cannot be identified. Its KV cache is "
    "not shared with other servers until this one is restarted"
)
_REPLACED = "shardkeep: %s may have other weights now, so it has no KV cache: give them a new path"
_UPDATED = (
    "shardkeep: the weights may have changed, so this server shares no KV cache with others "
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
    changed = changed_among(paths, model)
    if changed or (os.path.isabs(model) and _is_gone(model)):
        _logger.warning(_DOUBT, [*changed, model][0])
        return uuid.uuid4().hex[: len(identity)]
    return identity


class LoadedFiles:
    """Files that the engine may read at any time, such as a LoRA adapter. Make it before the first."""

    def __init__(self, path: str, *, has_revision: bool = False):
        """Only a `revision` can say that other servers get the same weights from a hub."""
        self._path, self._has_revision = os.path.expanduser(path), has_revision
        self._versions: set[tuple[int, int, int]] = set()
        self._private_name = uuid.uuid4().hex
        self._digests: str | None = None
        with suppress(OSError, Error):
            self._versions = versions_of(self._path)
            self._digests = repr(sorted(digests_of(self._path).items()))

    def identify(self) -> str | None:
        """None from the time that the files are replaced, as the engine may have either version."""
        with suppress(OSError):
            if (versions := versions_of(self._path)) and versions != self._versions:
                self.doubt()
            is_shared = versions or (self._has_revision and not _is_gone(self._path))
            return self._digests and (self._digests if is_shared else self._private_name)
        return None

    def note_another_load(self) -> None:
        if not (self.identify() and self._versions):  # A hub may have other weights by now.
            self.doubt()

    def doubt(self) -> None:
        if self._digests:
            _logger.warning(_REPLACED, self._path)
        self._digests = None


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


def _is_gone(name: str) -> bool:
    """Whether it was a path of this machine, as opposed to a name on a hub or an address."""
    is_remote = _REMOTE.fullmatch(name) and not os.path.exists(name.partition("/")[0])
    return not is_remote and not os.path.exists(name)
