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
from ._digest_notes import digests_since
from ._fingerprint import digests_of, fingerprint_of
from ._hub import Downloads, main_branch_of
from ._start import changed_among, start_of_process, versions_of

_logger = logging.getLogger("shardkeep.kvcache")

# Other settings are taken for paths only if they have a slash, or "auto" might name a folder.
_NAME_OF_A_PATH = re.compile(r"(path|file|config|model)$", re.IGNORECASE)
# These may look like a name on a hub, but the engine loads nothing by them.
_LABEL = re.compile(r"(served|name_or_path|lora_name)$")
_ADDRESS = re.compile(r" at 0x[0-9a-f]+")
_DOUBT = (
    "shardkeep: %s has changed since this process began, or lies on a mount while the engine's "
    "plugin 'shardkeep' is off, so what the engine has loaded cannot be identified. Its KV cache is "
    "not shared with other servers until this one is restarted"
)
_REPLACED = "shardkeep: %s may have other weights now, so it has no KV cache: give them a new path"
_UPDATED = (
    "shardkeep: the weights may have changed, so this server shares no KV cache with others "
    'until it is restarted. The setting "training_run" shares it by the version of the weights'
)


def identify_engine(
    model: str,
    revision: str | None,
    settings: Mapping[str, object],
    harmless: str,
    downloads: Downloads | None = None,
) -> str:
    """A `fingerprint` of all the settings but the harmless, and of the files and commits they name.

    `harmless` has shell patterns for the settings' dotted names. If a file has changed since the
    process began, the engine may have read either version, and the result is one of its own.
    """
    ignored = re.compile("|".join(map(fnmatch.translate, harmless.split())))
    facts = dict(fact for item in settings.items() for fact in _flatten(*item, ignored))
    named = {
        name: value
        for name, value in facts.items()
        if isinstance(value, str) and (os.sep in value or _NAME_OF_A_PATH.search(name))
    }
    paths = {model, *named.values()}
    downloads, began = downloads or Downloads(), start_of_process()
    contents = {path: digests_since(path, began) for path in paths}
    of_model = contents.pop(model) if os.path.isdir(model) else {}
    loaded = {model} | {value for name, value in named.items() if not _LABEL.search(name)}
    commits = {name: downloads.commits_of(name, began) for name in sorted(loaded)}
    layout: dict[str, object] = {"settings": facts, "files": contents}
    if known := {name: its for name, its in commits.items() if its}:
        layout["commits"] = known
    identity = fingerprint_of(model, revision, of_model, layout)
    for name, value in facts.items():  # A setting that we do not know may be a secret.
        digest = hashlib.sha256(repr(value).encode()).hexdigest()[:4]
        _logger.debug("shardkeep: the fingerprint has %s, whose hash is %s", name, digest)
    # This comes after the digests, so that it also sees a change while they were taken.
    changed = changed_among(paths, model) + [name for name, its in commits.items() if its is None]
    if changed or (os.path.isabs(model) and not os.path.exists(model)):
        _logger.warning(_DOUBT, [*changed, model][0])
        return uuid.uuid4().hex[: len(identity)]
    return identity


class LoadedFiles:
    """Files that the engine may read at any time, such as a LoRA adapter. Make it before the first."""

    def __init__(self, path: str, downloaded_to: str | None = None):
        """If `path` is a name on a hub, give the folder that a download of it has just returned."""
        self._path = path
        self._folder = downloaded_to or os.path.expanduser(path)
        self._refs = main_branch_of(path) if downloaded_to is not None else []
        self._is_from_a_hub = downloaded_to is not None
        self._versions: set[tuple[int, int, int]] = set()
        self._private_name = uuid.uuid4().hex
        self._digests: str | None = None
        with suppress(OSError, Error):
            self._versions = self._versions_now()
            commits = {ref.read_text().strip() for ref in self._refs if ref.exists()}
            if commits <= {Path(self._folder).name}:  # Or another download has come in between.
                self._digests = repr(sorted(digests_of(self._folder).items()))

    def identify(self) -> str | None:
        """None from the time that the files are replaced, as the engine may have either version."""
        with suppress(OSError):
            if (versions := self._versions_now()) and versions != self._versions:
                self.doubt()
            return self._digests and (self._digests if versions else self._private_name)
        return None

    def note_another_load(self) -> None:
        """A hub may have other weights by now."""
        if self._is_from_a_hub or not (self.identify() and self._versions):
            self.doubt()

    def _versions_now(self) -> set[tuple[int, int, int]]:
        return versions_of(self._folder).union(*(versions_of(str(ref)) for ref in self._refs))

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
