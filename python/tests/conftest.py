"""The installed package, against real clusters."""

import ast
import os
import runpy
import select
import subprocess
import sys
import textwrap
import threading
import time
import uuid
from contextlib import ExitStack
from pathlib import Path

import faults
import pytest
import shardkeep

ROOT = Path(__file__).resolve().parents[2]
pytest_configure = runpy.run_path(str(ROOT / "tests/own_session.py"))["pytest_configure"]


@pytest.fixture(autouse=True, scope="session")
def one_parse_at_a_time():
    """Building a graph calls `ast.parse`. In Debian 12's Python that raises a SystemError if one
    thread calls it while the collector of cycles has interrupted another's call (gh-106905)."""
    parse, lock = ast.parse, threading.RLock()

    def parse_alone(*arguments, **options):
        with lock:
            return parse(*arguments, **options)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ast, "parse", parse_alone)
        yield


@pytest.fixture(scope="session")
def cluster():
    with shardkeep.LocalCluster(racks=14) as cluster:
        yield cluster


@pytest.fixture
def own_cluster():
    """For a test that does harm. Every session has a slot in each of its racks."""
    with shardkeep.LocalCluster(racks=14, memory="16MiB") as cluster:
        yield cluster


@pytest.fixture
def paused(own_cluster):
    return lambda: faults.frozen(own_cluster)


@pytest.fixture
def wipe(own_cluster):
    """Kills every node, starts it again with empty memory, and waits until writes work."""
    restarted = []

    def takes_writes():
        assert all(process.poll() is None for process in restarted), "a node did not start"
        with own_cluster.connect(timeout=5) as client:
            try:
                client.create(uuid.uuid4().hex).append(b"x", critical=True)
            except shardkeep.Error as error:
                print(error)
                return False
        return True

    def wipe():
        pids = [node["pid"] for node in own_cluster.nodes]
        commands = [Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1] for pid in pids]
        exits = [os.pidfd_open(pid) for pid in pids]
        own_cluster.kill_racks(own_cluster.racks)
        for descriptor in exits:  # Only then are its port and its locks free.
            exit_watch = select.poll()  # select() refuses descriptors from 1024 on.
            exit_watch.register(descriptor)
            exit_watch.poll()
            os.close(descriptor)
        for node, command in zip(own_cluster.nodes, commands):
            Path(node["arena"]).unlink()
            restarted.append(subprocess.Popen(command))
        deadline = time.monotonic() + 120
        while not takes_writes():
            assert time.monotonic() < deadline
            time.sleep(0.05)

    yield wipe
    for process in restarted:
        process.kill()
        process.wait()


@pytest.fixture
def client(cluster):
    with cluster.connect() as client:
        yield client


@pytest.fixture
def new_client(cluster):
    """Makes clients, and closes them after the test. Each has some dozens of connections."""
    with ExitStack() as clients:
        yield lambda: clients.enter_context(cluster.connect())


@pytest.fixture
def name(cluster):
    """A prefix of the test's own."""
    name = uuid.uuid4().hex
    yield name
    with cluster.connect() as client:
        for left in client.sessions(name):
            client.delete(left)


@pytest.fixture
def session(client, name):
    with client.create(name) as session:
        yield session


@pytest.fixture
def script(tmp_path):
    """Runs a program in an interpreter of its own, and returns what it printed."""

    def run(source, *arguments, code=0):
        command = [sys.executable, "-c", textwrap.dedent(source), *arguments]
        done = subprocess.run(
            command, capture_output=True, text=True, timeout=300, cwd=tmp_path, check=False
        )
        assert (done.returncode, done.stderr) == (code, "")
        return done.stdout

    return run
