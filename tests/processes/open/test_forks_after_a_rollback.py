"""After a rollback of etcd, the commands tell the truth about forkable sessions and their forks."""

import os
import time

import pytest
import shardkeep
from rig import Site
from rolling_back import roll_back, run, snapshot


@pytest.mark.parametrize("own_blocks", [3, 0], ids=["parent_went_on", "control"])
@pytest.mark.known_bug("W4024", "assert not .*lost_blocks")
@pytest.mark.takes(90)
def test_the_freed_blocks_of_a_deleted_parent_are_not_called_lost(own_blocks):
    with Site(14, memory="16MiB") as site:
        client = site.connect(30)
        parent = client.create("parent", forkable=True)
        parent.append(b"shared" * 999)
        client.fork(parent.snapshot(), "child")
        if own_blocks:
            parent.append_batch([b"the parent's own" * 999] * own_blocks)
        client.delete("parent")
        time.sleep(20)
        file = snapshot(site, "snapshot")
        client.create("later").append(b"x" * 9999)  # Any cluster in use has one.
        time.sleep(2)

        roll_back(site, file)
        print(run(site, "accept-restore", "--timeout=60")[1])
        time.sleep(30)
        assert client.open("child").read(0) == b"shared" * 999
        assert not site.report()["repair"]["lost_blocks"], site.status()


@pytest.mark.parametrize("forkable", [True, False], ids=["forkable", "control"])
@pytest.mark.known_bug("W4025", "assert .agent. not in said.*Not in the snapshot")
@pytest.mark.takes(60)
def test_a_recovered_session_is_not_said_to_be_missing_from_the_snapshot(forkable):
    with Site(14, memory="16MiB") as site:
        client = site.connect(30)
        client.create("agent", forkable=forkable).append(b"state" * 999)
        file = snapshot(site, "snapshot")
        with pytest.raises(shardkeep.Exists):  # A worker creates its session, or else resumes it.
            client.create("agent", forkable=forkable)
        client.resume("agent").append(b"more")
        time.sleep(3)

        roll_back(site, file)
        _, said = run(site, "accept-restore", "--timeout=60")
        time.sleep(15)
        assert len(client.open("agent")) == 2
        assert "agent" not in said, said


@pytest.mark.parametrize("blocks", [4200, 1], ids=["extent_is_dropped", "control"])
@pytest.mark.known_bug("W4026", "assert not errors or.*LostForNow")
@pytest.mark.takes(170)
def test_a_snapshot_that_returns_without_its_blocks_is_called_lost(blocks):
    with Site(14, memory="32MiB") as site:
        client = site.connect(30)
        agent = client.create("agent", forkable=True)
        agent.append(first := os.urandom(3000))
        old = agent.snapshot("old")
        file = snapshot(site, "snapshot")
        for _ in range(5):
            agent.commit(truncate=0, appends=[os.urandom(10)] * blocks)
            agent.snapshot(keep_last=1)
            time.sleep(3)
        time.sleep(35)

        roll_back(site, file)
        print(run(site, "accept-restore", "--timeout=60")[1])
        print(run(site, "accept-restore", "--without-newer-nodes", "--free-later-sessions")[1])
        client.fork(old, "child")
        time.sleep(25)
        errors = []
        for handle in lambda: client.open(old), lambda: client.resume("child"):
            try:
                assert handle().read(0) == first
            except shardkeep.Error as error:
                errors.append(error)
        headline = site.report()["headline"]
        is_final = not any(isinstance(error, shardkeep.LostForNow) for error in errors)
        assert not errors or (is_final and not headline.startswith("Everything")), (
            errors,
            headline,
        )
