"""Clusters and quotas that are full."""

import collections
import contextlib
import os
import subprocess
import time

import pytest
import shardkeep
from rig import PROGRAM, Site, holders, until_refused


def run(*words, **how):
    return subprocess.run(
        [PROGRAM, *words], check=True, capture_output=True, text=True, **how
    ).stdout.strip()


# A vote grows at a session's first resume, and the hole that it leaves is too small for the next
# one's.


@pytest.mark.parametrize(
    "size", [8000, 100_000], ids=["small_sessions", "control_with_larger_ones"]
)
@pytest.mark.takes(60)
def test_a_full_cluster_can_be_resumed_and_its_sessions_deleted(size):
    with Site(memory="2MiB") as site:
        client, names, failures = site.connect(), [], collections.Counter()

        def create(i):
            client.create(f"{i:036}").append(bytes(size), critical=True)
            names.append(f"{i:036}")

        assert until_refused(create, 20_000)
        for name in names:
            try:
                client.resume(name).close()
            except shardkeep.Error as error:
                failures[f"resume: {error}"] += 1
                try:
                    client.delete(name)
                except shardkeep.Error as error:
                    failures[f"delete: {error}"] += 1
                if failures.total() >= 6:
                    break
        assert not failures


# The tenant's idle session may lie on other nodes than the gateway that is asked for a new extent.


class Secure(Site):
    def launch(self, i, *switches, **flags):
        if not (tls := self.dir / "tls").exists():
            run("certs", tls)
        super().launch(i, *switches, tls=tls, **flags)

    def run(self, *words):
        secrets = {
            "SHARDKEEP_TLS": f"{self.dir}/tls",
            "SHARDKEEP_TOKEN": run("token", self.dir / "tls", "--admin"),
        }
        return run(*words, "--seeds", self.seeds, env=os.environ | secrets)

    def connect_as(self, tenant, *options):
        token = run("token", self.dir / "tls", f"--tenant={tenant}", *options)
        return shardkeep.connect(self.seeds, tls=str(self.dir / "tls" / "ca.pem"), token=token)


@pytest.mark.parametrize("racks", [36, "control_14"])
@pytest.mark.takes(35)
def test_a_tenant_at_its_quota_is_not_told_full_while_it_has_an_idle_session_to_evict(racks):
    with Secure(int(str(racks).removeprefix("control_")), memory="64MiB") as site:
        site.run("eviction", "--min-idle=1")
        tenants = [site.connect_as(f"tenant{i}", "--quota=32MiB") for i in range(8)]
        for tenant in tenants:
            with tenant.create("idle", evictable=True) as session:
                session.extend(bytes(4 << 20), block_bytes=1 << 18)
        time.sleep(10)

        for tenant in tenants:
            with tenant.create("busy") as session, pytest.raises(shardkeep.Full):
                for _ in range(1000):
                    session.append(bytes(1 << 18))
        time.sleep(10)

        refused = sum("idle" in tenant.sessions() for tenant in tenants)
        assert refused == 0, (
            f"{refused} tenants of 8 were told that they are full, and still have their idle sessions"
        )


# The blocks that return to the window need more parity, and only the truncation itself frees the
# room for that.


@pytest.mark.parametrize("case", ["full", "control_with_room"])
@pytest.mark.takes(75)
def test_the_critical_window_survives_three_racks_after_a_truncation_in_a_full_cluster(case):
    block = lambda i: bytes([i % 256]) * (1 << 18)
    with Site(memory="8MiB") as site:
        client = site.connect(30)
        sessions = [client.create(f"s{i}", critical_last=2) for i in range(10)]
        for session in sessions:
            session.append_batch(map(block, range(10)))
        time.sleep(10)
        with client.create("filler") as filler, contextlib.suppress(shardkeep.Full):
            for _ in range(1000 if case == "full" else 10):
                filler.append(block(0))
        sessions[0].truncate(5)
        client.delete("filler")
        time.sleep(45)
        site.settle()

        site.cut_power(*holders(site, "s0", extent=0)[:3])
        session = site.connect(30).resume("s0")
        assert [session.read(3), session.read(4)] == [block(3), block(4)]


@pytest.mark.takes(40)
def test_a_truncation_on_full_nodes_makes_the_window_critical_without_etcd():
    block = lambda i: bytes([i % 256]) * (1 << 18)
    with Site(memory="8MiB") as site:
        session = site.connect(30).create("s", critical_last=2)
        session.append_batch(map(block, range(10)))
        time.sleep(10)
        first = holders(site, "s", extent=0)
        with site.connect(30).create("filler") as filler:
            for size in (1 << 18, 1 << 15):
                assert until_refused(
                    lambda _, size=size: filler.append(bytes(size), critical=True), 1000
                )
        site.start(*range(14, 28))
        site.kill("etcd")
        session.truncate(5)
        assert [session.info(i).critical for i in range(5)] == [False] * 3 + [True] * 2

        site.cut_power(*first[:3])
        assert [session.read(3), session.read(4)] == [block(3), block(4)]
