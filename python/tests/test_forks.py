"""Snapshots, forks and rewinds, on real processes."""

import asyncio
import io
import os
import pickle
import random
import time

import pytest
import shardkeep
import shardkeep.aio
from shardkeep import Invalid, NotFound, Snapshot
from test_security import connect, run, secure  # noqa: F401 (the fixtures)

# ruff: noqa: F811


def state_of(session):
    """The bytes, name, class and version of each block."""
    blocks = [data for _, data in session.blocks()]
    return [(d, i.name, i.critical, i.version) for d, i in zip(blocks, session.list(), strict=True)]


@pytest.fixture
def agent(client, name):
    with client.create(name, forkable=True) as agent:
        agent.append(b"system", name="system", critical=True)
        agent.append(b"question")
        yield agent


def test_a_snapshot_is_a_plain_value_that_any_client_can_use(agent, new_client):
    before, turn = state_of(agent), agent.snapshot(label="turn 7")
    assert turn == (agent.name, turn.id, "turn 7", 2) and agent.options.forkable
    agent.commit(truncate=1, writes={0: b"changed"})
    other = new_client()
    assert other.snapshots(agent.name) == [pickle.loads(pickle.dumps(turn))]
    assert state_of(other.open(Snapshot(turn.session, turn.id))) == before
    child = other.fork(turn, f"{agent.name}-child", ttl=600, owner="host-7")
    assert len(child) == 2 and state_of(child) == before and child.find("system") == 0
    assert (child.options.ttl, child.options.forkable, child.owner) == (600, False, "host-7")


def test_snapshots_go_with_their_session_and_children_stay(client, agent):
    before, turn = state_of(agent), agent.snapshot()
    client.fork(turn, f"{agent.name}-child").close()
    client.delete(agent.name)
    pytest.raises(shardkeep.Fenced, agent.snapshot)
    pytest.raises(NotFound, client.snapshots, agent.name)
    client.create(agent.name, forkable=True).append(b"a namesake")
    for call in (client.open, client.drop, lambda gone: client.fork(gone, f"{agent.name}-late")):
        pytest.raises(NotFound, call, turn)
    assert client.sessions(agent.name) == [agent.name, f"{agent.name}-child"]
    assert state_of(client.resume(f"{agent.name}-child")) == before


def test_bad_input_is_refused_and_changes_nothing(client, agent):
    turn, plain = agent.snapshot(), client.create(f"{agent.name}-plain")
    frozen, reader = client.open(turn), client.open(agent.name)
    for reason, call in {
        "forkable": plain.snapshot,
        "not created as": lambda: plain.rewind(turn),
        "at least 1": lambda: agent.snapshot(keep_last=0),
        "255 bytes": lambda: agent.snapshot("x" * 256),
        "only the owner": lambda: reader.snapshot(keep_last=1),
        "read-only": lambda: reader.rewind(turn),
        "resume to write": lambda: frozen.append(b"x"),
        "never changes": frozen.await_changes,
        "a snapshot's": frozen.snapshot,
        "salvage": lambda: client.open(turn, salvage=True),
        "salvaged": client.open(agent.name, salvage=True).snapshot,
        "publish it first": client.create(f"{agent.name}-d", forkable=True, draft=True).snapshot,
        "another session's": lambda: agent.rewind(turn._replace(session=plain.name)),
        "id is from 1": lambda: client.drop(turn._replace(id=-1)),
        "a name has": lambda: client.fork(turn, ""),
        "replaced": lambda: client.create(agent.name, draft=True).publish(replace=True),
    }.items():
        with pytest.raises(Invalid, match=reason):
            call()
    for call in (client.drop, agent.rewind, lambda wrong: client.fork(wrong, "x")):
        pytest.raises(TypeError, call, turn.id)
    pytest.raises(shardkeep.Exists, client.fork, turn, plain.name)
    pytest.raises(shardkeep.Exists, client.fork, turn, agent.name, forkable=True)
    assert client.snapshots(agent.name) == [turn] and client.snapshots(plain.name) == []
    assert agent.append(b"still the owner") == 2


