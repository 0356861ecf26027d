"""Drains, reboots and restarts, after which repair must go on."""

import base64
import contextlib
import subprocess
import time

import pytest
import shardkeep
from rig import PROGRAM, Site, fill, outcomes, until


def rolls(site):
    return sum(node["counters"].get("repair.rolls", 0) for node in site.report()["nodes"])


@pytest.mark.parametrize("is_full", [True, False], ids=["full", "control"])
@pytest.mark.takes(70)
def test_a_machine_can_be_drained_onto_a_larger_one(is_full):
    with Site(racks=3) as site:
        fill(site, 10)
        with site.connect().create("filler") as filler, contextlib.suppress(shardkeep.Full):
            for _ in range(10_000 if is_full else 50):
                filler.append(bytes(256 * 1024))
        site.launch(3, memory="128MiB")
        assert site.is_ready(3, 60)
        site.run("drain", "rack-0")
        with contextlib.suppress(TimeoutError):
            until(lambda: "rack-0: empty" in site.run("status"), 60)
        status = site.run("status")
        assert "rack-0: empty" in status, f"after {rolls(site)} rolls:\n{status}"


@pytest.mark.takes(200)
def test_reboots_that_are_awaited_lose_nothing_if_the_rebooted_nodes_cannot_talk_to_the_others():
    """The new image of the machines has TLS on. A firewall, or certificates of another authority,
    would do as well."""
    with Site(racks=3) as site:
        names = fill(site, 20)
        subprocess.run([PROGRAM, "certs", site.dir / "tls"], check=True, capture_output=True)
        rebooted = []
        for i in (0, 1):
            site.cut_power(i)
            site.launch(i, tls=site.dir / "tls")
            rebooted.append(i)
            if not site.is_ready(i, 180):
                break
        site.stop(*rebooted)  # The operator notices, and turns TLS off again.
        for i in rebooted:
            del site.flags[i]["tls"]
        site.start(*rebooted)
        assert outcomes(site, names) == {"ok": 20}


@pytest.mark.parametrize("etcd", ["127.0.0.1:1", None], ids=["without_etcd", "control"])
@pytest.mark.takes(110)
def test_one_node_that_restarts_does_not_keep_sessions_from_repair(etcd):
    with Site() as site:
        client, names = site.connect(), [f"s{i}" for i in range(100)]
        for name in names:
            with client.create(name) as session:
                session.append(name.encode())
        site.stop(13)
        site.launch(13, etcd=etcd or site.etcd_address)
        for i in range(5):  # Five racks lose their power for a moment, 15 s apart.
            time.sleep(15)
            site.cut_power(i)
            site.launch(i)
        time.sleep(15)
        site.stop(13)
        site.launch(13, etcd=site.etcd_address)
        assert site.is_ready(13, 60)
        assert outcomes(site, names) == {"ok": 100}


# One manifest that cannot be parsed fails every batch that it is read in.


@pytest.mark.parametrize("case", ["damaged", "control_deleted"])
@pytest.mark.takes(50)
def test_one_damaged_manifest_does_not_stop_the_repair_of_other_sessions(case):
    """`status` says "repair idle" meanwhile, with no alarm and no name, and `rm` cannot
    remove the session."""
    with Site() as site:
        fill(site, 30)
        keys = site.etcd("kv/range", key=b"shardkeep/", range_end=b"shardkeep0")["kvs"]
        key = next(
            key for pair in keys if (key := base64.b64decode(pair["key"])).endswith(b"/sessions/s0")
        )
        site.etcd("kv/put", key=key, value=b"\x0a\x01\xff") if case == "damaged" else site.run(
            "rm", "s0"
        )
        site.stop(*site.racks)
        site.arena(0).unlink()
        for i in site.racks:
            site.launch(i)
        time.sleep(45)
        assert "by how many more racks they can lose: 29 at 4" in site.status()
        assert sum("repair.rolls" in node["counters"] for node in site.report()["nodes"]) > 0
