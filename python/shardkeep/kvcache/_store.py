"""What an engine's scheduler calls. The calls only queue work for a thread of the store's own."""

from __future__ import annotations

import asyncio
import enum
import threading
import time
from collections import Counter
from collections.abc import Coroutine, Mapping, Sequence
from concurrent import futures
from typing import Any, NamedTuple, TypeVar

from .. import _arguments as check
from .. import aio
from .._arguments import Buffer, Seconds
from .._errors import Invalid
from ._branch import Chunk, Key, Rows
from ._loop import Loop
from ._outcomes import Outcomes
from ._request import Request
from ._stretch import Shared
from ._users import prefix_of

T = TypeVar("T")


class Lookup(enum.Enum):
    HIT = enum.auto()
    MISS = enum.auto()
    RETRY = enum.auto()  # The sessions are being opened, so ask again later.


class Finished(NamedTuple):
    """The end of a load or a store. Its rows are the engine's again."""

    job: int
    ok: bool
    keys: list[Key]  # Those that are now in their rows, or in the cluster.
    seconds: float


class KvStore:
    """Moves chunks between the rows of an engine's buffer and a cluster.

    Call it from one thread at a time. Only `drain` and `close` wait, and only the constructor
    raises: every failure becomes a miss or an unfinished transfer, and is counted.

    `model` is a `fingerprint`. `timeout` bounds how long a request waits for its prefix, and how
    long a store holds its rows. A session holds at most `stretch_tokens`, on which all stores of a
    model should agree. The store takes `client` over, and closes it.
    """

    def __init__(
        self,
        client: aio.Client,
        buffer: Buffer,
        row_bytes: int,
        *,
        model: str,
        prefix: str = "",
        timeout: Seconds = 10,
        evictable: bool = True,
        ttl: Seconds | None = None,
        stretch_tokens: int = 32_768,
    ):
        self._prefix, self._model = check.text(prefix, "prefix"), check.text(model, "model")
        namespace = f"{prefix}{model}/"
        self._timeout_s = check.milliseconds(timeout, "timeout") / 1000
        if not self._timeout_s or stretch_tokens <= 0:
            raise Invalid("timeout and stretch_tokens must be positive")
        options = check.ttl(ttl) / 1000 or None, check.flag(evictable, "evictable")
        rows, self._outcomes = Rows(buffer, row_bytes), Outcomes()
        self._shared = Shared(client, rows, self._outcomes, namespace, stretch_tokens, *options)
        self._requests: dict[str, Request] = {}
        self._jobs: dict[int, futures.Future[Finished]] = {}
        self._running: set[futures.Future[Any]] = set()
        # Set while the last search for a prompt timed out. Requests then do not wait for theirs, or
        # each of them would spend its whole timeout on a dead cluster.
        self._is_unreachable = False
        self._loop = Loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="kvstore", daemon=True)
        self._thread.start()

    def begin(
        self, request_id: str, prompt: Mapping[bytes, int], variant: str = "", user: str = ""
    ) -> None:
        """Starts to search for the prompt's chunks, which keeps them from eviction.

        `prompt` has the prefix of each chunk's key, and how many tokens that is a hash of.
        `variant` names the request's own weights, such as an adapter. Only equal ones share chunks.
        The same holds for `user`, by which `erase` finds the chunks.
        """
        shared = self._shared
        if user:
            shared = shared._replace(namespace=f"{prefix_of(user, self._prefix)}{self._model}/")
        if variant:
            shared = shared._replace(namespace=f"{shared.namespace}{variant}/")
        request = self._requests[request_id] = Request(shared, prompt, self._timeout_s)

        async def search() -> None:
            if prompt:
                self._is_unreachable = not await request.open()

        request.opening = self._start(search())
        request.jobs.append(self._start(request.apply_ttl(self._timeout_s)))

    def lookup(self, request_id: str, key: Key) -> Lookup:
        """Says whether `load` could fetch this chunk for the request.

        A request is offered each chunk once, and none once it has waited for `timeout`. So an
        engine that asks again after a failed load, or after dropping a chunk to make room, cannot
        go on for ever.
        """
        request = self._requests.get(request_id)
        if request is None or key in request.tried:
            return Lookup.MISS
        is_open = request.opening.done()
        if is_open and key not in request.found:
            return Lookup.MISS
        if is_open:
            request.allowance.note_offer()
        if request.allowance.left_s and (is_open or not self._is_unreachable):
            return Lookup.HIT if is_open else Lookup.RETRY
        if not request.has_given_up:
            request.has_given_up = True
            self._outcomes.add("lookup", "unavailable")
        return Lookup.MISS

    def load(self, job: int, request_id: str, chunks: Sequence[Chunk]) -> None:
        """Starts to read chunks that were hits into their rows. `finished` reports the job."""
        request = self._requests.get(request_id)
        if request is None:
            return self.skip(job, ok=not chunks)
        request.tried.update(chunk.key for chunk in chunks)
        self._submit(job, "load", request, chunks, request.load(chunks))

    def store(self, job: int, request_id: str, chunks: Sequence[Chunk]) -> None:
        """Starts to write the chunks that the cluster lacks. `finished` reports the job.

        Offer all of a request's chunks, also those that the engine had in its own caches.
        """
        request = self._requests.get(request_id)
        if request is None:
            return self.skip(job, ok=True)
        self._submit(job, "store", request, chunks, request.store(chunks, self._deadline()))
        request.jobs.append(self._start(request.renew(self._deadline())))

    def skip(self, job: int, *, ok: bool) -> None:
        """Reports a job that has nothing to move."""
        self._jobs[job] = futures.Future()
        self._jobs[job].set_result(Finished(job, ok, [], 0))

    def end(self, request_id: str) -> None:
        """Forgets the request. Its jobs go on."""
        if request := self._requests.pop(request_id, None):
            self._start(request.release())

    def finished(self) -> list[Finished]:
        """The jobs that have ended since the last call."""
        ended = [job for job, future in self._jobs.items() if future.done()]
        return [self._jobs.pop(job).result() for job in ended]

    def outcomes(self) -> Counter[tuple[str, str]]:
        """What has happened since the last call, by call and outcome, such as ("load", "lost")."""
        return self._outcomes.take()

    def drain(self) -> None:
        """Waits until every job has ended, which their deadlines ensure."""
        futures.wait(self._jobs.values())

    def close(self) -> None:
        """Lets the jobs end, and releases the sessions and the buffer."""
        if self._loop.is_closed():
            return
        futures.wait(self._running.copy())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
        self._shared.client.close()
        self._shared.rows.release()

    def _deadline(self) -> float:
        return time.monotonic() + self._timeout_s

    def _start(self, work: Coroutine[Any, Any, T]) -> futures.Future[T]:
        future = asyncio.run_coroutine_threadsafe(work, self._loop)
        self._running.add(future)
        future.add_done_callback(self._running.discard)
        return future

    def _submit(
        self,
        job: int,
        call: str,
        request: Request,
        chunks: Sequence[Chunk],
        work: Coroutine[Any, Any, list[Key]],
    ) -> None:
        async def run(began: float) -> Finished:
            keys = []
            with self._outcomes.counting_failure(call, len(chunks)):
                keys = await work
            return Finished(job, len(keys) == len(chunks), keys, time.monotonic() - began)

        self._jobs[job] = self._start(run(time.monotonic()))
        request.jobs.append(self._jobs[job])
