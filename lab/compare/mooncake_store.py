"""Runs Mooncake Store over TCP with four replicas. See docs/testing/comparison.md."""

import os
import socket
import urllib.request
from pathlib import Path

from lab.backends.processes import wait_until
from lab.errors import LabError

from .worker import Worker, answers

_MASTER_PORT, _METRICS_PORT, _METADATA_PORT = 7600, 7601, 7602
_START_TIMEOUT_S = 30
_SCRIPT = Path(__file__).with_name("mooncake_worker.py")
_HEADROOM = 2  # Placement is random, and a full store evicts.

_ENVIRONMENT = {
    "MC_FORCE_TCP": "1",
    "MC_TCP_ENABLE_CONNECTION_POOL": "1",
    "MC_TCP_SLICE_SIZE": str(2 << 20),
    "MC_TCP_PROGRESS_TIMEOUT_SEC": "1",
    "MC_TCP_STATUS_TIMEOUT_SEC": "1",
    "MC_STORE_CLIENT_METRIC": "0",
    "MC_LOG_LEVEL": "WARNING",
}


class MooncakeStore:
    NAME = "mooncake"
    COPIES = 4
    MODES = ("replicas",)

    def __init__(self, scenario, testbed, programs, tuning):
        self._scenario, self._testbed, self._programs = scenario, testbed, programs
        self._environment = os.environ | _ENVIRONMENT | tuning
        self._master_ip = testbed.network.ip(scenario.layout.hosts[0])
        self._segments = {}  # Host -> the process that lends its memory.

    def start(self):
        self._start_master()
        hosts = self._scenario.layout.hosts
        stored = self.COPIES * sum(plan.preload_bytes for plan in self._scenario.sessions)
        share = _HEADROOM * stored // len(hosts)
        segment_bytes = max(share, self._scenario.workload.cluster.node_memory) >> 21 << 21
        for host in hosts:
            ip = self._testbed.network.ip(host)
            self._segments[host] = self._start(f"mooncake-{host.name}", ip, segment_bytes)
        answers(list(map(Worker, self._segments.values())))

    def seeds(self):
        return []  # Every process is told of the master when it starts.

    def start_worker(self, name):
        return self._start(name, self._master_ip, 0)

    def servers_on(self, host):
        return [self._segments[host]]  # The one master is spared.

    def memory_bytes(self):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(f"http://{self._master_ip}:{_METRICS_PORT}/metrics", timeout=10) as page:
            lines = [line.split() for line in page.read().decode().splitlines()]
        return next(float(line[1]) for line in lines if line[:1] == ["master_allocated_bytes"])

    def _start_master(self):
        flags = {
            "rpc_address": self._master_ip,
            "rpc_port": _MASTER_PORT,
            "metrics_host": self._master_ip,
            "metrics_port": _METRICS_PORT,
            "enable_http_metadata_server": "true",
            "http_metadata_server_host": self._master_ip,
            "http_metadata_server_port": _METADATA_PORT,
            "client_ttl": 2 if self._scenario.workload.events else 60,  # Heartbeats are 1 s apart.
        }
        command = [self._programs.mooncake_master, *(f"--{k}={v}" for k, v in flags.items())]
        master = self._testbed.processes.start("mooncake-master", command, env=self._environment)

        def listens():
            master.check_alive()
            with socket.socket() as probe:
                return probe.connect_ex((self._master_ip, _MASTER_PORT)) == 0

        if not wait_until(listens, _START_TIMEOUT_S):
            raise LabError(f"Mooncake's master did not start:\n{master.log_tail()}")

    def _start(self, name, ip, segment_bytes):
        master = f"{self._master_ip}:{_MASTER_PORT}"
        metadata = f"http://{self._master_ip}:{_METADATA_PORT}/metadata"
        command = [self._programs.mooncake_python, _SCRIPT, self._programs.content]
        command += [master, metadata, ip, segment_bytes]
        environment = self._environment | {"MC_TCP_BIND_ADDRESS": ip, "no_proxy": self._master_ip}
        return self._testbed.processes.start(name, command, piped=True, env=environment)
