"""The value by which callers name a snapshot."""

import operator
from typing import NamedTuple

from . import _arguments as check
from ._errors import Invalid


class Snapshot(NamedTuple):
    """The blocks that a forkable session had at one moment. `blocks` is their number.

    It is a plain value, which can be pickled and given to any client of the tenant. `session` and
    `id` identify it, so `Snapshot(session, id)` will do for any call.
    """

    session: str
    id: int
    label: str | None = None
    blocks: int = 0


def key_of(snapshot: Snapshot) -> tuple[bytes, int]:
    """Validates a caller's argument, and gives it the form that the binding takes."""
    if not isinstance(snapshot, Snapshot):
        raise TypeError(f"snapshot must be a shardkeep.Snapshot, not {type(snapshot).__name__}")
    if not 0 < (number := operator.index(snapshot.id)) < 2**63:
        raise Invalid(f"a snapshot's id is from 1 to 2**63 - 1, not {number}")
    return check.stored_name(snapshot.session, "a snapshot's session"), number
