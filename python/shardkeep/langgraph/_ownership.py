"""Which threads this worker has open, and when it takes one over.

A read does not change the owner. The first write resumes the session, and so fences its old owner.
Ownership only makes writes atomic. Whether a write may be made at all is decided in _lineage.py.
"""

import itertools
import random
import threading
import time
import weakref
from collections import OrderedDict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import TypeVar

from .. import (
    Client,
    Error,
    Exists,
    Fenced,
    InDoubt,
    Lost,
    LostForNow,
    NotFound,
    Session,
    Unavailable,
)
from .._arguments import Seconds
from ._records import Records
from ._thread import Pruned, Thread

T = TypeVar("T")
U = TypeVar("U")

# One try finds that the handle is out of date, the next usually succeeds, and the last allows for
# a rival.
_TRIES = 3
# Two workers that write at once fence each other until one of them pauses for long enough. So a
# write goes on trying for this long, after random pauses that grow with the time that it has taken.
_CONTEST_S = 10
_LONGEST_PAUSE_S = 1
_RANDOM = random.SystemRandom()  # Workers may have seeded the shared generator alike.


class Hold:
    """This worker's handle on one thread, if it has one. It serves one call at a time."""

    def __init__(self, client: Client, name: str, ttl: Seconds | None):
        self._client = client
        self._name = name
        self._ttl = ttl
        self._lock = threading.Lock()
        self._thread: Thread | None = None
        self._is_owner = False

    @property
    def is_owner(self) -> bool:
        return self._is_owner

    def read(self, look: Callable[[Thread | None], T]) -> T:
        """Looks at the thread as it is now, or at None if there is none.

        Another worker may take the thread over, prune it or delete it meanwhile. The look then
        begins again with a read-only handle, which cannot be fenced.
        """
        with self._lock:
            for _ in range(_TRIES):
                self._catch_up()
                try:
                    return look(self._thread)
                except Pruned:
                    raise
                except (Fenced, NotFound):
                    self._drop()
        raise Unavailable(f"'{self._name}' kept being pruned or deleted while it was read")

    def read_unlocked(self, find: Callable[[Thread], U | None], load: Callable[[U], T]) -> T | None:
        """As `read`, but lets other calls go on during `load`, which may wait for a lost block."""
        for _ in range(_TRIES):
            thread, found = self.read(lambda thread: (thread, thread and find(thread)))
            try:
                return load(found) if found else None
            except (Fenced, NotFound):
                with self._lock:
                    if self._thread is thread:
                        self._drop()
        raise Unavailable(f"'{self._name}' kept being pruned or deleted while it was read")

    def touch(self) -> None:
        """Counts as a use of the thread. An owner needs no etcd for that."""
        with self._lock:
            if self._thread and self._is_owner:
                with suppress(Fenced, InDoubt), self._dropping_on_error():
                    return self._thread.records.session.truncate(self._thread.records.blocks())
            with suppress(NotFound):
                self._client.open(self._name, touch=True).close()

    def write(
        self, change: Callable[[Thread], None], is_allowed: Callable[[Thread | None], bool]
    ) -> None:
        """Makes a change that is harmless to repeat, or raises Fenced if it is not allowed.

        The test and the change are atomic, because both are made as the owner: if another worker
        gets in between, the change is fenced, and the test is made again.
        """
        doubt = None
        with self._lock:
            began = time.monotonic()
            for tries in itertools.count(1):
                try:
                    if self._write_once(change, is_allowed):
                        return
                    break
                except Error as error:
                    if isinstance(error, InDoubt):
                        doubt = error
                    spent = time.monotonic() - began
                    # A rival may also erase a record that the test or the change is reading.
                    is_contest = isinstance(error, Fenced | InDoubt | NotFound)
                    if not is_contest or (tries >= _TRIES and spent > _CONTEST_S):
                        # An earlier try may have taken effect, whatever became of this one.
                        if doubt and doubt is not error:
                            raise doubt from error
                        raise
                    if tries > 1:
                        time.sleep(_RANDOM.uniform(0, min(spent, _LONGEST_PAUSE_S)))
        raise Fenced(
            f"'{self._name}' has moved on, or was pruned or deleted, since this run read it: "
            "invoke the graph again to go on from its latest checkpoint"
        )

    def edit(self, change: Callable[[Thread], None], *, create: bool = False) -> None:
        """Makes a change that is no part of a run, whoever owned the thread."""
        with self._lock:
            self._catch_up()
            if self._thread or create:
                with self._dropping_on_error():
                    change(self._as_owner())

    def delete(self) -> None:
        with self._lock, suppress(NotFound):
            self._drop()
            self._client.delete(self._name)

    def _write_once(
        self, change: Callable[[Thread], None], is_allowed: Callable[[Thread | None], bool]
    ) -> bool:
        with self._dropping_on_error():
            # Only an up-to-date view may refuse. It is asked before the resume as well, so that a
            # stale run does not disturb the worker that has replaced it.
            if not (self._is_owner and is_allowed(self._thread)):
                self._catch_up()
                if not is_allowed(self._thread):
                    return False
            thread = self._as_owner()
            if allowed := is_allowed(thread):
                change(thread)
            return allowed

    @contextmanager
    def _dropping_on_error(self) -> Iterator[None]:
        """The handle may have ended for good, and only a new one can tell how far a change got."""
        try:
            yield
        except BaseException:
            self._drop()
            raise

    def _as_owner(self) -> Thread:
        if not (self._thread and self._is_owner):
            self._thread, self._is_owner = Thread(Records(self._resume_or_create())), True
            self._thread.records.drop_unfinished()
        return self._thread

    def _resume_or_create(self) -> Session:
        """A create that is in doubt made at most an empty session, which the next resume finds."""
        for _ in range(_TRIES):
            with suppress(NotFound):
                return self._client.resume(self._name)
            with suppress(Exists, InDoubt):
                return self._client.create(self._name, ttl=self._ttl)
        raise Unavailable(f"'{self._name}' could not be created: see `shardkeep status`")

    def _catch_up(self) -> None:
        if self._thread:
            # These concern the handle's session, and the name may belong to another by now.
            with suppress(Fenced, NotFound, Lost, LostForNow), self._dropping_on_error():
                return self._thread.refresh()
        self._thread = self._observe()

    def _observe(self) -> Thread | None:
        try:
            return Thread(Records(self._client.open(self._name)))
        except NotFound:
            return None

    def _drop(self) -> None:
        self._thread, self._is_owner = None, False


class Holds:
    """Keeps the most recently used threads open, and any that are in use."""

    def __init__(self, client: Client, ttl: Seconds | None, limit: int):
        self._client = client
        self._ttl = ttl
        self._limit = limit
        self._lock = threading.Lock()
        self._alive: weakref.WeakValueDictionary[str, Hold] = weakref.WeakValueDictionary()
        self._recent: OrderedDict[str, Hold] = OrderedDict()

    def __getitem__(self, name: str) -> Hold:
        with self._lock:
            hold = self._alive.get(name) or Hold(self._client, name, self._ttl)
            self._alive[name] = self._recent[name] = hold
            self._recent.move_to_end(name)
            if len(self._recent) > self._limit:
                self._recent.popitem(last=False)
            return hold

    def is_owned(self, name: str) -> bool:
        """If so, the next call on it will probably not need etcd."""
        with self._lock:
            hold = self._alive.get(name)
            return bool(hold and hold.is_owner)
