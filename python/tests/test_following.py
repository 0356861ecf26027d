import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest
import shardkeep
import shardkeep.aio


def test_a_follower_learns_what_was_written_whatever_it_has_read(client, name):
    owner = client.create(name)
    owner.append(b"before")
    reader = client.open(name)
    assert reader.await_changes(timeout=0) is None
    owner.append(b"read meanwhile")
    assert reader.read(1) == b"read meanwhile"
    owner.commit(writes={0: b"new"}, appends=[b"last"])
    changes = reader.await_changes(timeout=30)
    assert (changes.length, changes.indexes) == (3, [0, 1, 2]) and len(reader) == 3
    assert reader.await_changes(timeout=0.05) is None


def test_a_follower_wakes_for_a_new_owner_and_for_a_deletion(client, name):
    client.create(name)
    reader = client.open(name)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(reader.await_changes, timeout=600)
        mine = client.resume(name, owner="next")
        assert waiting.result(timeout=60) == shardkeep.Changes(0, [])
        assert (reader.owner, reader.generation) == ("next", mine.generation)
        waiting = pool.submit(reader.await_changes, timeout=600)
        client.delete(name)
        with pytest.raises(shardkeep.NotFound):
            waiting.result(timeout=60)


def test_a_follower_of_a_replaced_session_is_told_that_it_is_gone(client, name):
    client.create(name).append(b"old")
    reader = client.open(name)
    client.create(name, draft=True).publish(replace=True)
    with pytest.raises(shardkeep.NotFound):
        reader.await_changes(timeout=60)


def test_only_a_read_only_handle_follows(client, name):
    with pytest.raises(shardkeep.Invalid, match="`open` the session"):
        client.create(name).await_changes()
    with pytest.raises(shardkeep.Invalid, match="zero or more"):
        client.open(name).await_changes(timeout=-1)


def test_a_cancelled_wait_loses_no_change(cluster, name):
    async def main():
        client = shardkeep.aio.connect(cluster.seeds)
        owner, seen = await client.create(name), []
        reader = await client.open(name)
        for turns in range(60):
            waiting = asyncio.ensure_future(reader.await_changes(timeout=60))
            await owner.append(b"step")
            await asyncio.sleep(turns * 2e-5)
            waiting.cancel()
            [changes] = await asyncio.gather(waiting, return_exceptions=True)
            seen += getattr(changes, "indexes", [])
        if changes := await reader.await_changes(timeout=0):
            seen += changes.indexes
        assert seen == list(range(60))

    asyncio.run(main())
