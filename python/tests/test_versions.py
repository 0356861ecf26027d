import asyncio
import copy
import os
import pickle

import pytest
import shardkeep
from shardkeep import aio

BLOCK = 1 << 16


def test_every_description_has_the_version_which_only_a_write_changes(client, session):
    session.append(b"same", critical=True)
    first = session.info(0)
    session.demote(0)
    reader = client.open(session.name)
    described = [reader.info(0), *reader.list(), *reader.read_batch([0], [bytearray(4)])]
    assert {info.version for info in described} == {pickle.loads(pickle.dumps(first)).version}
    session.write(0, b"same")
    assert session.info(0).version not in (0, first.version)
    assert f"version={first.version:#018x})" in repr(first)


def test_a_takeover_fetches_only_what_has_changed_since_the_copy(new_client, session):
    data = bytearray(os.urandom(100 * BLOCK))
    session.extend(data, block_bytes=BLOCK)
    heir, buffer, have = new_client(), bytearray(101 * BLOCK), shardkeep.Contents()
    heir.open(session.name).restore(buffer, have=have)
    session.write(7, b"short")
    session.append(b"more")
    data[7 * BLOCK : 8 * BLOCK] = b"short"
    received, reported = heir.counters()["net.bytes_received"], []
    owner, have = heir.resume(session.name), pickle.loads(pickle.dumps(have))
    size = owner.restore(buffer, have=have, on_block=lambda index, *_: reported.append(index))
    assert buffer[:size] == data + b"more"
    assert heir.counters()["net.bytes_received"] - received < 50 * BLOCK
    assert reported == list(range(101))
    assert have.versions() == {info.index: info.version for info in owner.list()}


def test_a_deposed_owner_gets_back_the_block_that_it_had_changed_in_vain(cluster, name):
    async def main():
        async with aio.connect(cluster.seeds) as client:
            buffer, owner = bytearray(b"aabbcc"), await client.create(name)
            await owner.extend(buffer, block_bytes=2)
            have = shardkeep.Contents(await owner.list())
            before = copy.copy(have)
            await (await client.resume(name)).write(2, b"CC")
            have.forget(1)
            buffer[:4] = b"##BB"  # Block 0 would lose its tag only by being fetched.
            with pytest.raises(shardkeep.Fenced):
                await owner.write(1, buffer[2:4])
            await (await client.resume(name)).restore(buffer, have=have)
            assert buffer == b"##bbCC" and len(before.versions()) == 3

    asyncio.run(main())


def test_an_interrupted_restore_leaves_a_true_account(session):
    data = os.urandom(500 * BLOCK)
    session.extend(data, block_bytes=BLOCK)
    buffer, have = bytearray(len(data)), shardkeep.Contents()

    def interrupt(*_):
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        session.restore(buffer, have=have, on_block=interrupt)
    held = len(have.versions()) * BLOCK
    assert held > 0 and buffer[:held] == data[:held]
    session.restore(buffer, have=have)
    assert buffer == data


def test_a_refused_restore_costs_nothing_of_what_is_held(session):
    session.append(b"aa")
    buffer, have = bytearray(2), shardkeep.Contents()
    session.restore(buffer, have=have)
    session.append(b"bb")
    for unfit in (buffer, bytearray(1), b"read-only"):
        with pytest.raises(shardkeep.Invalid):
            session.restore(unfit, have=have)
    with pytest.raises(TypeError, match="Contents"):
        session.restore(buffer, have=session.list())
    with pytest.raises(TypeError, match="BlockInfo"):
        shardkeep.Contents([1, 2])
    buffer[:] = b"##??"
    session.restore(buffer, have=have)
    assert buffer == b"##bb"


def test_a_list_has_no_versions_for_the_stored_part_of_a_batch_that_has_raised(session):
    session.append(b"a", name="taken")
    with pytest.raises(shardkeep.Exists):
        session.append_batch([b"b", b"c"], names=[None, "taken"])
    assert [bool(info.version) for info in session.list()] == [True, False]


def test_a_list_has_no_version_for_a_write_that_was_cancelled_after_its_end(
    cluster, new_client, session
):
    async def version_after_a_late_cancellation():
        async with aio.connect(cluster.seeds) as client:
            owner = await client.resume(session.name)
            write = asyncio.ensure_future(owner.append(b"a"))
            await asyncio.sleep(0)
            while not len(owner):  # The loop stands still until the write has ended.
                pass
            assert new_client().open(session.name).read(0) == b"a"
            write.cancel()
            with pytest.raises(asyncio.CancelledError):
                await write
            return (await owner.info(0)).version

    assert asyncio.run(version_after_a_late_cancellation()) == 0
