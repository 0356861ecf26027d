"""What calls raise, besides TypeError for an argument of the wrong type."""

import errno
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any


class Error(Exception):
    """The base of all of shardkeep's errors.

    If a batch raised it, `results` has the value or the error of each of the batch's blocks.
    """

    results: Sequence[Any] = ()


class _Loss(Error):
    def __init__(self, message: str, blocks: Sequence[int] = ()):
        super().__init__(message)
        self.blocks = list(blocks)


class Lost(_Loss):
    """Too many holders are proven to have lost the data. This is final, and nothing was served.

    `blocks` are the indexes concerned: none, if it is the end of the session that is unknown.
    """


class LostForNow(_Loss):
    """Too few holders answer this client, and nothing was served. The data comes back if they do.

    It has `blocks` as `Lost` does, but is no subclass of it: nothing should be erased on its word.
    """


class Fenced(Error):
    """Another handle owns the session now, or it was deleted. Final for this handle."""

    expired = False  # As in NotFound.


class Unavailable(Error):
    """The call timed out, or its handle or client was closed. A write that raises this did not happen."""


class Overloaded(Unavailable):
    """This process refused the call, because it has more calls than it can serve."""


class NoDescriptor(Unavailable, OSError):
    """The call did not begin, because the system gave this process no file descriptor for it."""


class InDoubt(Error):
    """A write may or may not take effect. Resume the session to find out."""


class NotFound(Error):
    """There is no such session or block. `expired` says that the session is known to have expired."""

    expired = False


class Exists(Error):
    """The name of the session, or of the block, is taken."""


class Full(Error):
    """The cluster has no free memory. Nothing that was acknowledged has been touched."""


class Invalid(Error, ValueError):
    """The call itself is wrong, and the message says how."""


class Denied(Error):
    """The cluster does not allow this client to do that."""


class Conflict(Error):
    """A resume with `if_generation` has found another generation, and has fenced nobody.

    `owner` and `generation` are what it has found.
    """

    owner: str | None = None
    generation = 0


class UnprotectedWindow(RuntimeWarning):
    """A truncation has taken effect, and repair has yet to add the parity of the critical window.

    Until it has, the blocks that came back into the window survive only what bulk blocks do.
    """


@contextmanager
def needing_descriptors() -> Iterator[None]:
    """For code that opens files for itself. Its other failures stay as they are."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.EMFILE, errno.ENFILE):
            raise
        raise NoDescriptor(*error.args) from None


# The binding makes its errors from this, without calling their constructors.
BY_CODE: dict[str, type[Error]] = {
    "lost": Lost,
    "lost_for_now": LostForNow,
    "fenced": Fenced,
    "unavailable": Unavailable,
    "overloaded": Overloaded,
    "in_doubt": InDoubt,
    "not_found": NotFound,
    "exists": Exists,
    "full": Full,
    "invalid": Invalid,
    "denied": Denied,
    "conflict": Conflict,
}
