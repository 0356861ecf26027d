"""Gives each worker of xdist a fair share of the cores. A folder's conftest.py borrows the hook.

With sched_autogroup, Linux shares the cores out by session, and only then by priority. Each node of
a local cluster has a session of its own, so it would weigh as much as all tests together. Ctrl-C
does not reach another session, but pytest then ends its workers itself.
"""

import os

import pytest


def pytest_configure(config: pytest.Config) -> None:
    if hasattr(config, "workerinput") and os.getpgrp() != os.getpid():
        os.setsid()
