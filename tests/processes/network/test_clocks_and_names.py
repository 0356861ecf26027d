"""Clocks, name look-ups and queues."""

import collections
import contextlib
import glob
import json
import os
import socket
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import shardkeep
from isolation import require_namespaces
from rig import PROGRAM, Rig, until


def sh(*command, **how):
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE, **how).stdout


def outcome(call):
    try:
        call()
        return "ok"
    except shardkeep.Error as error:
        return f"{type(error).__name__}: {error}"


def pool_of_readers(case):
    threads = 4 if "control" in case else 64
    with Rig(7000, memory="64MiB") as rig:
        session = rig.connect(timeout=15).create("session")
        session.append(bytes(2 << 20))
        sh(
            "tc",
            "qdisc",
            "add",
            "dev",
            "lo",
            "root",
            "tbf",
            "rate",
            "1gbit",
            "burst",
            "256k",
            "latency",
            "100ms",
        )
        end = time.monotonic() + 20

        def work(_):
            return [
                outcome(lambda: session.read(0))
                for _ in iter(lambda: time.monotonic() < end, False)
            ]

        seen = collections.Counter(sum(ThreadPoolExecutor(threads).map(work, range(threads)), []))
        assert set(seen) == {"ok"}, (
            f"in turn, each read would wait {20 * threads / seen['ok']:.1f} s of its 15: {seen}"
        )


@pytest.mark.parametrize("case", ["64_threads", "control_with_4"])
@pytest.mark.takes(30)
def test_no_thread_of_a_pool_of_readers_is_starved(case):
    """A thread whose read has ended asks again. A queue that preferred the newest read would serve
    only a few threads."""
    pool_of_readers(case)


class NameServer(threading.Thread):
    """Knows every name, as 127.0.0.1."""

    def __init__(self, address):
        super().__init__(daemon=True)
        self.socket, self.is_dead = socket.socket(type=socket.SOCK_DGRAM), False
        self.socket.bind((address, 53))
        self.start()

    def run(self):
        while True:
            query, asker = self.socket.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            answer = (
                b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4\x7f\0\0\1" if question.endswith(b"\0\1\0\1") else b""
            )
            if not self.is_dead:
                self.socket.sendto(
                    query[:2]
                    + struct.pack(">5H", 0x8180, 1, bool(answer), 0, 0)
                    + question
                    + answer,
                    asker,
                )


def overlay(path, text):
    require_namespaces()
    sh("mount", "-t", "tmpfs", "none", "/mnt")
    Path("/mnt/file").write_text(text)
    sh("mount", "--bind", "/mnt/file", path)


class NamedEtcd(Rig):
    def __init__(self, *names):
        super().__init__(7000, racks=3, etcd_flags=["--listen-client-urls=http://0.0.0.0:7000"])
        self.endpoints = ",".join(f"{name}:7000" for name in names)

    def start(self, *nodes):
        super().start(*nodes, etcd=lambda _: self.endpoints)

    def expect_service_after_a_restart_of_etcd(self):
        self.kill("etcd")
        self._spawn("etcd", *self.processes["etcd"].args)
        time.sleep(45)
        seen = [
            outcome(lambda: self.connect().resume("session")),
            outcome(lambda: self.connect().create("new")),
        ]
        assert seen == ["ok", "ok"], (
            f"{seen}, although etcd holds {self.bytes_in_etcd()} bytes and answers:\n{self.status()}"
        )


def dead_name_server(case):
    overlay("/etc/resolv.conf", "nameserver 127.0.0.2\nnameserver 127.0.0.3\n")
    first, _second = NameServer("127.0.0.2"), NameServer("127.0.0.3")
    with NamedEtcd("etcd-1.test", "etcd-2.test", "etcd-3.test") as site:
        site.connect().create("session").append(b"x")
        first.is_dead = "control" not in case
        assert socket.gethostbyname("etcd-1.test") == "127.0.0.1"  # After the resolver's 5 s.
        site.expect_service_after_a_restart_of_etcd()


@pytest.mark.parametrize("case", ["first_of_two_is_dead", "control"])
@pytest.mark.takes(80)
def test_nodes_reach_etcd_again_while_a_name_server_is_dead(case):
    """A connection to etcd is retired 5 s after its first call, and its look-up is thrown away with
    it."""
    dead_name_server(case)


def dead_address(case):
    overlay("/etc/hosts", "127.0.0.1 localhost\n127.0.0.2 etcd.test\n127.0.0.3 etcd.test\n")
    addresses = [
        found[4][0] for found in socket.getaddrinfo("etcd.test", 1, type=socket.SOCK_STREAM)
    ]
    assert len(addresses) == 2
    with NamedEtcd("etcd.test") as site:
        site.connect().create("session").append(b"x")
        dead = addresses[1 if "control" in case else 0]
        sh(
            "nft",
            "-f-",
            input=f"table ip t {{ chain c {{ type filter hook input priority 0; ip daddr {dead} drop; }}; }}\n",
        )
        site.expect_service_after_a_restart_of_etcd()


