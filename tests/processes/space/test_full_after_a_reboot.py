"""A cluster that is full of small sessions, one of whose nodes is rebooted."""

import collections
import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import shardkeep
from rig import Site


def failures_of(call, names):
    """Stops at the first few, since each takes a whole timeout."""
    failures = collections.Counter()

    def attempt(name):
        try:
            if not failures:
                call(name)
        except (shardkeep.Unavailable, shardkeep.InDoubt) as error:
            failures[type(error).__name__] += 1

    list(ThreadPoolExecutor(16).map(attempt, names))
    return dict(failures)


@pytest.mark.parametrize("reboots", [True, False], ids=["one_reboot", "control"])
@pytest.mark.takes(70)
def test_a_full_cluster_serves_resumes_and_deletions_after_a_reboot(reboots):
    with Site(memory="2MiB") as site:
        client, names, sizes = site.connect(30), [], random.Random(1)
        with contextlib.suppress(shardkeep.Full):
            while True:
                with client.create(f"s{len(names)}" + "x" * sizes.randrange(240)) as session:
                    names.append(session.name)
                    session.append(bytes(sizes.randrange(8000)), critical=True)
        if reboots:
            site.cut_power(0)
            site.launch(0)
            time.sleep(8)
        failures = failures_of(lambda name: client.resume(name).close(), names)
        failures = failures or failures_of(client.delete, names)
        assert not failures
