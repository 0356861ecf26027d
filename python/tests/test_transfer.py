import asyncio
import functools
import gzip
import io
import os
import time

import pytest
import shardkeep
from shardkeep import aio


@pytest.fixture
def varied(client, name):
    with client.create(name, critical_first=1, critical_last=1, ttl=3600, evictable=True) as made:
        made.append(b"in the window")
        made.append(os.urandom(3 << 20), critical=True, name="ü" * 127)
        made.append(b"", name="empty")
        made.demote(made.append(b"demoted", critical=True))
        made.extend(os.urandom(30_000), block_bytes=10)
        yield made


def everything_of(session):
    return session.options, session.list(), list(session.blocks())


def exported(session):
    file = io.BytesIO()
    assert session.export(file) == file.tell()
    return file.getvalue()


class Trickle(io.BytesIO):
    def read(self, size=-1):
        return super().read(min(size, 70_001))


def test_an_import_has_all_that_was_exported(client, varied, name):
    data, progress = exported(client.open(name)), []
    copy = client.import_session(name + "c", Trickle(data), on_progress=progress.append)
    assert progress[-1] == len(data) and copy.name == name + "c"
    for session in (varied, copy):  # The block that leaves the window must not have become pinned.
        session.append(b"more")
    assert everything_of(client.resume(name + "c")) == everything_of(varied)
    assert client.sessions(name) == [name, name + "c"]


def test_with_asyncio_through_paths_and_compressed_files(cluster, varied, name, tmp_path):
    async def main():
        async with aio.connect(cluster.seeds) as client, client.open(name) as session:
            await session.export(tmp_path / "plain")
            async with client.import_session(name + "a", tmp_path / "plain") as copy:
                with gzip.open(tmp_path / "packed", "wb") as file:
                    await copy.export(file)
            with pytest.raises(shardkeep.Invalid, match="compressed"):
                await client.import_session(name + "b", tmp_path / "packed")

    asyncio.run(main())
    assert gzip.decompress((tmp_path / "packed").read_bytes()) == exported(varied)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["packed", "plain"]


def test_an_export_is_of_one_version_whatever_the_owner_does_meanwhile(client, session):
    session.extend(os.urandom(100_000), block_bytes=10, critical=True)
    before, file = exported(session), io.BytesIO()

    def meddle(written):
        if len(session) == 10_000:
            assert written < len(before) // 2
            session.demote(9000)
            session.write(9001, b"other", name="renamed")
            session.truncate(9500)

    client.open(session.name).export(file, on_progress=meddle)
    assert file.getvalue() == before


def test_a_file_that_is_damaged_or_cut_anywhere_replaces_nothing(client, session):
    session.append(b"new", name="n")
    data = exported(session)
    session.write(0, b"old")
    flipped = [data[:i] + bytes([data[i] ^ 1]) + data[i + 1 :] for i in range(0, len(data), 3)]
    for bad in [*flipped, *(data[:i] for i in range(0, len(data), 7)), data[:-24], data + b"\n"]:
        with pytest.raises(shardkeep.Invalid, match="export"):
            client.import_session(session.name, io.BytesIO(bad), replace=True)
    with pytest.raises(shardkeep.Invalid, match="as text"):
        client.import_session(session.name + "t", io.BytesIO(data.replace(b"\r\n", b"\n")))
    with pytest.raises(shardkeep.Exists):
        client.import_session(session.name, io.BytesIO(data))
    with pytest.raises(TypeError, match="binary"):
        client.import_session(session.name, io.StringIO())
    assert session.read(0) == b"old"
    assert client.import_session(session.name, io.BytesIO(data), replace=True).read(0) == b"new"
    with pytest.raises(shardkeep.Fenced):
        session.read(0)


def test_a_failed_export_leaves_the_last_good_file(client, session, tmp_path):
    (tmp_path / "backup").write_bytes(b"good")
    client.resume(session.name)
    with pytest.raises(shardkeep.Fenced):
        session.export(tmp_path / "backup")
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [b"good"]


def test_a_draft_of_the_longest_name_is_listed_only_while_it_is_published(client, name):
    name = name.ljust(255, "x")
    first, second, third = (client.create(name, draft=True) for _ in range(3))
    assert client.sessions(name) == []
    first.publish()
    with pytest.raises(shardkeep.Exists):
        second.publish()
    third.discard()
    with pytest.raises(shardkeep.Fenced):
        third.publish(replace=True)
    assert client.sessions(name) == [name]
    client.delete(name)
    assert client.sessions(name) == []
    with pytest.raises(shardkeep.Invalid, match="draft"):
        client.create(name).publish()
    with pytest.raises(shardkeep.Invalid, match="reserved"):
        client.create("x~id~0123456789abcdef")


def test_an_expired_session_is_reported_as_expired(client, name):
    session, deadline = client.create(name, ttl=0.1), time.monotonic() + 120
    while client.sessions(name):
        assert time.monotonic() < deadline
        time.sleep(0.05)
    with pytest.raises(shardkeep.NotFound, match="expired") as missing:
        client.resume(name)
    with pytest.raises(shardkeep.Fenced, match="expired") as fenced:
        session.append(b"late")
    with pytest.raises(shardkeep.NotFound) as unknown:
        client.resume(name + "never")
    assert missing.value.expired and fenced.value.expired and not unknown.value.expired


def test_an_export_refuses_a_file_whose_writes_must_be_awaited(session):
    class AsyncFile:
        async def write(self, data):
            return len(data)

    with pytest.raises(TypeError, match="not async"):
        session.export(AsyncFile())


def test_an_export_is_whole_if_the_file_behind_a_proxy_takes_only_parts(session):
    class Slow(io.RawIOBase):
        def write(self, data):
            return taken.write(data[:100])

    class Proxy:  # As of NamedTemporaryFile(buffering=0).
        def __getattr__(self, name):
            method = getattr(raw, name)
            return functools.wraps(method)(lambda *arguments: method(*arguments))

    session.append(os.urandom(1000))
    raw, taken, whole = Slow(), io.BytesIO(), io.BytesIO()
    assert session.export(Proxy()) == session.export(whole)
    assert taken.getvalue() == whole.getvalue()
