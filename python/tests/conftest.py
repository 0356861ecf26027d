"""The installed package, against real clusters."""

import os
import signal
import subprocess
import sys
import textwrap
import uuid
from contextlib import contextmanager

import pytest
import shardkeep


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
    @contextmanager
    def pause():
        for node in own_cluster.nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        try:
            yield
        finally:
            for node in own_cluster.nodes:
                os.kill(node["pid"], signal.SIGCONT)

    return pause


@pytest.fixture
def client(cluster):
    with cluster.connect() as client:
        yield client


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
