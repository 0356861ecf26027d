import asyncio
import os
import pickle
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy
import pytest
import shardkeep
import shardkeep.aio
from shardkeep._local_cluster import PROGRAM


def claim_of(session):
    return shardkeep.Claim(session.name, session.owner, session.generation)


def test_a_claim_takes_the_session_once(client, name):
    first = client.create(name, owner=f"{name}-7")
    first.append(b"step")
    reader = client.open(name)
    [claim] = client.owned_by(f"{name}-7")
    assert claim == claim_of(first) == claim_of(reader) and 0 < claim.generation < 2**63

    mine = client.resume(name, owner=f"{name}-9", if_generation=numpy.int64(claim.generation))
    with pytest.raises(shardkeep.Conflict, match=f"{name}-9") as late:
        client.resume(name, owner="late", if_generation=claim.generation)
    conflict = pickle.loads(pickle.dumps(late.value))
    assert (conflict.owner, conflict.generation) == (mine.owner, mine.generation)
    assert mine.append(b"next") == 1
    with pytest.raises(shardkeep.Fenced):
        first.refresh()
    assert claim == claim_of(first) == claim_of(reader)
    reader.refresh()
    assert client.owned_by([f"{name}-7", f"{name}-9"]) == [claim_of(mine)] == [claim_of(reader)]


def test_a_release_and_a_plain_resume_clear_the_label_and_closing_does_not(client, name):
    label = name.ljust(253, "x") + "é"
    with client.create(name, owner=label) as created:
        pass
    assert claim_of(created) == claim_of(client.open(name)) and created.owner == label
    assert client.resume(name).owner is client.open(name).owner is None

    with client.resume(name, owner=label) as session:
        generation = session.generation
        session.release()
        assert claim_of(session) == claim_of(client.open(name)) == (name, None, generation)
        assert client.owned_by(label) == []
        with pytest.raises(shardkeep.Conflict) as stale:
            client.resume(name, if_generation=generation - 1)
        assert (stale.value.owner, session.append(b"still mine")) == (None, 0)


def test_a_later_session_of_the_name_has_higher_generations(client, name):
    draft = client.create(name, draft=True, owner=name)
    generations = [client.create(name).generation, client.resume(name).generation]
    client.delete(name)
    generations.append(client.create(name).generation)
    draft.publish(replace=True)
    generations += [draft.generation, client.resume(name).generation]
    assert generations == sorted(set(generations))


def test_of_fifty_rivals_exactly_one_wins(new_client, name):
    clients = [new_client() for _ in range(5)]
    winner, start = clients[0].create(name), threading.Barrier(50)

    def claim(number, generation):
        start.wait()
        try:
            return clients[number % 5].resume(name, owner=f"{number}", if_generation=generation)
        except shardkeep.Conflict as conflict:
            return conflict

    with ThreadPoolExecutor(50) as pool:
        for turn in range(10):
            outcomes = list(pool.map(claim, range(50), [winner.generation] * 50))
            [winner] = [one for one in outcomes if isinstance(one, shardkeep.Session)]
            assert len({(one.owner, one.generation) for one in outcomes}) == 1
            assert winner.append(b"mine") == turn


def test_stale_claims_cost_the_owner_no_call(client, new_client, name):
    stale = client.create(name).generation
    owner, rival = client.resume(name), new_client()

    def claim(_):
        with pytest.raises(shardkeep.Conflict):
            rival.resume(name, if_generation=stale)

    with ThreadPoolExecutor(8) as pool:
        claims = [pool.submit(claim, number) for number in range(400)]
        while not claims[-1].done():
            assert owner.read(owner.append(b"x")) == b"x"
        assert [one.result() for one in claims] == [None] * 400


def test_sessions_are_found_with_three_racks_down_and_a_node_frozen(own_cluster):
    with own_cluster.connect() as client:
        for number in range(30):
            client.create(f"s{number:02}", owner=f"host-{number % 2}").append(b"x", critical=True)
        expected = [f"s{number:02}" for number in range(0, 30, 2)]
        frozen = own_cluster.nodes[-1]["pid"]
        own_cluster.kill_racks([node["rack"] for node in own_cluster.nodes[:3]])
        os.kill(frozen, signal.SIGSTOP)
        try:
            found = client.owned_by("host-0")
            assert [claim.name for claim in found] == expected
            for claim in found:
                client.resume(claim.name, owner="new", if_generation=claim.generation)
            assert [claim.name for claim in client.owned_by(["host-0", "new"])] == expected
            own_cluster.kill_racks([node["rack"] for node in own_cluster.nodes[3:8]])
            with pytest.raises(shardkeep.Unavailable):
                client.owned_by("nobody", timeout=5)
        finally:
            with suppress(ProcessLookupError):
                os.kill(frozen, signal.SIGCONT)


def test_asyncio_has_the_same_calls(cluster, name):
    async def run():
        async with shardkeep.aio.connect(cluster.seeds) as client:
            await (await client.create(name, owner=name)).append(b"step")
            [claim] = await client.owned_by({name})
            claims = (client.resume(name, owner="b", if_generation=claim.generation) for _ in "12")
            outcomes = await asyncio.gather(*claims, return_exceptions=True)
            [mine] = [one for one in outcomes if not isinstance(one, shardkeep.Conflict)]
            await mine.release()
            assert claim_of(mine) == (name, None, claim.generation + 1)

    asyncio.run(run())


def test_ls_shows_and_finds_owners(cluster, client, name):
    def ls(*flags):
        command = [PROGRAM, "ls", f"--seeds={cluster.seeds}", f"--prefix={name}", *flags]
        return subprocess.check_output(command, text=True).splitlines()

    client.create(f"{name} a", owner="host\n7").append(b"x")
    client.create(f"{name} b")
    _, labelled, plain = ls("-l")
    assert labelled.endswith(f"{name} a\towner=host\\x0a7") and plain.endswith(f"{name} b")
    assert ls("--owner=host\n7") == [f"{name} a"]


@pytest.mark.parametrize(
    ("options", "error", "words"),
    [
        ({"owner": ""}, shardkeep.Invalid, "owner is empty"),
        ({"owner": "é" * 128}, shardkeep.Invalid, "at most 255 bytes"),
        ({"owner": "\ud800"}, shardkeep.Invalid, "owner is not valid Unicode"),
        ({"owner": b"host"}, TypeError, "owner must be a str"),
        ({"if_generation": 0}, shardkeep.Invalid, "if_generation must be from 1"),
        ({"if_generation": 2**63}, shardkeep.Invalid, "if_generation must be from 1"),
        ({"if_generation": "1"}, TypeError, "if_generation must be an int"),
        ({"if_generation": True}, TypeError, "if_generation must be an int"),
    ],
)
def test_a_bad_claim_fences_nobody(client, session, options, error, words):
    with pytest.raises(error, match=words):
        client.resume(session.name, **options)
    if "owner" in options:
        with pytest.raises(error, match=words):
            client.create(f"{session.name}-new", **options)
    session.append(b"undisturbed")


def test_bad_searches_and_releases_are_refused(client, session):
    for owners in (None, b"host", 7, [None]):
        with pytest.raises(TypeError, match="must be a str"):
            client.owned_by(owners)
    for owners in ("", ["a", "x" * 256]):
        with pytest.raises(shardkeep.Invalid, match="1 to 255 bytes"):
            client.owned_by(owners)
    assert client.owned_by([]) == []
    with pytest.raises(shardkeep.Invalid, match="read-only"):
        client.open(session.name).release()
