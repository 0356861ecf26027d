"""A cluster whose free memory is in holes that are too small for the usual fragments."""

import contextlib
import time

import pytest
import shardkeep
from rig import Site, until

MiB = 1 << 20


def fill_and_delete_half(site, size):
    """Sessions grow side by side until the cluster is full. Then every other one is deleted."""
    client = site.connect(30)
    sessions = [client.create(f"s{i}") for i in range(100)]
    with contextlib.suppress(shardkeep.Full):
        while True:
            for session in sessions:
                session.append(bytes(size))
    for session in sessions[::2]:
        client.delete(session.name)
    time.sleep(10)
    return client


def fill_with_usual_blocks(client):
    written = 0
    for i in range(40):
        with contextlib.suppress(shardkeep.Full), client.create(f"large{i}") as session:
            for _ in range(4):
                session.append(bytes(2 * MiB))
                written += 2 * MiB
    return written


@pytest.mark.parametrize(
    "size", [128 << 10, 2 * MiB], ids=["after_small_blocks", "control_after_large_blocks"]
)
@pytest.mark.takes(60)
def test_a_half_empty_cluster_takes_what_status_says_fits(size):
    with Site(17) as site:
        client = fill_and_delete_half(site, size)
        room = site.report()["room"]["bulk_bytes"]
        written = fill_with_usual_blocks(client)
        assert written > 0.7 * room


@pytest.mark.parametrize(
    "size", [128 << 10, 2 * MiB], ids=["after_small_blocks", "control_after_large_blocks"]
)
@pytest.mark.takes(60)
def test_repair_still_has_its_reserve(size):
    """At most 40 MiB of large blocks are added, so the cluster stays far from full."""
    with Site(17) as site:
        client = fill_and_delete_half(site, size)
        for i in range(20):
            with contextlib.suppress(shardkeep.Full), client.create(f"large{i}") as session:
                session.append(bytes(2 * MiB))
        site.cut_power(0, 1)
        time.sleep(8)
        with contextlib.suppress(TimeoutError):
            until(lambda: site.report()["racks_that_may_fail"] == 2 or time.sleep(1), 100)
        status = site.status()
        assert site.report()["racks_that_may_fail"] == 2, status
