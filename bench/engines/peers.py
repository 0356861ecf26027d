"""A Redis and a Mooncake store on loopback. Each keeps one copy, and survives no failure."""

import importlib.util
import os
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

REDIS_PORT, _MASTER_PORT = 7650, 7651
_SEGMENTS, _SEGMENT_BYTES = 4, 512 << 20
MOONCAKE = {
    "master_server_address": f"127.0.0.1:{_MASTER_PORT}",
    "metadata_server": "P2PHANDSHAKE",
    "local_hostname": "127.0.0.1",
    "protocol": "tcp",
    "global_segment_size": 0,  # A page in the engine's own process would cross no socket.
}
# The settings that make Mooncake fastest over TCP, as in lab/compare/mooncake_store.py.
_ENVIRONMENT = {
    "MC_FORCE_TCP": "1",
    "MC_TCP_BIND_ADDRESS": "127.0.0.1",
    "MC_TCP_ENABLE_CONNECTION_POOL": "1",
    "MC_TCP_SLICE_SIZE": str(2 << 20),
    "MC_STORE_CLIENT_METRIC": "0",
    "MC_LOG_LEVEL": "ERROR",
    "GLOG_minloglevel": "2",
}
_SEGMENT = f"""
from mooncake.store import MooncakeDistributedStore
store = MooncakeDistributedStore()
master = "127.0.0.1:{_MASTER_PORT}"
assert not store.setup("127.0.0.1", "P2PHANDSHAKE", {_SEGMENT_BYTES}, 1 << 24, "tcp", "", master)
input("ready\\n")
"""


@contextmanager
def _running(*command: object) -> Iterator[Any]:
    words = list(map(str, command))
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.kill()


def _await_port(process: Any, port: int) -> None:
    while process.poll() is None:
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) == 0:
                return
        time.sleep(0.05)
    raise RuntimeError(f"{process.args[0]} did not start")


@contextmanager
def redis() -> Iterator[None]:
    flags = ["--bind", "127.0.0.1", "--port", REDIS_PORT, "--save", "", "--loglevel", "warning"]
    flags += ["--io-threads", 4, "--io-threads-do-reads", "yes"]
    with _running("redis-server", *flags) as server:
        _await_port(server, REDIS_PORT)
        yield


@contextmanager
def mooncake() -> Iterator[None]:
    os.environ.update(_ENVIRONMENT)
    package: Any = importlib.util.find_spec("mooncake")
    program = Path(package.origin).with_name("mooncake_master")
    program.chmod(0o755)
    flags = ["--rpc_address=127.0.0.1", f"--rpc_port={_MASTER_PORT}", "--metrics_host=127.0.0.1"]
    with ExitStack() as processes:
        _await_port(processes.enter_context(_running(program, *flags)), _MASTER_PORT)
        for _ in range(_SEGMENTS):
            segment = processes.enter_context(_running(sys.executable, "-c", _SEGMENT))
            assert b"ready\n" in segment.stdout
        yield
