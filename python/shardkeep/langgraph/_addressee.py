"""Which question a bare answer is for, if that question comes again under a new id.

An id is a hash of the tasks that lead to its question. Those get new ids when they start afresh:
after an update, and in a subgraph that is retried or has no checkpoints. Say that "agent:1|ask:2"
asked, and "agent:1|ask:7" asks now. All beneath "agent:1" has started afresh. It is the same
question if the same nodes lead to it, and that part can have no other question there.
"""

from collections.abc import Callable, Sequence
from itertools import takewhile
from typing import Any, NamedTuple

from langgraph.types import _interrupt_id

from ._log import digest
from ._thread import TOP


class Site(NamedTuple):
    """Where a question is asked."""

    path: str  # Its task's namespace: each part is "node:task", or counts the calls of subgraphs.
    number: int  # Of the answers that its task has had.

    @property
    def id(self) -> str:
        return _interrupt_id(self.path, self.number)

    @property
    def parts(self) -> list[str]:
        return self.path.split("|")

    @property
    def task(self) -> str:
        return self.path.rpartition(":")[2]

    @property
    def tasks(self) -> list[str]:
        return [it.partition(":")[2] for it in self.parts]

    @property
    def calls(self) -> list[str]:
        return [it.partition(":")[0] for it in self.parts]

    def is_like(self, other: "Site") -> bool:
        """The counts are left out, because a retry is one more call."""
        ours, theirs = ([it for it in site.calls if not it.isdigit()] for site in (self, other))
        return (ours, self.number) == (theirs, other.number)

    def is_within(self, namespace: str) -> bool:
        """The path of a subgraph that remembers has none of the tasks above it."""
        nodes = "|".join(it for it in Site(namespace, 0).calls if not it.isdigit())
        return not namespace or self.path.startswith((f"{namespace}|", f"{nodes}|"))

    def depth_shared_with(self, other: "Site") -> int:
        return len(list(takewhile(lambda it: it[0] == it[1], zip(self.parts, other.parts))))


def taken_at(receipt: Any) -> list[Site]:
    return [Site(*it) for it in receipt.get("taken_at", ())]


class Addressee(NamedTuple):
    """A question that has been shown, and waits."""

    site: Site | None  # Releases up to 0.3.0 did not store it.
    value: Any
    sends: Sequence[str]  # The tasks on its path that a Send has started.
    retried: Sequence[str]  # And those that were past their first try.
    has_twins: bool  # Another call of a subgraph has asked at the same nodes in its run.
    answered: Sequence[Site]  # Where answers were taken before it, in this step of the top graph.
    answered_in_its_run: Sequence[Site]
    edited: set[str]  # The spaces that have been updated since.

    def is_asked_at(
        self, site: Site, is_sent: bool, retried: set[str], asks: Callable[[Any], bool]
    ) -> bool:
        """Where the site leaves a doubt, the value decides."""
        if not (own := self.site):
            return asks(self.value)
        depth = own.depth_shared_with(site)
        if not own.is_like(site) or not (depth or TOP in self.edited):
            return False
        # Only a retry moves a question to another call. Calls may also run side by side.
        is_moved = own.calls != site.calls
        if is_moved and self.has_twins:
            return False
        if is_moved and retried.union(self.retried).isdisjoint(own.tasks + site.tasks):
            return asks(self.value)
        # A loop or a second call asks at the same site. Without checkpoints it begins with each run.
        has_checkpoints = self.edited or is_moved
        earlier = self.answered if has_checkpoints else self.answered_in_its_run
        # A graph that is updated keeps its earlier steps, and starts only the task again.
        afresh = depth + (digest("|".join(own.parts[:depth])) in self.edited)
        recurs = any(own.is_like(it) and own.depth_shared_with(it) >= afresh for it in earlier)
        # An update may have put another Send in its place.
        was_sent = any(it in self.sends for it in own.tasks[depth:])
        is_in_doubt = recurs or (self.edited and (is_sent or was_sent))
        return not is_in_doubt or asks(self.value)
