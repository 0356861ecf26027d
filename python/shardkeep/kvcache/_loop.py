"""An event loop that leaves nothing behind if the process has no descriptors for it."""

import asyncio
import selectors
from contextlib import ExitStack

from .._errors import needing_descriptors


class Loop(asyncio.SelectorEventLoop):
    _is_built = False

    def __init__(self) -> None:
        with needing_descriptors(), ExitStack() as on_failure:
            super().__init__(on_failure.enter_context(selectors.DefaultSelector()))
            on_failure.pop_all()
        self._is_built = True

    def __del__(self) -> None:
        # asyncio would close a half-built loop too, and raise wherever the collector then runs.
        if self._is_built:
            super().__del__()
