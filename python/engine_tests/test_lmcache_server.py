"""Real servers of LMCache, each with a real vLLM on a CPU, as the guide configures them."""

import base64
import io
import json
import re
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import torch
from hub import Hub
from ports import reserved_port
from test_lmcache import until
from tiny_server import CHUNK_TOKENS, Server, make_adapter, make_model, tokens

GUIDE = (Path(__file__).parents[2] / "docs/guides/lmcache.md").read_text()


def start_machine(stack, model, seeds, flags=(), of_connector=None, environment=None):
    port = reserved_port()
    adapter, connector = map(json.loads, re.findall(r"```json\n(.*?)```", GUIDE, re.DOTALL))
    adapter["adapter_params"] |= {"seeds": seeds, "timeout": 300}
    connector |= of_connector or {}
    connector["kv_connector_extra_config"] |= {
        "lmcache.mp.host": "tcp://127.0.0.1",
        "lmcache.mp.port": port,
        "lmcache.mp.heartbeat_interval": 600,  # It is also the time limit of a heartbeat.
    }
    command = [
        *(sys.executable, "-m", "lmcache.cli.main", "server", "--supported-transfer-mode=auto"),
        *("--host=127.0.0.1", "--http-host=127.0.0.1", f"--http-port={reserved_port()}"),
        *(f"--port={port}", f"--chunk-size={CHUNK_TOKENS}", "--l1-size-gb=0.2", "--no-l1-use-lazy"),
        *("--worker-reap-timeout-seconds=3600", "--eviction-policy=LRU"),
        f"--l2-adapter={json.dumps(adapter)}",
    ]
    cache = stack.enter_context(subprocess.Popen(command))
    stack.callback(cache.kill)
    engine = Server(model, seeds, connector=connector, flags=flags, environment=environment)
    return cache, stack.enter_context(engine)


def test_another_machine_goes_on_after_one_dies_with_three_racks(own_cluster, tmp_path):
    model, client = make_model(tmp_path / "model"), own_cluster.connect()
    with ExitStack() as stack:
        (cache, first), (_, second) = [
            start_machine(stack, model, own_cluster.seeds) for _ in range(2)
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


def embeddings(count):
    torch.save(torch.randn(count, 256) / 5, file := io.BytesIO())
    return base64.b64encode(file.getvalue()).decode()


def test_adapters_and_embeddings_load_only_their_own_chunks(own_cluster, tmp_path):
    model, client = make_model(tmp_path / "model"), own_cluster.connect()
    adapter, prompt = make_adapter(tmp_path / "tuned"), tokens(1, 2 * CHUNK_TOKENS + 40)
    flags = ["--enable-prompt-embeds", "--enable-lora", f"--lora-modules=tuned={adapter}"]
    harmless = ["--max-num-seqs=7", "--seed=3", "--served-model-name=other", "--max-logprobs=5"]
    requests = [{"prompt": prompt}, {"prompt": prompt, "model": "tuned"}]
    requests += [{"prompt": None, "prompt_embeds": embeddings(len(prompt))} for _ in range(2)]
    with ExitStack() as stack:
        _, first = start_machine(stack, model, own_cluster.seeds, flags)
        _, second = start_machine(stack, model, own_cluster.seeds, flags + harmless)
        first.wait()
        answers = []
        for request in requests:
            answers.append(first.generate(count=20, **request))
            assert answers[-1].cached == 0
            chunks = 2 * len(answers)
            until(lambda: sum(len(client.open(name)) for name in client.sessions()) >= chunks)
        assert len({tuple(answer.tokens) for answer in answers}) == len(requests)

        second.wait()
        for request, answer in zip(requests, answers):
            assert second.generate(count=20, **request)[:2] == (answer.tokens, 2 * CHUNK_TOKENS)


def test_lmcaches_own_connector_is_served_nothing_and_the_log_says_why(
    own_cluster, tmp_path, capfd
):
    """Its keys are the same for the base model and an adapter, and for any two embeddings."""
    model, prompt = make_model(tmp_path / "model"), tokens(1, 2 * CHUNK_TOKENS + 40)
    adapter, client, log = make_adapter(tmp_path / "tuned"), own_cluster.connect(), []
    flags = ["--enable-prompt-embeds", "--enable-lora", f"--lora-modules=tuned={adapter}"]
    own = {"kv_connector_module_path": "lmcache.integration.vllm.lmcache_mp_connector"}

    def is_refused_or_stored():
        log.extend(capfd.readouterr())
        stored = sum(len(client.open(name)) for name in client.sessions())
        return "shardkeep.vllm.lmcache" in "".join(log) or stored >= 4

    with ExitStack() as stack:
        (_, first), (_, second) = [
            start_machine(stack, model, own_cluster.seeds, flags, own) for _ in range(2)
        ]
        first.wait()
        first.generate(prompt, 20)
        first.generate(None, 20, prompt_embeds=embeddings(len(prompt)))
        until(is_refused_or_stored)
        second.wait()
        requests = [{"prompt": prompt, "model": "tuned"}]
        requests += [{"prompt": None, "prompt_embeds": embeddings(len(prompt))}]
        given = [second.generate(count=20, **request)[:2] for request in requests]
        assert given == [second.generate(count=20, salt="new", **it)[:2] for it in requests]
    assert client.sessions() == [] and "shardkeep.vllm.lmcache" in "".join(log)


def test_a_model_on_a_hub_loads_only_the_chunks_of_its_commit(own_cluster, tmp_path):
    prompt, client, cached = tokens(1, 2 * CHUNK_TOKENS + 40), own_cluster.connect(), []
    with Hub() as hub:
        for machine, seed in enumerate((0, 1, 0)):
            hub.push("a/model", make_model(tmp_path / "model", seed=seed))
            environment = hub.environment(tmp_path / f"home-{machine}")
            with ExitStack() as stack:
                _, it = start_machine(stack, "a/model", own_cluster.seeds, environment=environment)
                it.wait()
                answer = it.generate(prompt, 20)
                until(lambda: sum(len(client.open(name)) for name in client.sessions()) >= 2)
                assert answer.tokens == it.recompute(prompt, 20).tokens
                cached.append(answer.cached)
    assert cached == [0, 0, 2 * CHUNK_TOKENS]
