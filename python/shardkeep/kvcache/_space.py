"""Blocking calls for engines that give only keys and buffers, and say nothing of requests."""

from __future__ import annotations

import hashlib
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from functools import partial, reduce
from itertools import groupby, pairwise
from operator import attrgetter, ior

from .. import _arguments as check
from .._arguments import Seconds
from .._blocking import Client
from .._errors import Fenced, Invalid, Lost, NotFound
from ._finder import Finder
from ._link import Link
from ._pack import Layout, Pack
from ._saving import Saving

# `find` gives up after so many missing keys in a row. Each costs a read of etcd.
_PATIENCE = 16
# A signpost takes as long as some MiB of chunks, so a save with more does not wait for them.
_MOST_AWAITED_POSTS = 16
_LONGEST_PREFIX = 100  # A signpost's name also has a model and two keys, in at most 255 bytes.


class ChunkStore:
    """Keeps chunks under their keys, in a `Space` for each model. Any thread may call it.

    `timeout` bounds each call. The store takes `client` over, and closes it.
    """

    def __init__(
        self,
        client: Client,
        *,
        prefix: str = "",
        timeout: Seconds = 10,
        evictable: bool = True,
        ttl: Seconds | None = None,
        # Lets `find` ask for any keys, not only for a sequence from its start. It is off because
        # each chunk then costs a session in etcd, as much work as storing some MiB. Turn it on
        # for an engine that reuses chunks from the middle of prompts (journal/flat-keys.md).
        any_key: bool = False,
    ):
        self._prefix, self._any_key = check.text(prefix, "prefix"), check.flag(any_key, "any_key")
        if len(prefix.encode()) > _LONGEST_PREFIX or not prefix.isprintable():
            raise Invalid(f"prefix must be printable, and have at most {_LONGEST_PREFIX} bytes")
        if not (timeout_s := check.milliseconds(timeout, "timeout") / 1000):
            raise Invalid("timeout must be positive")
        options = check.ttl(ttl) / 1000 or None, check.flag(evictable, "evictable")
        self._link = Link(client, timeout_s, *options)
        self._spaces: dict[str, Space] = {}

    def space(self, model: str, piece_bytes: Sequence[int], pack_chunks: int = 256) -> Space:
        """The chunks of a model, which is a `fingerprint`. Each lies in pieces of these sizes.

        A session holds at most `pack_chunks`. Only spaces with equal arguments share anything.
        """
        layout = Layout(piece_bytes, pack_chunks)
        facts = repr((model, layout.piece_bytes, layout.pack_chunks)).encode()
        name = f"{self._prefix}{hashlib.sha256(facts).hexdigest()[:24]}/"
        return self._spaces.setdefault(name, Space(Finder(self._link, name, layout), self._any_key))

    def outcomes(self) -> Counter[tuple[str, str]]:
        """What has happened since the last call, by call and outcome, such as ("load", "lost")."""
        return self._link.outcomes.take()

    def close(self) -> None:
        """Waits up to `timeout` for the last signposts. Calls that are in progress fail."""
        self._link.close()