def test_a_session_has_at_most_1024_snapshots(client, agent):
    taken = [agent.snapshot() for _ in range(1024)]
    with pytest.raises(Invalid, match="1024|1,024"):
        agent.snapshot()
    last = agent.snapshot(keep_last=2)
    assert client.snapshots(agent.name) == [taken[-1], last]


def test_a_rewind_beyond_a_commits_limits_changes_nothing(agent):
    agent.append_batch([b"x"] * 16_385)
    turn = agent.snapshot()
    agent.truncate(2)
    with pytest.raises(Invalid, match="fork it instead"):
        agent.rewind(turn)
    assert len(agent) == 2


def test_a_buffer_with_the_base_is_not_fetched_again(client, agent):
    agent.extend(os.urandom(4 << 20))
    turn, buffer, have = agent.snapshot(), bytearray(5 << 20), shardkeep.Contents()
    size = client.open(turn).restore(buffer, have=have)
    child = client.fork(turn, f"{agent.name}-child")
    child.append(b"own")
    received = client.counters()["net.bytes_received"]
    assert child.restore(buffer, have=have) == size + 3 and buffer[size : size + 3] == b"own"
    assert client.counters()["net.bytes_received"] - received < 1 << 20


def test_an_export_is_a_flat_copy(client, agent):
    turn = agent.snapshot()
    child = client.fork(turn, f"{agent.name}-child", forkable=True)
    child.append(b"own")
    child.snapshot()
    for number, source in enumerate((child, client.open(turn))):
        source.export(file := io.BytesIO())
        copy = client.import_session(f"{agent.name}-{number}", io.BytesIO(file.getvalue()))
        assert [block[:3] for block in state_of(copy)] == [block[:3] for block in state_of(source)]
        assert client.snapshots(copy.name) == [] and copy.snapshot().blocks == len(source)


def test_a_fork_may_be_a_draft_that_replaces_a_session(client, agent):
    old = client.create(f"{agent.name}-sandbox")
    client.fork(agent.snapshot(), old.name, draft=True).publish(replace=True)
    assert state_of(client.open(old.name)) == state_of(agent)


def test_in_asyncio_they_keep_their_places_among_the_writes(cluster, name):
    async def main():
        async with shardkeep.aio.connect(cluster.seeds) as client:
            agent = await client.create(name, forkable=True)
            _, turn, _ = await asyncio.gather(
                agent.append(b"a"), agent.snapshot(), agent.append(b"b")
            )
            await asyncio.gather(agent.write(0, b"x"), agent.rewind(turn), agent.append(b"c"))
            assert [data async for _, data in agent.blocks()] == [b"a", b"c"]
            children = await asyncio.gather(*(client.fork(turn, f"{name}-{n}") for n in range(50)))
            await client.drop(turn)
            assert await client.snapshots(name) == []
            assert await asyncio.gather(*(child.read(0) for child in children)) == [b"a"] * 50

    asyncio.run(main())


def test_a_child_needs_only_its_own_name_within_its_tokens_reach(connect):
    with connect("--tenant=forks") as client:
        parent = client.create("prompt", forkable=True)
        parent.append_batch([b"small", b"", os.urandom(1 << 20)])
        turn, blocks = parent.snapshot(), state_of(parent)
        client.fork(turn, "worker/child")
    with connect("--tenant=forks", "--prefix=worker/") as worker:
        child = worker.resume("worker/child")
        assert state_of(child) == blocks and child.read(2) == blocks[2][0]
        pytest.raises(shardkeep.Denied, worker.fork, turn, "worker/other")
    with connect("--tenant=forks", "--read-only") as viewer:
        assert state_of(viewer.open(turn)) == state_of(viewer.open("worker/child")) == blocks
        pytest.raises(shardkeep.Denied, viewer.open("prompt").snapshot)
        pytest.raises(shardkeep.Denied, viewer.fork, turn, "other")
        pytest.raises(shardkeep.Denied, viewer.drop, turn)
    with connect("--tenant=stranger") as stranger:
        pytest.raises(NotFound, stranger.fork, turn, "stolen")


