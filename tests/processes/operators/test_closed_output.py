"""A command whose output nobody reads any more."""

import os
import subprocess
import uuid

import pytest
import shardkeep
from rig import PROGRAM


@pytest.fixture(scope="module")
def cluster():
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        yield cluster


@pytest.mark.parametrize("is_gone", [True, False], ids=["gone", "control"])
@pytest.mark.parametrize("output", [os.openpty, os.pipe], ids=["terminal", "pipe"])
def test_a_put_that_has_stored_its_file_succeeds_although_its_reader_is_gone(
    cluster, output, is_gone
):
    (reader, writer), name = output(), uuid.uuid4().hex
    command = [PROGRAM, "put", name, "-", "--seeds", cluster.seeds]
    put = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=writer)
    if is_gone:
        os.close(reader)
    put.communicate(b"once")
    assert cluster.connect().open(name).read(0) == b"once"
    assert put.returncode in (0, 7)
