"""Real servers of LMCache, each with a real vLLM on a CPU, as the guide configures them."""

import json
import random
import re
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from test_lmcache import until
from tiny_server import CHUNK_TOKENS, Server, make_model, tokens

GUIDE = (Path(__file__).parents[2] / "docs/guides/lmcache.md").read_text()


def start_machine(stack, model, seeds, port):
    adapter, connector = map(json.loads, re.findall(r"```json\n(.*?)```", GUIDE, re.DOTALL))
    adapter["adapter_params"] |= {"seeds": seeds, "timeout": 300}
    connector["kv_connector_extra_config"] |= {
        "lmcache.mp.host": "tcp://127.0.0.1",
        "lmcache.mp.port": port,
        "lmcache.mp.heartbeat_interval": 600,  # It is also the time limit of a heartbeat.
    }
    command = [
        *(sys.executable, "-m", "lmcache.cli.main", "server", "--supported-transfer-mode=auto"),
        *("--host=127.0.0.1", "--http-host=127.0.0.1", f"--http-port={port + 1}"),
        *(f"--port={port}", f"--chunk-size={CHUNK_TOKENS}", "--l1-size-gb=0.2", "--no-l1-use-lazy"),
        *("--worker-reap-timeout-seconds=3600", "--eviction-policy=LRU"),
        f"--l2-adapter={json.dumps(adapter)}",
    ]
    cache = stack.enter_context(subprocess.Popen(command))
    stack.callback(cache.kill)
    return cache, stack.enter_context(Server(model, seeds, connector=connector))


def test_another_machine_goes_on_after_one_dies_with_three_racks(own_cluster, tmp_path):
    model, client = make_model(tmp_path / "model"), own_cluster.connect()
    ports = random.SystemRandom().sample(range(10_000, 20_000, 2), 2)
    with ExitStack() as stack:
        (cache, first), (_, second) = [
            start_machine(stack, model, own_cluster.seeds, p) for p in ports
        ]
        first.wait()
        prompt = tokens(1, 1500)
        prompt += first.generate(prompt, 40).tokens + tokens(2, 600)
        expected = first.generate(prompt, 40).tokens
        chunks = len(prompt) // CHUNK_TOKENS
        until(lambda: sum(len(client.open(name)) for name in client.sessions()) >= chunks)

        first.kill()
        cache.kill()
        own_cluster.kill_racks(own_cluster.racks[:3])
        second.wait()
        # The engine then has the start of a pack, and LMCache looks up only the rest of it.
        assert second.generate(prompt[:400], 1).cached == 3 * CHUNK_TOKENS
        assert second.generate(prompt, 40)[:2] == (expected, chunks * CHUNK_TOKENS)