def test_a_child_goes_on_reading_after_the_keys_were_replaced(connect, secure):
    with connect("--tenant=forks") as client:
        parent = client.create("prompt", forkable=True)
        parent.append(b"inherited")
        client.fork(parent.snapshot(), "worker/child")
    with connect("--tenant=forks", "--prefix=worker/") as worker, connect("--tenant=forks") as old:
        child = worker.resume("worker/child")
        run("keys", secure[1], "--add")
        token = run("token", secure[1], "--tenant=forks", "--prefix=worker/")
        while is_denied(worker.set_token, token):
            time.sleep(0.1)
        run("keys", secure[1], "--retire")
        while not is_denied(old.open, "prompt"):
            time.sleep(0.1)
        assert child.read(0) == b"inherited"


def is_denied(call, argument):
    try:
        call(argument)
    except shardkeep.Denied:
        return True
    return False


def change_at_random(session, blocks, chance):
    """Makes one write, and the same change to the bytes that are expected."""
    data = chance.randbytes(chance.choice([0, 10, 5000, 100_000]))
    index, name = (
        chance.randrange(len(blocks) + 1),
        chance.choice([None, chance.randbytes(8).hex()]),
    )
    if index == len(blocks) or chance.random() < 0.4:
        session.append(data, name=name, critical=True)
        blocks.append(data)
    elif chance.random() < 0.7:
        session.write(index, data, name=name, critical=True)
        blocks[index] = data
    elif session.options.forkable and chance.random() < 0.5:
        session.demote(index)
    else:
        session.truncate(index)
        del blocks[index:]


def test_a_random_tree_of_forks_outlives_three_racks(own_cluster):
    chance, client = random.Random(1), own_cluster.connect()
    expected, snapshots = {client.create("root", forkable=True): []}, {}
    for step in range(800):
        session, luck = chance.choice(list(expected)), chance.random()
        own = [turn for turn in snapshots if turn.session == session.name]
        if luck < 0.15 and session.options.forkable:
            snapshots[session.snapshot()] = state_of(session)
        elif luck < 0.25 and snapshots:
            turn = chance.choice(list(snapshots))
            child = client.fork(turn, f"fork-{step}", forkable=chance.random() < 0.8)
            assert state_of(child) == snapshots[turn]
            expected[child] = [block[0] for block in snapshots[turn]]
        elif luck < 0.35 and own:
            session.rewind(turn := chance.choice(own))
            assert state_of(session) == snapshots[turn]
            expected[session] = [block[0] for block in snapshots[turn]]
        elif luck < 0.4 and own:
            client.drop(own[0])
            del snapshots[own[0]]
        elif luck < 0.43 and session.name != "root":
            client.delete(session.name)
            del expected[session]
            snapshots = {turn: state for turn, state in snapshots.items() if turn not in own}
        else:
            change_at_random(session, expected[session], chance)
    states = {session.name: state_of(session) for session in expected}
    assert [[block[0] for block in state] for state in states.values()] == list(expected.values())
    assert len(states) > 10
    own_cluster.kill_racks(own_cluster.racks[:3])
    with own_cluster.connect() as cold:
        assert {name: state_of(cold.resume(name)) for name in states} == states
        assert {turn: state_of(cold.open(turn)) for turn in snapshots} == snapshots


def test_a_snapshot_that_has_timed_out_fails_no_later_write(cluster, name):
    async def main():
        async with shardkeep.aio.connect(cluster.seeds) as client:
            session = await client.create(name, forkable=True)
            for turn in range(100):
                snapshot = session.snapshot(keep_last=2, timeout=turn % 4 / 1000)
                await asyncio.gather(
                    session.append(bytes(50_000)), snapshot, return_exceptions=True
                )
                await session.truncate(0)

    asyncio.run(main())
