"""Identifies a model, so that its KV cache is never loaded into another."""

from __future__ import annotations

import fnmatch
import hashlib
import json
import os
import re
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .._errors import Invalid, needing_descriptors

# Every byte counts, since training may change only a few rows. Parts are hashed side by side.
_PART_BYTES = 8 << 20
_THREADS = 16
_WEIGHTS = {".safetensors", ".bin", ".pt", ".pth"}
# A checkpoint has these beside its weights, with the same endings.
_OF_A_TRAINER = ("training_args", "optimizer", "scheduler", "scaler", "rng_state")
# What tools note in each copy of a model, and the histories and snapshots that they keep there.
_OF_TOOLS = """
    __pycache__ .cache .huggingface .locks .eval_results .git* .hg .svn .dvc .ipynb_checkpoints
    .idea .vscode .*_cache .venv .DS_Store ._* .nfs* .Trash* .snap* .zfs ..*
"""
_IS_OF_A_TOOL = re.compile("|".join(map(fnmatch.translate, _OF_TOOLS.split())))


@needing_descriptors()
def fingerprint(model: str, revision: str | None, layout: Mapping[str, object]) -> str:
    """A digest of everything that the bytes of a KV cache depend on, other than the tokens.

    If `model` is a folder, its files count too. Unless the weights are among them, a `revision`
    must stand for those: an engine that streams them from an object store keeps only the small
    files in its folder. `layout` has the engine's own facts, such as its version and data types.
    """
    return fingerprint_of(
        model, revision, digests_of(model) if os.path.isdir(model) else {}, layout
    )


def fingerprint_of(
    model: str, revision: str | None, contents: Mapping[str, str], layout: Mapping[str, object]
) -> str:
    """`contents` has the digests of the model's files, if it is a folder."""
    if not revision and not _has_weights(name for name in contents if os.sep not in name):
        raise Invalid(
            f"the model {model!r} is not a folder with weights, so they cannot be identified: set "
            '"revision" to a string that changes whenever they do, such as their commit'
        )
    facts = json.dumps([model, revision, contents, layout], sort_keys=True)
    return hashlib.sha256(facts.encode()).hexdigest()[:24]


def files_of(path: str) -> list[Path]:
    return [entry for entry in entries_of(path) if os.path.isfile(entry)]


def entries_of(path: str) -> list[Path]:
    """The file or folder of that name, and the folder's files. A model has its subfolders too.

    An engine reads only the top of a LoRA adapter, and any other folder may be as large as /.
    """
    top = Path(path)
    if not os.path.isdir(path):
        return [top]
    files = [entry for entry in top.iterdir() if os.path.isfile(entry)]
    names = {file.name for file in files}
    is_model = "config.json" in names or (
        _has_weights(names) and "adapter_config.json" not in names
    )
    return [top, *files, *(_below(top, ()) if is_model else ())]


def _below(folder: Path, above: tuple[Path, ...]) -> Iterator[Path]:
    """It leaves out what the engine may not read either, and what tools note in each copy."""
    way = (*above, folder.resolve())
    for entry in folder.iterdir():
        if _IS_OF_A_TOOL.match(entry.name):
            continue
        if os.path.isdir(entry) and os.access(entry, os.R_OK):
            if not any(step.is_relative_to(entry.resolve()) for step in way):  # A link back up.
                yield entry
                yield from _below(entry, way)
        elif above and os.path.isfile(entry) and os.access(entry, os.R_OK):
            yield entry


def _has_weights(names: Iterable[str]) -> bool:
    return any(Path(it).suffix in _WEIGHTS and not it.startswith(_OF_A_TRAINER) for it in names)


@needing_descriptors()
def digests_of(path: str) -> dict[str, str]:
    folder = Path(path) if os.path.isdir(path) else Path(path).parent
    with ThreadPoolExecutor(_THREADS, "shardkeep-hash") as pool:
        return {str(file.relative_to(folder)): _digest(file, pool) for file in files_of(path)}


def _digest(path: Path, pool: ThreadPoolExecutor) -> str:
    with path.open("rb") as file:

        def of_part(offset: int) -> bytes:
            return hashlib.sha256(os.pread(file.fileno(), _PART_BYTES, offset)).digest()

        parts = pool.map(of_part, range(0, path.stat().st_size, _PART_BYTES))
        return hashlib.sha256(b"".join(parts)).hexdigest()
