"""Blocking calls for engines that give only keys and buffers, and say nothing of requests."""

from __future__ import annotations

import hashlib
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial, reduce
from itertools import filterfalse, groupby, pairwise
from operator import attrgetter, ior

from .. import _arguments as check
from .._arguments import Seconds
from .._blocking import Client
from .._errors import Fenced, Invalid, Lost, NotFound
from ._finder import Finder
from ._link import Link
from ._pack import NEVER, Layout, Pack
from ._saving import Saving
from ._search import Search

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
        # for an engine that reuses chunks from the middle of prompts
        # (journal/decisions/engines/flat-keys.md).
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

    @property
    def timeout(self) -> float:
        """The seconds that a call may take, unless it is given its own."""
        return self._link.timeout_s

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
        self._is_sparse = False  # An adapter saves only some chunks, and looks for those itself.
        self._link, self._layout, self._index = finder.link, finder.layout, finder.index

    def find(self, keys: Sequence[str], before: Sequence[str] | None = None) -> list[bool]:
        """Says which keys are stored, and keeps them and those `before` from eviction."""
        found = [False] * len(keys)
        if self._link.admits("open", 1):
            homes = self._search(keys, before, time.monotonic(), self._link.deadline())
            found = list(map(homes.__contains__, keys))
        if before is None:
            noted = zip(keys, ["", *keys], found)
            self._index.predecessors.update({key: other for key, other, has in noted if not has})
            self._index.note_lookup(keys)
        return found

    def load(
        self,
        keys: Sequence[str],
        pieces: Sequence[memoryview],
        before: Sequence[str] | None = None,
        *,
        timeout: Seconds | None = None,
    ) -> list[bool]:
        """Reads chunks into their pieces, and says which came. The others' pieces are undefined."""
        blocks, deadline = self._layout.blocks(pieces, len(keys)), self._deadline(timeout)
        if any(map(attrgetter("readonly"), pieces)):
            raise Invalid("a piece is read-only: give views of a bytearray or a writable array")
        loaded = [False] * len(keys)
        if not self._link.admits("load", len(keys)):
            return loaded
        is_known = all(map(self._index.homes.__contains__, keys))  # The reads will check that.
        homes = self._search(keys, before, NEVER if is_known else time.monotonic(), deadline)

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
        self,
        keys: Sequence[str],
        pieces: Sequence[memoryview],
        before: Sequence[str] | None = None,
        *,
        timeout: Seconds | None = None,
    ) -> list[bool]:
        """Writes the chunks that the cluster lacks, and says which it then has."""
        blocks, deadline = self._layout.blocks(pieces, len(keys)), self._deadline(timeout)
        if keys and not (all(keys) and max(map(len, keys)) <= 64 and _is_plain("".join(keys))):
            raise Invalid("a key must have from 1 to 64 letters or digits, as a hash in hex does")
        if not keys or not self._link.admits("store", len(keys)):
            return [False] * len(keys)
        leads = self._divide(keys) if before is None else self._leads(keys, before)
        if before is None:
            self._refresh_beside([keys[at] for at, lead in leads.items() if not lead], deadline)
        savings, patience = [], _PATIENCE if self._to_post(keys, before) else 1
        for first, end in pairwise([*sorted(leads), len(keys)]):
            its = keys[first:end], blocks[self._layout.span(first, end - first)]
            savings.append(Saving(self._finder, leads[first], *its, patience, deadline))
        with self._link.counting_failure("store"):
            self._link.run_all([*(each.run for each in savings), *self._renewal(before, deadline)])
        homes = reduce(ior, (saving.homes for saving in savings))
        turns = reduce(ior, (saving.turns for saving in savings))
        to_post = self._to_post(keys, before)  # A predecessor may have turned out to be gone.
        if before is not None and not self._is_sparse:  # The hole may be filled beyond its end.
            to_post = [key for saving in savings for key in saving.behind_a_hole]
        others = {key: homes[key] for key in to_post if key in homes and key not in turns}
        for posts in (turns, others):  # There are few turns, so that those are awaited.
            if not self._post(posts, deadline):
                hidden = {pack.head for pack in posts.values()}
                homes = {key: pack for key, pack in homes.items() if pack.head not in hidden}
        return list(map(homes.__contains__, keys))

    def clear(self) -> None:
        """Deletes all of the space's chunks, whoever saved them. This call does raise."""
        client, timeout = self._link.client, self._link.timeout_s

        def delete(name: str) -> None:
            with suppress(NotFound):
                client.delete(name, timeout=timeout)

        names = client.sessions(self._finder.namespace, timeout=timeout)
        self._link.run_all([partial(delete, name) for name in names])
        self._index.clear()

    def _deadline(self, timeout: Seconds | None) -> float:
        if timeout is None:
            return self._link.deadline()
        return time.monotonic() + check.milliseconds(timeout, "timeout") / 1000

    def _post(self, homes: dict[str, Pack], deadline: float) -> bool:
        """Makes or renews these keys' signposts. Returns False if any is known to be missing."""
        post = self._finder.post
        posts = [partial(post, key, pack) for key, pack in homes.items() if key != pack.head]
        with self._link.counting_failure("signpost"):
            if len(posts) > _MOST_AWAITED_POSTS:
                return self._link.run_later("signpost", posts)
            self._link.run_all([partial(post, deadline) for post in posts])
            return True
        return False

    def _search(
        self, keys: Sequence[str], before: Sequence[str] | None, since: float, deadline: float
    ) -> dict[str, Pack]:
        homes: dict[str, Pack] = {}
        patience = 1 if before is not None else len(keys) if self._any_key else _PATIENCE

        def find(lead: Sequence[str], some: Sequence[str]) -> None:
            search = Search(self._finder, since, deadline)
            with self._link.counting_failure("open"):
                search.follow(some, patience, lead)
            homes.update(search.homes)
            self._renew_signposts(search, deadline)

        leads = {0: ()} if before is None else self._leads(keys, before)
        spans = pairwise([*leads, len(keys)])
        finds = [partial(find, leads[first], keys[first:end]) for first, end in spans]
        with self._link.counting_failure("open"):
            self._link.run_all([*finds, *self._renewal(before, deadline)])
        dropped = filterfalse(self._index.homes.__contains__, homes)
        self._index.overflow.update({key: homes[key].head for key in dropped})
        return homes

    def _leads(self, keys: Sequence[str], before: Sequence[str]) -> dict[int, Sequence[str]]:
        """Where the keys enter each stretch, and the keys of that stretch that come before them.

        A pack begins at each multiple of `pack_chunks`, so each stretch can be searched by itself.
        """
        step = self._layout.pack_chunks
        taken = len(before) % step
        return {0: before[len(before) - taken :]} | dict.fromkeys(
            range(step - taken, len(keys), step), ()
        )

    def _renewal(self, before: Sequence[str] | None, deadline: float) -> list[Callable[[], None]]:
        """The task that renews the whole stretches among these keys, if any of them is due."""
        keys, step, renewals = before or (), self._layout.pack_chunks, self._index.renewals
        ends = range(step, len(keys) + 1, step)
        due = [end for end in ends if self._finder.is_due(renewals.get(keys[end - 1]) or NEVER)]

        def renew() -> None:
            began, search = time.monotonic(), Search(self._finder, NEVER, deadline)
            with self._link.counting_failure("open"):
                search.follow([key for end in due for key in keys[end - step : end]], 1)
                renewals.update({keys[end - 1]: began for end in due})
            self._renew_signposts(search, deadline)

        return [renew] if due else []

    def _renew_signposts(self, search: Search, deadline: float) -> None:
        """A signpost is in use with its chunk, although this process no longer needs it."""
        finder, homes, now = self._finder, search.homes, time.monotonic()
        known = [key for pack in set(homes.values()) for key in [*pack.signposts] if key in homes]
        used = homes if self._any_key else {k: homes[k] for k in known if k in homes[k].signposts}
        for posts in (search.turns, used):
            due = {k: p for k, p in posts.items() if finder.is_due(p.signposts.get(k, NEVER))}
            for key, pack in due.items():  # So that the next search does not queue them again.
                pack.signposts[key] = now
            self._post(due, deadline)
        unknown = [(key, pack) for key, pack in search.starts.items() if key not in pack.signposts]
        self._link.run_later("signpost", [partial(finder.renew_signpost, *its) for its in unknown])

    def _refresh_beside(self, firsts: Sequence[str], deadline: float) -> None:
        """A sequence may have been looked up in two calls, and a rival have extended the first's pack
        since. Nobody who follows that pack would come to a new one at the second call's first key."""
        heads = {head for key in firsts for head in self._index.heads_beside(key)}
        use = partial(self._finder.use, since=time.monotonic(), deadline=deadline)
        with self._link.counting_failure("open"):
            self._link.run_all([partial(use, head) for head in heads])

    def _divide(self, keys: Sequence[str]) -> dict[int, Sequence[str]]:
        """Where each sequence starts, with the keys that lead to it."""
        return {
            at: self._index.way_to(previous)
            for at, previous in enumerate(map(self._index.predecessors.get, keys))
            if not at or previous not in (None, keys[at - 1])
        }

    def _to_post(self, keys: Sequence[str], before: Sequence[str] | None) -> list[str]:
        """The keys to which no way is known.

        Each may have another copy, behind which nobody would find the next. So that is posted too.
        """
        needs_post: dict[str, bool] = {}
        for key in keys if before is None else ():
            if (previous := self._index.predecessors.get(key)) is None or self._any_key:
                needs_post[key] = True
            elif previous in needs_post:
                needs_post[key] = needs_post[previous]
            else:
                needs_post[key] = bool(previous) and not self._index.way_to(previous)
        return list(filter(needs_post.get, needs_post))

    def _read(
        self, pack: Pack, keys: Sequence[str], blocks: Sequence[memoryview], deadline: float
    ) -> list[bool]:
        failures = pack.read(keys, blocks, deadline)
        if any(isinstance(error, Fenced | NotFound) for error in failures.values()):
            reader = self._finder.open(pack.head, deadline)
            if reader and all(key in reader.places for key in keys):
                pack, failures = reader, reader.read(keys, blocks, deadline)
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