class Space:
    """Chunks of one layout. A key is at most 64 letters or digits, and stands for its contents.

    Calls raise only for a wrong argument: a failure is a miss, and is counted. `pieces` has all
    those of the first key, then those of the second, and so on. `before`, if the engine knows it,
    has the keys from the start of the sequence up to these. Give it either always or never.
    """

    def __init__(self, finder: Finder, any_key: bool):
        self._finder, self._any_key = finder, any_key
        self._link, self._layout, self._index = finder.link, finder.layout, finder.index

    def find(self, keys: Sequence[str], before: Sequence[str] | None = None) -> list[bool]:
        """Says which keys are stored, and keeps them and those `before` from eviction."""
        found = [False] * len(keys)
        if self._link.admits("open", 1):
            self._search(keys, before, self._link.deadline())
            found = list(map(self._index.homes.__contains__, keys))
        if before is None:
            noted = zip(keys, ["", *keys], found)
            self._index.note_predecessors({key: other for key, other, has in noted if not has})
        return found

    def load(
        self, keys: Sequence[str], pieces: Sequence[memoryview], before: Sequence[str] | None = None
    ) -> list[bool]:
        """Reads chunks into their pieces, and says which came. The others' pieces are undefined."""
        blocks, deadline = self._layout.blocks(pieces, len(keys)), self._link.deadline()
        if any(map(attrgetter("readonly"), pieces)):
            raise Invalid("a piece is read-only: give views of a bytearray or a writable array")
        loaded, homes = [False] * len(keys), self._index.homes
        if not self._link.admits("load", len(keys)):
            return loaded
        if not all(map(homes.__contains__, keys)):
            self._search(keys, before, deadline)

        def read(pack: Pack, first: int, count: int) -> None:
            with self._link.counting_failure("load", count):
                its = keys[first : first + count], blocks[self._layout.span(first, count)]
                loaded[first : first + count] = self._read(pack, *its, deadline)

        reads, first = [], 0
        for pack, same in groupby(map(homes.get, keys)):
            count = len(list(same))
            if pack:
                reads.append(partial(read, pack, first, count))
            first += count
        with self._link.counting_failure("load"):
            self._link.run_all(reads)
        self._link.outcomes.add("load", "ok", sum(loaded))
        return loaded

    def save(
        self, keys: Sequence[str], pieces: Sequence[memoryview], before: Sequence[str] | None = None
    ) -> list[bool]:
        """Writes the chunks that the cluster lacks, and says which it then has."""
        blocks, deadline = self._layout.blocks(pieces, len(keys)), self._link.deadline()
        if keys and not (all(keys) and max(map(len, keys)) <= 64 and _is_plain("".join(keys))):
            raise Invalid("a key must have from 1 to 64 letters or digits, as a hash in hex does")
        if not keys or not self._link.admits("store", len(keys)):
            return [False] * len(keys)
        starts, to_post = self._divide(keys, before)
        savings = []
        for first, end in pairwise([*sorted(starts), len(keys)]):
            its = keys[first:end], blocks[self._layout.span(first, end - first)]
            savings.append(Saving(self._finder, starts[first], *its, deadline))
        with self._link.counting_failure("store"):
            self._link.run_all([saving.run for saving in savings])
        heads = reduce(ior, (saving.heads for saving in savings))
        with self._link.counting_failure("signpost"):
            self._post({key: heads[key] for key in to_post if heads.get(key, key) != key}, deadline)
        return list(map(heads.__contains__, keys))

    def clear(self) -> None:
        """Deletes all of the space's chunks, whoever saved them. This call does raise."""
        client, timeout = self._link.client, self._link.timeout_s

        def delete(name: str) -> None:
            with suppress(NotFound):
                client.delete(name, timeout=timeout)

        names = client.sessions(self._finder.namespace, timeout=timeout)
        self._link.run_all([partial(delete, name) for name in names])
        self._index.clear()

    def _post(self, heads: dict[str, str], deadline: float) -> None:
        posts = [partial(self._finder.post, key, head) for key, head in heads.items()]
        if len(posts) <= _MOST_AWAITED_POSTS:
            self._link.run_all([partial(post, deadline) for post in posts])
        else:
            self._link.run_later("signpost", posts)

    def _search(self, keys: Sequence[str], before: Sequence[str] | None, deadline: float) -> None:
        def search(some: Sequence[str], patience: int) -> None:
            with self._link.counting_failure("open"):
                self._finder.search(some, patience, deadline)

        if before is None:
            return search(keys, len(keys) if self._any_key else _PATIENCE)
        # A pack begins at each multiple of `pack_chunks`, so these stretches are searched at once.
        chain, step = [*before, *keys], self._layout.pack_chunks
        stretches = [chain[at : at + step] for at in range(0, len(chain), step)]
        with self._link.counting_failure("open"):
            self._link.run_all([partial(search, stretch, 0) for stretch in stretches])

    def _divide(
        self, keys: Sequence[str], before: Sequence[str] | None
    ) -> tuple[dict[int, str | None], list[str]]:
        """Where each sequence starts, with the key that it follows, and the keys to post."""
        step = self._layout.pack_chunks
        if before is not None:
            heads = dict.fromkeys(range(-len(before) % step, len(keys), step))
            return {0: before[-1] if before else None, **heads}, []
        known = list(map(self._index.predecessor, keys))
        starts = {at: k for at, k in enumerate(known) if not at or k not in (None, keys[at - 1])}
        # A long sequence is cut where its packs will be full, so that all are written at once.
        for first, end in pairwise([*starts, len(keys)]):
            pack = self._index.homes.get(starts[first] or "")
            taken = pack.length % step if pack and pack.ends_with(starts[first]) else 0
            starts |= dict.fromkeys(range(first + step - taken, end, step))
        return starts, [key for key, k in zip(keys, known) if k is None or self._any_key]

    def _read(
        self, pack: Pack, keys: Sequence[str], blocks: Sequence[memoryview], deadline: float
    ) -> list[bool]:
        failures = pack.read(keys, blocks, deadline)
        if pack.is_owned and any(isinstance(error, Fenced) for error in failures.values()):
            reader = self._finder.open(pack.head, deadline)
            if reader and all(key in reader.places for key in keys):
                return self._read(reader, keys, blocks, deadline)
        if not failures:
            return [True] * len(keys)
        pack.has_failed = True
        for error in failures.values():
            if error:
                self._link.add_failure("load", error)
            else:
                self._link.outcomes.add("load", "replaced")
        # The engine recomputes from a lost chunk on, and can then save all those again.
        if lost := [key for key, error in failures.items() if isinstance(error, Lost)]:
            with self._link.counting_failure("free"):
                self._finder.cut_off(pack.head, lost, deadline)
        return [key not in failures for key in keys]


def _is_plain(text: str) -> bool:
    return text.isascii() and text.encode().isalnum()
