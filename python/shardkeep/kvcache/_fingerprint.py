"""Identifies a model, so that its KV cache is never loaded into another."""

from __future__ import annotations

import hashlib
import json
from collections.abc import Mapping
from pathlib import Path

from .._errors import Invalid

# Hashing all the weights would add minutes to a server's start. Training changes them throughout,
# so a large file is represented by its size and by evenly spaced samples.
_SAMPLES = 256
_SAMPLE_BYTES = 4096


def fingerprint(model: str, revision: str | None, layout: Mapping[str, object]) -> str:
    """A digest of everything that the bytes of a KV cache depend on, other than the tokens.

    `model` is a folder, whose files then count too, or a name, which needs a `revision` to stand
    for its weights. `layout` has the engine's own facts, such as its version and data types.
    """
    folder = Path(model)
    if not revision and not folder.is_dir():
        raise Invalid(
            f"the model {model!r} is not a folder, so its weights cannot be identified: set "
            '"revision" to a string that changes whenever they do, such as their commit'
        )
    files = sorted(folder.iterdir()) if folder.is_dir() else []
    contents = {path.name: _sample(path) for path in files if path.is_file()}
    facts = json.dumps([model, revision, contents, layout], sort_keys=True)
    return hashlib.sha256(facts.encode()).hexdigest()[:24]


def _sample(path: Path) -> str:
    size = path.stat().st_size
    digest = hashlib.sha256(b"%d" % size)
    with path.open("rb") as file:
        for offset in range(0, size, max(_SAMPLE_BYTES, size // _SAMPLES)):
            file.seek(offset)
            digest.update(file.read(_SAMPLE_BYTES))
    return digest.hexdigest()
