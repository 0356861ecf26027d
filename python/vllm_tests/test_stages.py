"""Real servers with two pipeline stages."""

from pathlib import Path

import pytest
import shardkeep
import tiny_server
from tiny_server import CHUNK_TOKENS, Server, make_model, tokens

# Each worker rounds the host buffer down to whole rows, and the first makes its file. vLLM fails by
# itself if the other wants a larger one, so this is a multiple of the rows of both one and three layers.
HOST_BYTES = 3 * (64 << 20)


@pytest.fixture
def start(tmp_path):
    def start(partition, first=""):
        more = {"VLLM_PP_LAYER_PARTITION": partition, "PYTHONPATH": path, "FIRST_STAGE": first}
        return Server(
            model, cluster.seeds, flags=flags, environment=more, host_bytes=HOST_BYTES, timeout=300
        )

    model = make_model(tmp_path / "model")
    flags = ["--distributed-executor-backend=mp", "--pipeline-parallel-size=2"]
    flags += ["--worker-cls=stages_on_cpu.Worker"]
    path = f"{Path(__file__).parent}:{tiny_server._ENVIRONMENT['PYTHONPATH']}"
    with shardkeep.LocalCluster(racks=14, memory="48MiB") as cluster:
        yield start


@pytest.mark.parametrize("first", ["0", "1"])
def test_unequal_stages_are_refused(start, first):
    """Each would lay the host buffer out by its own layers."""
    with (
        start("3,1", first) as server,
        pytest.raises(RuntimeError, match=r"Invalid: worker 1 lays"),
    ):
        server.wait()


def test_equal_stages_share_their_cache(start):
    prompt, answers = tokens(1, 2 * CHUNK_TOKENS + 40), []
    for _ in range(2):
        with start("2,2") as server:
            server.wait()
            answers.append(server.generate(prompt, 20))
            server.settle()
    assert answers[1][:2] == (answers[0].tokens, 2 * CHUNK_TOKENS)
