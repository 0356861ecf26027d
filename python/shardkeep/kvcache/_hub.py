"""Which commit of Hugging Face's hub an engine has loaded, by the hub's cache on this machine.

That cache has a folder for each repository. Each download first writes the commit of its branch
into `refs/BRANCH` there, and then fills `snapshots/COMMIT`. Nothing here calls the hub.
"""

from __future__ import annotations

import os
import re
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

_REPOSITORY = re.compile(r"[\w.-]+(/[\w.-]+)?")  # A file or a quantization may follow.
_COMMIT = re.compile(r"[0-9a-f]{40}")

_snapshots_before: set[Path] = set()


class Downloads(NamedTuple):
    """What an engine's settings say of the names that it may have downloaded."""

    #: Pairs of a name and its branch, tag or commit. Any other name is on the main branch.
    revisions: Sequence[tuple[str, str | None]] = ()
    #: A cache that the engine uses beside the usual one.
    folder: str | None = None

    def commits_of(self, name: str, began: float) -> list[str] | None:
        """Those that the settings do not spell out. None if the engine may have loaded others."""
        if os.path.exists(name):
            return []
        commits: list[str | None] = []
        for revision in [of_it for it, of_it in self.revisions if it == name] or [None]:
            if revision and _COMMIT.fullmatch(revision):
                continue
            if resolved := getattr(revision, "resolved", None):  # The hub's `ResolvedRevision`.
                commits.append(resolved)
            else:
                repositories = _repositories(name, self.folder)
                commits += [_commit_in(it, revision or "main", began) for it in repositories]
        known = [commit for commit in commits if commit]
        return None if None in commits else list(dict.fromkeys(known))


def note_snapshots() -> None:
    """Call it before the engine loads anything, to notice those that are deleted afterwards."""
    for cache in _caches():
        _snapshots_before.update(cache.glob("models--*/snapshots/*"))


def main_branch_of(name: str) -> list[Path]:
    """The file, if any, that a download of this name replaces if it gets another commit."""
    return [repository / "refs/main" for repository in _repositories(name)]


def _commit_in(repository: Path, branch: str, began: float) -> str | None:
    """It is empty if this cache does not have the branch, and None if in doubt."""
    ref, snapshots = repository / "refs" / branch, repository / "snapshots"
    earlier = {snapshot for snapshot in _snapshots_before if snapshot.parent == snapshots}
    if not os.path.exists(ref):
        return "" if all(map(os.path.exists, earlier)) else None
    try:
        commit = ref.read_text().strip()
        if ref.stat().st_ctime < began:
            return commit
        # The engine's own first download writes the ref too. Then it can have no other snapshot,
        # unless one was deleted after this one had begun to fill.
        snapshot = snapshots / commit
        filled = min((file.lstat().st_ctime_ns for file in snapshot.iterdir()), default=0)
        is_alone = earlier | set(snapshots.iterdir()) == {snapshot}
        return commit if is_alone and snapshots.stat().st_mtime_ns <= filled else None
    except OSError:
        return None


def _repositories(name: str, folder: str | None = None) -> list[Path]:
    if not (match := _REPOSITORY.match(name)):
        return []
    return [cache / f"models--{match[0].replace('/', '--')}" for cache in _caches(folder)]


def _caches(folder: str | None = None) -> list[Path]:
    """An engine that downloads from the hub has imported its library."""
    usual = getattr(sys.modules.get("huggingface_hub.constants"), "HF_HUB_CACHE", None)
    return [Path(os.path.expanduser(cache)) for cache in (folder, usual) if cache]