@pytest.mark.parametrize("case", ["the_first_is_dead", "control_with_the_second"])
@pytest.mark.takes(70)
def test_nodes_reach_etcd_by_a_name_one_of_whose_addresses_is_dead(case):
    """The addresses are tried one after another, and every new connection begins with the first."""
    dead_address(case)


class Secure(Rig):
    """The clock of node 0 is as far ahead as the file `offset` says."""

    def _spawn(self, name, *command):
        if not (certs := self.dir / "tls").exists():
            sh(PROGRAM, "certs", certs)
            os.environ["SHARDKEEP_TLS"] = str(certs)
            os.environ["SHARDKEEP_TOKEN"] = sh(PROGRAM, "token", certs, "--admin").strip()
            (self.dir / "offset").write_text("+0")
        if name != "etcd":
            command += (f"--tls={certs}", "--allow-insecure")
        if name == 0:
            (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
            command = (
                "env",
                f"LD_PRELOAD={library}",
                f"FAKETIME_TIMESTAMP_FILE={self.dir}/offset",
                "FAKETIME_CACHE_DURATION=1",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                *command,
            )
        super()._spawn(name, *command)


def clock_ahead(case):
    with Secure(7000, racks=3) as site:
        token = sh(PROGRAM, "token", site.dir / "tls", "--tenant=team", "--expires-in=3600").strip()
        client = shardkeep.connect(site.seeds, timeout=10, token=token)
        client.create("session").append(b"x", critical=True)
        (site.dir / "offset").write_text("+0" if "control" in case else "+2h")
        for _ in range(20):
            assert client.resume("session").read(0) == b"x"
            time.sleep(1)
        report = json.loads(sh(PROGRAM, "status", "--json", "--seeds", site.seeds))
        before = site.status()
        if "ALARM" in before or not report["ok_to_stop_any"]:
            return  # The operator has been warned.
        site.kill(2)
        time.sleep(10)
        seen = outcome(lambda: client.resume("session").read(0))
        assert seen == "ok", (
            f"{seen}\nBefore one node of three was stopped:\n{before}\nAfterwards:\n{site.status()}"
        )


@pytest.mark.parametrize("case", ["two_hours", "control"])
@pytest.mark.takes(45)
def test_status_does_not_count_on_a_node_whose_clock_makes_it_refuse_every_token(case):
    """Nodes trust each other by certificate, so repair, `status` and `ok-to-stop` see a healthy
    node."""
    clock_ahead(case)


def test_only_the_node_with_the_wrong_clock_may_be_stopped_until_that_is_set():
    with Secure(7000, racks=3) as site:

        def ok_to_stop(name):
            words = [PROGRAM, "ok-to-stop", name, "--only-ask", "--seeds", site.seeds]
            return subprocess.run(words).returncode

        (site.dir / "offset").write_text("+2h")
        until(lambda: "ALARM   node-0: the clock" in site.status())
        assert ok_to_stop("node-1") != 0
        until(lambda: ok_to_stop("node-0") == 0)
        (site.dir / "offset").write_text("+0")
        until(lambda: ok_to_stop("node-1") == 0 and "ALARM" not in site.status())


# After exit status 2, packaging/shardkeep.service does not start the node again. So a failed
# look-up must have another.


@pytest.mark.parametrize("setting", ["listen", "control_http"])
@pytest.mark.takes(30)
def test_a_node_that_starts_before_the_name_server_answers_is_started_again(setting, tmp_path):
    require_namespaces()
    flags = {
        "listen": "127.0.0.1:7700",
        setting.removeprefix("control_"): "node-1.example.com:7701",
    }
    without_a_network = [
        "unshare",
        "--net",
        "--ipc",
        "sh",
        "-c",
        'ip link set lo up && exec "$@"',
        "sh",
    ]
    with contextlib.suppress(subprocess.TimeoutExpired):  # It may as well wait for the name server.
        node = subprocess.run(
            [
                *without_a_network,
                PROGRAM,
                "node",
                "--rack=a",
                "--memory=1MiB",
                f"--dir={tmp_path}",
                f"--arena={tmp_path}/arena",
                "--etcd=127.0.0.1:2379",
                "--cluster-id=0123456789abcdef",
                "--allow-insecure",
                *(f"--{key}={value}" for key, value in flags.items()),
            ],
            capture_output=True,
            text=True,
            timeout=30,
        )
        assert node.returncode != 2, node.stderr
