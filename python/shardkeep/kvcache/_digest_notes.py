"""Lets one rank of an engine hash the model's files for all the others on its machine."""

from __future__ import annotations

import fcntl
import hashlib
import json
import os
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from .._errors import needing_descriptors
from ._fingerprint import digests_of, files_of


@needing_descriptors()
def digests_since(path: str, began: float) -> dict[str, str]:
    """The `digests_of` the path at some time since `began`, taken by this process or another.

    An older note is never used, since some file systems keep no times of change.
    """
    if not files_of(path):
        return {}
    with suppress(OSError):  # Without notes, each rank hashes for itself.
        folder = _private_folder()
        with (folder / "lock").open("a") as lock:
            # Ranks have one parent. They wait for each other, but for no other engine.
            fcntl.lockf(lock, fcntl.LOCK_EX, 1, os.getppid())
            name = hashlib.sha256(os.fsencode(os.path.abspath(path))).hexdigest()
            return _by_way_of(folder / name, path, began)
    return digests_of(path)


def _by_way_of(note: Path, path: str, began: float) -> dict[str, str]:
    files = _stamp_of(path)
    with suppress(OSError, ValueError):
        taken_at, of_files, digests = json.loads(note.read_bytes())
        if began <= taken_at <= time.time() and of_files == files:
            return dict(digests)
    taken_at, digests = time.time(), digests_of(path)
    with suppress(OSError):
        with tempfile.NamedTemporaryFile("w", dir=note.parent, delete=False) as draft:
            json.dump([taken_at, files, digests], draft)
        os.replace(draft.name, note)
    return dict(digests)


def _stamp_of(path: str) -> str:
    """The folder of notes may be shared with other machines, or containers with other mounts."""
    statuses = ((os.path.relpath(file, path), file.stat()) for file in sorted(files_of(path)))
    files = [(name, it.st_dev, it.st_ino, it.st_size, it.st_ctime_ns) for name, it in statuses]
    return repr([Path("/proc/sys/kernel/random/boot_id").read_text(), files])


def _private_folder() -> Path:
    """Whoever can write a note decides whose KV cache an engine loads."""
    folder = Path(tempfile.gettempdir(), f"shardkeep-digests-{os.geteuid()}")
    folder.mkdir(mode=0o700, exist_ok=True)
    if (status := folder.lstat()).st_uid != os.geteuid() or status.st_mode & 0o077:
        raise PermissionError(folder)
    return folder
