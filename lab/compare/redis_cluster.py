"""Runs Redis Cluster with four copies of every key, in four racks.

docs/testing/comparison.md explains the settings.
"""

import os
import socket
from dataclasses import dataclass

from lab.backends.processes import wait_until
from lab.errors import LabError

_SLOTS = 16384
_FIRST_PORT = 7500
_START_TIMEOUT_S = 60

_SETTINGS = {
    "save": "",
    "appendonly": "no",
    "protected-mode": "no",  # It listens on loopback alone, but not on 127.0.0.1.
    "cluster-enabled": "yes",
    "cluster-node-timeout": 500,  # Milliseconds: as short as etcd's election timeout here.
    "cluster-require-full-coverage": "no",
    "cluster-allow-reads-when-down": "yes",
    "cluster-allow-replica-migration": "no",
    "cluster-replica-validity-factor": 0,
    "repl-diskless-sync-delay": 0,
    "repl-diskless-load": "on-empty-db",
    "client-output-buffer-limit": "replica 0 0 0",
    "disable-thp": "no",
}


@dataclass(frozen=True)
class Server:
    ip: str
    port: int

    def ask(self, *words) -> str:
        """For commands whose reply is a single line or a single string."""
        with socket.create_connection((self.ip, self.port), timeout=10) as connection:
            connection.sendall(" ".join(map(str, words)).encode() + b"\r\n")
            reply = connection.makefile("rb")
            line = reply.readline().decode().strip()
            if line.startswith("-"):
                raise LabError(f"Redis refused {words}: {line}")
            return reply.read(int(line[1:])).decode() if line.startswith("$") else line[1:]

    def info(self, *words) -> dict:
        return dict(line.split(":", 1) for line in self.ask(*words).splitlines() if ":" in line)


class RedisCluster:
    """A primary and three replicas on every host, so that it can use every core."""

    NAME = "redis"
    SERVERS_PER_HOST = 4
    COPIES = 4
    MODES = ("primaries", "replicas")

    def __init__(self, scenario, testbed, programs, tuning):
        self._scenario, self._testbed, self._programs = scenario, testbed, programs
        self._settings = _SETTINGS | tuning
        self._environment = {"MALLOC_CONF": "thp:always"} | os.environ
        self._processes = {}  # Host -> those on it.
        self._shards = []  # The servers of each, the primary first.

    def start(self):
        hosts = [host for row in zip(*self._scenario.layout.racks) for host in row]
        shards = len(hosts) * self.SERVERS_PER_HOST // self.COPIES
        for shard in range(shards):
            first = shard * len(hosts) // shards
            homes = (hosts[(first + copy) % len(hosts)] for copy in range(self.COPIES))
            self._shards.append([self._start_server(host) for host in homes])
        self._await("start", _accepts_calls)
        self._join()
        if not self._scenario.workload.events:  # Spare it the gossip, and needless failovers.
            for server in self._servers():
                server.ask("CONFIG", "SET", "cluster-node-timeout", 60_000)

    def seeds(self):
        return [f"{server.ip}:{server.port}" for server in self._servers()]

    def start_worker(self, name):
        return self._testbed.processes.start(name, [self._programs.redis_load], piped=True)

    def servers_on(self, host):
        return self._processes[host]

    def memory_bytes(self):
        return sum(int(server.info("INFO", "memory")["used_memory"]) for server in self._servers())

    def _start_server(self, host):
        neighbours = self._processes.setdefault(host, [])
        server = Server(self._testbed.network.ip(host), _FIRST_PORT + len(neighbours))
        name = f"redis-{host.name}-{server.port}"
        (folder := self._testbed.disk / name).mkdir()
        own = dict.fromkeys(("bind", "bind-source-addr", "cluster-announce-ip"), server.ip)
        command = ["redis-server"]
        for key, value in (self._settings | own | {"port": server.port, "dir": folder}).items():
            command += [f"--{key}", *str(value).split(" ")]
        neighbours.append(self._testbed.processes.start(name, command, env=self._environment))
        return server

    def _join(self):
        servers, count = self._servers(), len(self._shards)
        for shard, (primary, *_) in enumerate(self._shards):
            first, end = (_SLOTS * n // count for n in (shard, shard + 1))
            primary.ask("CLUSTER", "ADDSLOTSRANGE", first, end - 1)
        for number, server in enumerate(servers):
            server.ask("CLUSTER", "SET-CONFIG-EPOCH", number + 1)
        for number, server in enumerate(servers):  # Gossip alone would take many seconds.
            for other in servers[:number]:
                server.ask("CLUSTER", "MEET", other.ip, other.port)
        self._await("meet", lambda server: _count_known(server, "master") == len(servers))
        for primary, *replicas in self._shards:
            for replica in replicas:
                replica.ask("CLUSTER", "REPLICATE", primary.ask("CLUSTER", "MYID"))
        self._await("replicate", lambda server: _count_known(server, "master") == count)
        self._await("serve", _serves)

    def _servers(self):
        return [server for shard in self._shards for server in shard]

    def _await(self, what, is_done):
        waiting = self._servers()

        def all_done():
            for process in self._testbed.processes.all:
                process.check_alive()
            waiting[:] = [server for server in waiting if not is_done(server)]
            return not waiting

        if not wait_until(all_done, _START_TIMEOUT_S, gap_s=0.2):
            raise LabError(f"{len(waiting)} Redis servers did not {what}")


class LeanRedisCluster(RedisCluster):
    """One server on every host: less CPU and memory for each byte, but fewer bytes a second."""

    NAME = "redis-lean"
    SERVERS_PER_HOST = 1
    MODES = ("primaries",)


def _accepts_calls(server):
    try:
        return server.ask("PING") == "PONG"
    except OSError:
        return False


def _count_known(server, flag):
    lines = server.ask("CLUSTER", "NODES").splitlines()
    return sum(flag in line.split()[2].split(",") for line in lines)


def _serves(server):
    in_step = server.info("INFO", "replication").get("master_link_status", "up") == "up"
    return in_step and server.info("CLUSTER", "INFO")["cluster_state"] == "ok"
