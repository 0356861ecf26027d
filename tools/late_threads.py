"""A plugin for pytest that starts some jobs of every thread pool up to 40 ms late.

LangGraph runs its nodes, tools and saves in such pools, so a test that assumes their order fails:

  PYTHONPATH=tools build/venv/bin/pytest -p late_threads tests/processes/checkpointer
"""

import random
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

CHANCE = random.SystemRandom()  # The tests' own seeds stay as they are.
submit = ThreadPoolExecutor.submit


def submit_late(pool: Any, job: Any, /, *arguments: Any, **options: Any) -> Future[Any]:
    def late() -> Any:
        if CHANCE.random() < 0.4:
            time.sleep(0.04 * CHANCE.random() ** 2)
        return job(*arguments, **options)

    return submit(pool, late)


def pytest_configure() -> None:
    sys.setswitchinterval(1e-4)
    ThreadPoolExecutor.submit = submit_late  # type: ignore[method-assign]
