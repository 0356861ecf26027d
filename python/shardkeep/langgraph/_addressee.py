"""Which question a bare answer is for, if that question comes again under a new id.

An id is a hash of the tasks that lead to its question. Those get new ids when they start afresh:
after an update, and in a subgraph that is retried or has no checkpoints. Say that "agent:1|ask:2"
asked, and "agent:1|ask:7" asks now. All beneath "agent:1" has started afresh. It is the same
question if the same nodes and calls lead to it, and that part can have no other question there.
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
    number: int  # Of the questions before it on its strand.
    route: str  # The calls that lead to it, as _calls.py counts them.
    id: str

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

    @property
    def nodes(self) -> list[str]:
        """Without LangGraph's counts, to which a retry is one more call."""
        return [it for it in self.calls if not it.isdigit()]

    @property
    def is_plain(self) -> bool:
        """Whether LangGraph would give it the same id."""
        return self.id == _interrupt_id(self.path, self.number)

    @property
    def is_in_a_tool(self) -> bool:
        return "." in self.route

    def is_like(self, other: "Site") -> bool:
        return (self.nodes, self.route, self.number) == (other.nodes, other.route, other.number)

    def could_pass_for(self, other: "Site") -> bool:
        """Whether other calls of the same task have led to the same nodes."""
        is_beside = self.nodes == other.nodes and self.depth_shared_with(other) > 0
        return is_beside and self.route != other.route

    def is_within(self, namespace: str) -> bool:
        """The path of a subgraph that remembers has none of the tasks above it."""
        nodes = "|".join(self._replace(path=namespace).nodes)
        return not namespace or self.path.startswith((f"{namespace}|", f"{nodes}|"))

    def depth_shared_with(self, other: "Site") -> int:
        return len(list(takewhile(lambda it: it[0] == it[1], zip(self.parts, other.parts))))


def taken_at(receipt: Any) -> list[Site]:
    return [Site(*it) for it in receipt.get("taken_at", ())]


class Addressee(NamedTuple):
    """A question that has been shown, and waits."""

    id: str
    site: Site | None  # Releases up to 0.3.0 did not store it.
    value: Any
    sends: Sequence[str]  # The tasks on its path that a Send has started.
    answered: Sequence[Site]  # Where answers were taken before it, in this step of the top graph.
    answered_in_its_run: Sequence[Site]
    edited: set[str]  # The spaces that have been updated since.

    def has_moved_to(self, site: Site, asks: Callable[[Any], bool]) -> bool:
        """Whether another try of the same task asks it there, in the same words."""
        own = self.site
        if not own or own.id == site.id or self.edited or (own.is_plain and site.is_plain):
            return False
        return own.is_like(site) and own.depth_shared_with(site) > 0 and asks(self.value)

    def is_asked_at(self, site: Site, is_sent: bool, asks: Callable[[Any], bool]) -> bool:
        """Where the site leaves a doubt, the value decides."""
        if not (own := self.site):
            return asks(self.value)
        depth = own.depth_shared_with(site)
        if (own.nodes, own.number) != (site.nodes, site.number) or not (
            depth or TOP in self.edited
        ):
            return False
        if own.route != site.route:  # The node may have retried a call by itself.
            return not (own.is_in_a_tool or site.is_in_a_tool) and asks(self.value)
        # Tools that call subgraphs side by side may find each other's checkpoints.
        is_moved = own.calls != site.calls
        if is_moved and site.is_in_a_tool:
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
