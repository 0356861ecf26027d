"""Tokens that are renewed and narrowed."""

import asyncio
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import shardkeep
import shardkeep.aio
from test_security import connect, run, secure  # noqa: F401 (the fixtures)

# ruff: noqa: F811

ALICE = "--tenant=alice"


@pytest.fixture
def token(secure):
    return lambda *flags: run("token", secure[1], *flags)


def test_handles_outlive_their_token(connect, token):
    with connect(ALICE) as client, connect(ALICE) as other:
        kept, moved = client.create("kept"), client.create("moved")
        reader = client.open("kept")
        client.set_token(token(ALICE, "--expires-in=15"))
        with pytest.raises(shardkeep.Denied, match="set_token"):
            while True:
                kept.refresh()
                time.sleep(0.2)
        for call in (lambda: kept.append(b"no"), lambda: moved.append(b"no"), reader.refresh):
            pytest.raises(shardkeep.Denied, call)
        rightful = other.resume("moved")

        client.set_token(token(ALICE))
        assert kept.append(b"yes") == 0 and reader.await_changes().indexes == [0]
        pytest.raises(shardkeep.Fenced, moved.append, b"stale")
        assert rightful.append(b"mine") == 0


def test_calls_in_progress_go_on_through_renewals(connect, token):
    async def main():
        client = connect(ALICE, api=shardkeep.aio)
        session, tokens = await client.create("s"), [token(ALICE), token(ALICE, "--prefix=s")]
        writes = asyncio.gather(*(session.append(b"%d" % index) for index in range(2000)))
        renewals = 0
        while not writes.done():
            await client.set_token(tokens[(renewals := renewals + 1) % 2])
        assert await writes == list(range(2000))

    asyncio.run(main())


def test_a_bad_token_leaves_the_old_one_in_force(connect, token, tmp_path):
    run("certs", tmp_path / "other")
    foreign = run("token", tmp_path / "other", ALICE)
    with connect(ALICE) as client:
        session = client.create("s")
        for bad in (token("--tenant=bob"), token("--admin"), foreign):
            pytest.raises(shardkeep.Denied, client.set_token, bad)
        for bad in ("", "junk"):
            pytest.raises(shardkeep.Invalid, client.set_token, bad)
        assert session.append(b"still") == 0 and client.sessions() == ["s"]
    with pytest.raises(shardkeep.Invalid, match="in the clear"):
        shardkeep.connect("0123456789abcdef@127.0.0.1:1").set_token(token(ALICE))


def test_a_prefix_narrows_names_and_filters_lists(connect, token):
    names = ["a", "b-1", "b-2", "c", "d.é-1", "e"]
    with connect(ALICE) as client:
        handles = {name: client.create(name, owner="host") for name in names}
        for handle in handles.values():
            handle.append(bytes(10_000))
        sizes = {part.name: part.bytes for part in client.usage(by="session").parts}
        client.set_token(token(ALICE, "--prefix=d.é", "--prefix=b-", "--prefix=b-1", "--prefix=cc"))

        reached = ["b-1", "b-2", "d.é-1"]
        assert client.sessions() == [claim.name for claim in client.owned_by("host")] == reached
        assert [client.sessions(prefix) for prefix in ("b-2", "d", "c")] == [["b-2"], ["d.é-1"], []]
        assert [part.name for part in client.usage(by="session").parts] == reached
        assert client.usage().bytes == pytest.approx(sum(map(sizes.get, reached)), rel=0.1)
        for call in (client.open, client.resume, client.delete, client.create):
            pytest.raises(shardkeep.Denied, call, "c")
        pytest.raises(shardkeep.Denied, handles["a"].append, b"no")
        pytest.raises(shardkeep.Denied, handles["a"].read, 0)
        assert handles["b-1"].append(b"yes") == 1
        client.create("b-1", draft=True).publish(replace=True)
        client.delete("b-2")


def test_a_read_only_token_follows_a_busy_session_and_changes_nothing(connect, token):
    with connect(ALICE) as writer, connect(ALICE, "--read-only") as client:
        owner = writer.create("s", owner="host")
        reader, seen = client.open("s"), []
        with ThreadPoolExecutor() as pool:
            writing = pool.submit(lambda: [owner.append(b"%d" % index) for index in range(500)])
            while len(seen) < 500:
                seen += reader.await_changes(timeout=60).indexes
                assert reader.read(seen[-1]) == b"%d" % seen[-1]
        assert seen == writing.result()
        assert client.sessions() == [claim.name for claim in client.owned_by("host")] == ["s"]

        for call in (client.resume, client.delete, client.create):
            pytest.raises(shardkeep.Denied, call, "s").match("read-only")
        pytest.raises(shardkeep.Denied, client.resume, "s", if_generation=owner.generation)
        pytest.raises(shardkeep.Denied, client.open, "s", touch=True)
        assert owner.append(b"mine") == 500

        writer.set_token(token(ALICE, "--read-only"))
        pytest.raises(shardkeep.Denied, owner.append, b"no")
        writer.set_token(token(ALICE))
        writer.create("s", draft=True).publish(replace=True)
        with pytest.raises(shardkeep.NotFound):
            while True:
                reader.await_changes()
        assert len(client.open("s")) == 0


def test_an_owner_goes_on_reading_with_a_read_only_token(connect, token):
    with connect(ALICE) as client, connect(ALICE) as other:
        owner = client.create("s", owner="host")
        owner.append(b"first")
        client.set_token(token(ALICE, "--read-only"))
        assert owner.read(0) == b"first"
        for call in (lambda: owner.append(b"no"), lambda: owner.set_ttl(60), owner.release):
            pytest.raises(shardkeep.Denied, call)
        assert list(owner.blocks()) == [(0, b"first")]

        other.resume("s").write(0, b"second")
        pytest.raises(shardkeep.Fenced, owner.read, 0)


@pytest.mark.parametrize(
    "flags",
    [("--admin", "--read-only"), (ALICE, "--prefix", ""), (ALICE, *["--prefix=" + "x" * 200] * 11)],
)
def test_a_token_that_cannot_be_narrowed_so_is_not_issued(tmp_path, flags):
    run("certs", tmp_path / "tls")
    with pytest.raises(subprocess.CalledProcessError) as refusal:
        run("token", tmp_path / "tls", *flags)
    assert "prefix" in refusal.value.stderr or "--tenant" in refusal.value.stderr
