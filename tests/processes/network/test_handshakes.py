"""A machine that loses power in the middle of a TLS handshake."""

import collections
import json
import os
import signal
import subprocess
import time

import pytest
import shardkeep
from rig import PROGRAM, Rig, until


def sh(*command):
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE).stdout


class Machines(Rig):
    def __init__(self, tls):
        super().__init__(7000)
        self.tls = tls

    def _spawn(self, name, *command):
        if self.tls and name != "etcd":
            if not (certs := self.dir / "tls").exists():
                sh(PROGRAM, "certs", certs)
                os.environ["SHARDKEEP_TLS"] = str(certs)
                os.environ["SHARDKEEP_TOKEN"] = sh(PROGRAM, "token", certs, "--admin").strip()
            command += (f"--tls={certs}", "--allow-insecure")
        super()._spawn(name, *command)

    def hang(self, *nodes):
        for i in nodes:
            self.processes[i].send_signal(signal.SIGSTOP)

    def power_cycle(self, *nodes):
        sh("ip", "link", "set", "lo", "down")  # A machine without power closes no connection.
        self.kill(*nodes)
        sh("ip", "link", "set", "lo", "up")
        for i in nodes:
            self.arena(i).unlink()
        self.start(*nodes)

    def report(self):
        return json.loads(sh(PROGRAM, "status", "--json", "--seeds", self.seeds))

    def is_whole(self):
        return is_whole(self.report())


def is_whole(report):
    return report["nodes_up"] == 14 and report["repair"]["idle"] and report["ok_to_stop_any"]


def outcomes(sessions):
    def read(session):
        try:
            return "ok" if session.read(0) == b"bulk" * 1000 else "WRONG"
        except shardkeep.Error as error:
            return type(error).__name__

    return dict(collections.Counter(map(read, sessions)))


def three_machines_hang_and_are_rebooted(tls):
    with Machines(tls) as site:
        site.connect().create("critical").append(b"x", critical=True)
        site.hang(11, 12, 13)
        client = site.connect(15)
        assert client.resume("critical").read(0) == b"x"
        time.sleep(1)
        site.power_cycle(11, 12, 13)
        until(site.is_whole, 120)

        with site.connect() as other:
            for i in range(12):
                other.create(f"s{i}", critical_first=0, critical_last=0).append(b"bulk" * 1000)
        sessions = [client.resume(f"s{i}") for i in range(12)]
        assert (seen := outcomes(sessions)) == {"ok": 12}, f"{seen}:\n{site.status()}"

        def has_counted_every_block():
            """A steward that still waits on its own handshake takes a fragment for missing."""
            report = site.report()
            assert report["repair"]["degraded_blocks"] == 0, report["repair"]
            return is_whole(report) and report["repair"]["blocks_by_margin"].get("2") == 12

        until(has_counted_every_block, 45)


@pytest.mark.parametrize("case", ["tls", "control_without_tls"])
@pytest.mark.takes(90)
def test_a_node_that_lost_power_during_a_handshake_is_reached_again(case):
    """A caller whose ClientHello was acknowledged sends nothing more that would draw a reset,
    unless it has keepalives. All later calls queue behind it."""
    three_machines_hang_and_are_rebooted(tls=case == "tls")
