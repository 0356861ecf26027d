"""A tenant at its quota "can still read, truncate, resume and delete"."""

import subprocess
import time

import pytest
import shardkeep
from rig import PROGRAM, Site, until, until_refused


def run(*words):
    return subprocess.check_output([PROGRAM, *words], text=True).strip()


@pytest.mark.parametrize(
    "case", ["nodes_added", "quota_lowered", "rack_drained", "rack_dead", "empty_blocks", "control"]
)
@pytest.mark.takes(60)
def test_a_tenant_at_its_quota_can_truncate(case, tmp_path, monkeypatch):
    run("certs", tmp_path)
    monkeypatch.setenv("SHARDKEEP_TLS", str(tmp_path / "ca.pem"))
    monkeypatch.setenv("SHARDKEEP_TOKEN", run("token", tmp_path, "--admin"))
    racks = 16
    site = Site(racks)
    for i in range(racks + 2):
        site.flags[i].update(tls=tmp_path)

    def connect(quota):
        token = run("token", tmp_path, "--tenant=t", f"--quota={quota}MiB")
        return shardkeep.connect(site.seeds, token=token, timeout=15)

    with site:
        client = connect(160)
        sessions = [client.create(f"s{i}") for i in range(16)]
        block = bytes(256 << 10)
        assert until_refused(lambda i: sessions[i % 16].append(block), 10_000)
        print("blocks", sum(map(len, sessions)))
        if case == "nodes_added":
            site.start(racks, racks + 1)
        if case == "quota_lowered":
            client = connect(140)
        if case == "rack_drained":
            site.run("drain", "rack-3")
            until(lambda: "rack-3: empty" in site.status(), 100)
        if case == "rack_dead":
            site.cut_power(3, 4)
            time.sleep(8)
        if case == "empty_blocks":
            until_refused(lambda i: sessions[i % 16].append(b""), 100_000)
        site.settle()
        print(site.status())

        outcomes = []
        for i in range(3):
            try:
                client.resume(f"s{i}").truncate(0)
                outcomes.append("ok")
            except shardkeep.Error as error:
                outcomes.append(repr(error))
        print(outcomes)
        assert outcomes == ["ok"] * 3
