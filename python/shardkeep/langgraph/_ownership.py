"""Which threads this worker has open, and when it takes one over.

Reading takes nothing from anyone. The first write resumes the session, and so fences its old owner.
"""

import threading
import weakref
from collections import OrderedDict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from .. import Client, Exists, Fenced, Lost, NotFound, Session
from .._arguments import Seconds
from ._records import Records
from ._thread import Thread


class Hold:
    """This worker's handle on one thread, if it has one. It serves one call at a time."""

    def __init__(self, client: Client, name: str, ttl: Seconds | None):
        self._client = client
        self._name = name
        self._ttl = ttl
        self._lock = threading.Lock()
        self._thread: Thread | None = None
        self._is_owner = False

    @contextmanager
    def reading(self) -> Iterator[Thread | None]:
        """The thread as it is now, or None if there is none."""
        with self._lock:
            self._catch_up()
            yield self._thread

    def write(self, change: Callable[[Thread], None], builds_on: str | None) -> None:
        """Makes a change as the owner.

        A worker that was fenced takes the thread back only if it has read it since, or builds on
        its newest checkpoint. Otherwise it is finishing a run that another has moved past.
        """
        with self._lock:
            try:
                self._change(change)
            except Fenced:
                now = self._observe()
                if builds_on != (now.last_written if now else None):
                    raise
                self._drop()
                self._change(change)

    def edit(self, change: Callable[[Thread], None], *, create: bool = False) -> None:
        """Makes a change that is no part of a run, whoever owned the thread."""
        with self._lock:
            self._catch_up()
            if self._thread or create:
                self._change(change)

    def delete(self) -> None:
        with self._lock, suppress(NotFound):
            self._drop()
            try:
                self._client.delete(self._name)
            except Lost:
                self._client.delete(self._name, force=True)

    def _change(self, change: Callable[[Thread], None]) -> None:
        try:
            if not (self._thread and self._is_owner):
                self._thread, self._is_owner = Thread(Records(self._own())), True
                self._thread.records.drop_unfinished()
            change(self._thread)
        except Fenced:
            raise
        except BaseException:
            self._drop()  # Only a resume can tell how far the change got.
            raise

    def _own(self) -> Session:
        with suppress(NotFound):
            return self._client.resume(self._name)
        with suppress(Exists):
            return self._client.create(self._name, ttl=self._ttl)
        return self._client.resume(self._name)

    def _catch_up(self) -> None:
        if self._thread:
            with suppress(Fenced, NotFound):
                return self._thread.refresh()
            self._drop()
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
