"""What nodes hold for a stream that is still open gives way to a quota and to a drain."""

import contextlib
import json
import subprocess

import pytest
import shardkeep
from rig import PROGRAM, Site, holders, until

SIZE = 1 << 19
BLOCKS = 200  # More than a stream fetches ahead.


def run(*words):
    return subprocess.check_output([PROGRAM, *words], text=True).strip()


def block(index):
    return bytes([index % 251]) * SIZE


def begin_to_read(client):
    stream = iter(client.open("s").blocks())
    next(stream)
    return stream


def expect_the_old_version_or_an_error(stream):
    with contextlib.suppress(shardkeep.Unavailable):
        for index, data in stream:
            assert data == block(index)


def extents(site):
    return len(json.loads(site.http(0, "/session.json?s"))["extents"])


def drain(site, node):
    site.run("drain", f"rack-{node}")
    until(lambda: f"rack-{node}: empty" in site.status(), 45)


@pytest.mark.parametrize("change", ["truncates", "overwrites"])
@pytest.mark.takes(20)
def test_a_stream_does_not_keep_a_tenant_at_its_quota(change, tmp_path, monkeypatch):
    run("certs", tmp_path)
    monkeypatch.setenv("SHARDKEEP_TLS", str(tmp_path / "ca.pem"))
    monkeypatch.setenv("SHARDKEEP_TOKEN", run("token", tmp_path, "--admin"))
    site = Site(memory="64MiB")
    for i in site.racks:
        site.flags[i].update(tls=tmp_path)
    with site:
        token = run("token", tmp_path, "--tenant=t", "--quota=240MiB")
        client = shardkeep.connect(site.seeds, token=token, timeout=60)
        session = client.create("s", critical_last=0)
        for index in range(BLOCKS):
            session.append(block(index))
        stream = begin_to_read(client)

        if change == "truncates":
            session.truncate(0)
            for _ in range(BLOCKS):
                session.append(bytes(SIZE))
        else:
            for index in range(BLOCKS):
                session.write(index, bytes(SIZE))
        assert session.read(BLOCKS - 1) == bytes(SIZE)
        expect_the_old_version_or_an_error(stream)


@pytest.mark.takes(20)
def test_a_stream_of_a_dropped_extent_holds_up_no_drain():
    with Site(racks=16, memory="64MiB") as site:
        client = site.connect(60)
        session = client.create("s", critical_last=0)
        for index in range(BLOCKS):
            session.append(block(index))
        first = holders(site, "s")
        drain(site, first[-1])  # That seals the extent.
        stream = begin_to_read(client)
        session.truncate(0)
        until(lambda: extents(site) == 1)

        drain(site, first[0])
        expect_the_old_version_or_an_error(stream)
