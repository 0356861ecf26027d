"""Identifies a model, so that its KV cache is never loaded into another."""

from __future__ import annotations

import hashlib
import json
import os
from collections.abc import Mapping
from pathlib import Path

from .._errors import Invalid, needing_descriptors

# Hashing all the weights would add minutes to a server's start. Training changes them throughout,
# so a large file is represented by its size and by evenly spaced samples.
_SAMPLES = 256
_SAMPLE_BYTES = 4096
_WEIGHTS = {".safetensors", ".bin", ".pt", ".pth"}


@needing_descriptors()
def fingerprint(model: str, revision: str | None, layout: Mapping[str, object]) -> str:
    """A digest of everything that the bytes of a KV cache depend on, other than the tokens.

    If `model` is a folder, its files count too. Unless the weights are among them, a `revision`
    must stand for those: an engine that streams them from an object store keeps only the small
    files in its folder. `layout` has the engine's own facts, such as its version and data types.
    """
    contents = samples_of(model) if os.path.isdir(model) else {}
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
def samples_of(path: str) -> dict[str, str]:
    return {file.name: _sample(file) for file in files_of(path)}


def _sample(path: Path) -> str:
    size = path.stat().st_size
    digest = hashlib.sha256(b"%d" % size)
    with path.open("rb") as file:
        for offset in range(0, size, max(_SAMPLE_BYTES, size // _SAMPLES)):
            file.seek(offset)
            digest.update(file.read(_SAMPLE_BYTES))
    return digest.hexdigest()
