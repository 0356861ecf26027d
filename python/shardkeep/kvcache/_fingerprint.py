"""Identifies a model, so that its KV cache is never loaded into another."""

from __future__ import annotations

import hashlib
import json
import os
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .._errors import Invalid, needing_descriptors

# Every byte counts, since training may change only a few rows. Parts are hashed side by side.
_PART_BYTES = 8 << 20
_THREADS = 16
_WEIGHTS = {".safetensors", ".bin", ".pt", ".pth"}


@needing_descriptors()
def fingerprint(model: str, revision: str | None, layout: Mapping[str, object]) -> str:
    """A digest of everything that the bytes of a KV cache depend on, other than the tokens.

    If `model` is a folder, its files count too. Unless the weights are among them, a `revision`
    must stand for those: an engine that streams them from an object store keeps only the small
    files in its folder. `layout` has the engine's own facts, such as its version and data types.
    """
    contents = digests_of(model) if os.path.isdir(model) else {}
    if not revision and not any(Path(name).suffix in _WEIGHTS for name in contents):
        raise Invalid(
            f"the model {model!r} is not a folder with weights, so they cannot be identified: set "
            '"revision" to a string that changes whenever they do, such as their commit'
        )
    facts = json.dumps([model, revision, contents, layout], sort_keys=True)
    return hashlib.sha256(facts.encode()).hexdigest()[:24]


def files_of(path: str) -> list[Path]:
    """The file of that name, or those in the folder."""
    entries = Path(path).iterdir() if os.path.isdir(path) else [Path(path)]
    return [entry for entry in entries if os.path.isfile(entry)]


@needing_descriptors()
def digests_of(path: str) -> dict[str, str]:
    with ThreadPoolExecutor(_THREADS, "shardkeep-hash") as pool:
        return {file.name: _digest(file, pool) for file in files_of(path)}


def _digest(path: Path, pool: ThreadPoolExecutor) -> str:
    with path.open("rb") as file:

        def of_part(offset: int) -> bytes:
            return hashlib.sha256(os.pread(file.fileno(), _PART_BYTES, offset)).digest()

        parts = pool.map(of_part, range(0, path.stat().st_size, _PART_BYTES))
        return hashlib.sha256(b"".join(parts)).hexdigest()
