"""Procedures of docs/operating, followed literally: replacing etcd's members, keys and machines."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import shardkeep
from rig import PROGRAM, Site, until


def run(*words):
    return subprocess.run(
        [PROGRAM, *words], check=True, capture_output=True, text=True
    ).stdout.strip()


class Bare(Site):
    """Nothing runs until the test starts it. Nodes read their etcd from a file, as the packaged
    ones do."""

    def __enter__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="rig-", dir="/dev/shm"))
        return self

    def configure(self, etcd):
        (self.dir / "node.toml").write_text(f"etcd = {json.dumps(etcd)}\n")

    def _spawn(self, name, *command):
        if command[0] == PROGRAM:
            command = [word for word in command if not str(word).startswith("--etcd=")] + [
                f"--config={self.dir}/node.toml"
            ]
        super()._spawn(name, *command)

    def start_member(self, n, members, *flags, scheme="http"):
        """Member n of etcd has the address 127.0.0.n."""
        url, peer = (
            f"{scheme}://127.0.0.{n}:{self.port}",
            lambda n: f"http://127.0.0.{n}:{self.port + 1}",
        )
        self._spawn(
            f"e{n}",
            "etcd",
            f"--name=e{n}",
            f"--data-dir={self.dir}/e{n}",
            "--logger=zap",
            f"--listen-client-urls={url}",
            f"--advertise-client-urls={url}",
            f"--listen-peer-urls={peer(n)}",
            f"--initial-advertise-peer-urls={peer(n)}",
            "--initial-cluster=" + ",".join(f"e{m}={peer(m)}" for m in members),
            *flags,
        )
        return url

    def etcdctl(self, members, *words):
        """Tries until it works, because etcd refuses to change its members for some seconds after
        the last change."""
        command = [
            "etcdctl",
            "--endpoints=" + ",".join(f"127.0.0.{n}:{self.port}" for n in members),
            *words,
        ]
        return until(
            lambda: (
                (done := subprocess.run(command, capture_output=True, text=True)).returncode == 0
                and done
            )
        ).stdout


# Each new member of etcd has a new address. The operator puts that into the nodes' configuration,
# and restarts none of them.


@pytest.mark.parametrize("case", ["new_addresses", "control_with_the_same_addresses"])
@pytest.mark.takes(90)
def test_the_cluster_serves_after_etcds_members_were_replaced_one_at_a_time(case):
    with Bare(racks=3) as site:
        members = [2, 3, 4]
        site.configure([site.start_member(n, members) for n in members])
        site.start(*site.racks)
        site.connect().create("s").append(b"a", critical=True)

        for old in list(members):
            new = old + 3 if case == "new_addresses" else old
            (id,) = (
                line.split(",")[0]
                for line in site.etcdctl(members, "member", "list").splitlines()
                if f" e{old}," in line
            )
            members.remove(old)
            site.etcdctl(members, "member", "remove", id)
            site.kill(f"e{old}")
            shutil.rmtree(site.dir / f"e{old}")
            site.etcdctl(
                members,
                "member",
                "add",
                f"e{new}",
                f"--peer-urls=http://127.0.0.{new}:{site.port + 1}",
            )
            members.append(new)
            site.start_member(new, members, "--initial-cluster-state=existing")
            site.etcdctl(members, "endpoint", "health")
            site.configure([f"127.0.0.{n}:{site.port}" for n in members])
            time.sleep(15)  # Time for the nodes to notice.

        assert site.connect(20).resume("s").read(0) == b"a"


def test_a_running_node_follows_its_file_but_not_to_another_etcd_or_into_a_mistake():
    with Bare(racks=3) as site:
        members = [2, 3, 4]
        ours = [site.start_member(n, members) for n in members]
        foreign = site.start_member(9, [9])
        site.configure(ours[:1])
        site.start(*site.racks)
        site.connect().create("s").append(b"a", critical=True)

        for etcd, logged in (
            ([foreign], "another etcd"),
            (["no port"], "keeping the old members"),
            (ours, f"member at {ours[1]}"),
            (ours, f"member at {ours[2]}"),
        ):
            site.configure(etcd)
            until(lambda: all(logged in site.log(i) for i in site.racks))
            site.connect(30).resume("s").close()
        site.kill("e2")
        site.connect(30).create("new").close()
        assert [i for i in site.racks if '"event":"alarm"' in site.log(i)] == []


# The operator runs `shardkeep certs DIR` again, and copies the new files. etcd.pem must keep its
# hosts. Open connections would hide a mistake until etcd or a node restarts.


def secure(site):
    """Starts etcd and the nodes as in docs/operating/index.md. Each node has its own copy of the
    keys."""
    tls = site.dir / "tls"
    run("certs", tls, "--etcd-hosts=127.0.0.2")
    shutil.copytree(tls, site.dir / "tls-etcd")
    site.configure(
        [
            site.start_member(
                2,
                [2],
                "--client-cert-auth",
                f"--trusted-ca-file={site.dir}/tls-etcd/ca.pem",
                scheme="https",
                *(
                    f"--{flag}-file={site.dir}/tls-etcd/etcd.{end}"
                    for flag, end in (("cert", "pem"), ("key", "key"))
                ),
            )
        ]
    )
    for i in site.racks:
        site.flags[i]["tls"] = shutil.copytree(tls, site.dir / f"tls-{i}")
    site.start(*site.racks)
    token = run("token", tls, "--tenant=acme")
    return tls, lambda timeout: shardkeep.connect(
        site.seeds, tls=str(tls / "ca.pem"), token=token, timeout=timeout
    )


def distribute(site, machines, *files):
    for machine in machines:
        for file in files:
            shutil.copy(site.dir / "tls" / file, site.dir / f"tls-{machine}")


@pytest.mark.parametrize("case", ["as_documented", "control_with_the_hosts_given_again"])
@pytest.mark.takes(25)
def test_the_cluster_serves_after_its_certificates_were_renewed(case):
    with Bare(racks=3) as site:
        tls, connect = secure(site)
        connect(10).create("s").append(b"a", critical=True)

        run("certs", tls, *["--etcd-hosts=127.0.0.2"] * (case != "as_documented"))
        distribute(site, site.racks, "node.pem", "node.key")
        distribute(site, ["etcd"], "etcd.pem", "etcd.key")
        site.stop("e2")
        site._spawn("e2", *site.processes["e2"].args)

        assert connect(20).resume("s").read(0) == b"a"


# Once a token is revoked, calls fail as *denied* without waiting for their deadlines. Here the
# reads begin while only some nodes have the new keys.


@pytest.mark.parametrize("case", ["while_the_file_is_being_copied", "control_after_it"])
@pytest.mark.takes(25)
def test_a_read_is_denied_soon_after_its_token_is_revoked(case):
    with Bare() as site, ThreadPoolExecutor(8) as pool:
        tls, connect = secure(site)
        sessions = [connect(20).create(f"s{i}") for i in range(8)]
        for session in sessions:
            session.append(os.urandom(100_000))

        run("keys", tls, "--add")
        run("keys", tls, "--retire")
        distribute(
            site,
            site.racks[: 5 if case == "while_the_file_is_being_copied" else None],
            "token.keys",
        )
        time.sleep(1.5)
        reads = [pool.submit(session.read, 0) for session in sessions]
        time.sleep(2)
        distribute(site, site.racks, "token.keys")

        assert [
            read.exception()
            for read in reads
            if not isinstance(read.exception(), shardkeep.Denied | None)
        ] == []


# The 32 other nodes that the client has met are silent. To try each before the seed would outlast
# the default timeout.


@pytest.mark.parametrize("case", ["switched_off", "control_where_they_refuse_connections"])
@pytest.mark.takes(60)
def test_an_idle_client_finds_the_cluster_through_its_living_seed(case):
    with Site(racks=3, memory="8MiB") as site, ThreadPoolExecutor(24) as pool:
        old = range(3, 37)
        site.start(*old)
        for i in site.racks:
            site.run("drain", f"rack-{i}")
        clients = [shardkeep.connect(f"{site.address(0)},{site.address(3)}") for _ in range(24)]
        for client in clients:
            for _ in range(12):
                client.create("earlier").append(b"a", critical=True)
                client.delete("earlier")

        site.seeds = site.address(0)
        for verb, racks in ("undrain", site.racks), ("drain", old):
            for i in racks:
                site.run(verb, f"rack-{i}")
        for n in range(len(clients)):
            site.connect().create(f"s{n}").close()
        for i in old:
            site.processes[i].send_signal(
                signal.SIGSTOP if case == "switched_off" else signal.SIGKILL
            )
        until(lambda: site.report()["nodes_up"] == 3, 90)
        time.sleep(15)

        resumes = [pool.submit(client.resume, f"s{n}") for n, client in enumerate(clients)]
        assert [resume.exception() for resume in resumes if resume.exception()] == []
