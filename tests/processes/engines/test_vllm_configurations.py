"""Configurations of vLLM in which the tier serves the cache of another request."""

import json
import os
import signal
import subprocess
import sys
import time
import uuid
from contextlib import contextmanager, suppress

import pytest
import shardkeep
from isolation import require_namespaces
from rig import ROOT

pytestmark = pytest.mark.torch


@pytest.fixture
def cluster():
    with shardkeep.LocalCluster(racks=14, memory="48MiB") as cluster:
        yield cluster


# ---- No request is answered from another user's image -------------------------------------------
# With --no-enable-prefix-caching and --mm-processor-cache-gb=0, vLLM does not hash an image. It
# names it by a counter, "renderer0-mm-1-image-0", which every server and every restart repeats.

OWN_SHM = ["unshare", "-m", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "sh"]
DESCRIBE_AN_IMAGE = """
import json, sys, uuid
from PIL import Image
from vllm import LLM, SamplingParams

model, seeds, colour, caching = sys.argv[1:]
tier = {"type": "ShardkeepTier", "module_path": "shardkeep.vllm", "seeds": seeds}
extra = {"spec_name": "CpuTieringSpec", "spec_module_path": "cpu_offloading",
         "cpu_bytes_to_use": 64 << 20, "secondary_tiers": [tier]}
engine = LLM(model, enable_prefix_caching=caching == "True", mm_processor_cache_gb=0,
             enforce_eager=True, dtype="float32", max_model_len=1024, block_size=128,
             kv_cache_memory_bytes=64 << 20, distributed_executor_backend="uni",
             kv_transfer_config={"kv_connector": "OffloadingConnector", "kv_role": "kv_both",
                                 "kv_connector_extra_config": extra})

def ask(**more):
    request = {"prompt": "<image> w1 w2", "multi_modal_data": {"image": Image.new("RGB", (224, 224), colour)}}
    (done,) = engine.generate(request | more, SamplingParams(temperature=0, max_tokens=24, ignore_eos=True))
    return done.outputs[0].token_ids

print("ANSWERS", json.dumps({"given": ask(), "recomputed": ask(cache_salt=uuid.uuid4().hex)}))
"""


@pytest.fixture
def tiny(monkeypatch):
    pytest.importorskip("vllm")
    require_namespaces()
    monkeypatch.syspath_prepend(ROOT / "examples/vllm_on_cpu")
    return __import__("tiny_server")


def make_llava(folder):
    import safetensors.torch
    import tokenizers
    import torch
    import transformers as t

    words = ["<unk>", "<image>", *(f"w{number}" for number in range(1022))]
    words = tokenizers.Tokenizer(
        tokenizers.models.WordLevel(dict(zip(words, range(1024))), "<unk>")
    )
    words.pre_tokenizer = tokenizers.pre_tokenizers.WhitespaceSplit()
    tokenizer = t.PreTrainedTokenizerFast(
        tokenizer_object=words, extra_special_tokens={"image_token": "<image>"}
    )
    t.LlavaProcessor(
        t.CLIPImageProcessor(),
        tokenizer,
        patch_size=14,
        num_additional_image_tokens=1,
        vision_feature_select_strategy="default",
    ).save_pretrained(folder)
    shape = {
        "hidden_size": 256,
        "intermediate_size": 512,
        "num_hidden_layers": 2,
        "num_attention_heads": 4,
        "initializer_range": 0.2,
    }
    config = t.LlavaConfig(
        vision_config=t.CLIPVisionConfig(**shape, patch_size=14),
        image_token_index=1,
        text_config=t.LlamaConfig(**shape, vocab_size=1024),
        image_seq_length=256,
    )
    torch.manual_seed(0)
    t.LlavaForConditionalGeneration(config).save_pretrained(folder)
    weights = safetensors.torch.load_file(path := folder / "model.safetensors")
    renamed = {
        k.replace("vision_tower.", "vision_tower.vision_model."): v.clone()
        for k, v in weights.items()
    }
    safetensors.torch.save_file(renamed, path)  # Under the names that vLLM expects.
    return folder


@pytest.mark.parametrize("caching", [False, True], ids=["no prefix caching", "control"])
@pytest.mark.takes(100)
def test_vllm_describes_the_image_that_it_was_given(tiny, cluster, tmp_path, caching):
    model, answers = make_llava(tmp_path / "model"), {}
    env = (
        os.environ
        | tiny._ENVIRONMENT
        | {"VLLM_ENABLE_V1_MULTIPROCESSING": "0", "VLLM_CACHE_ROOT": str(tmp_path)}
    )
    for colour in ("red", "blue"):  # Each is the first request of a server of its own.
        command = [
            *OWN_SHM,
            sys.executable,
            "-c",
            DESCRIBE_AN_IMAGE,
            model,
            cluster.seeds,
            colour,
            str(caching),
        ]
        done = subprocess.run(
            command, env=env, capture_output=True, text=True, timeout=tiny.TIMEOUT_S
        )
        if "shardkeep._errors.Invalid" in done.stderr and not caching:
            return  # To refuse such an engine is a cure.
        assert "ANSWERS" in done.stdout, done.stderr
        answers[colour] = json.loads(done.stdout.partition("ANSWERS")[2].splitlines()[0])
    assert answers["red"]["recomputed"] != answers["blue"]["recomputed"]
    assert answers["blue"]["given"] == answers["blue"]["recomputed"], (
        f"red gave {answers['red']['given']}"
    )


# ---- No engine on several machines answers from another prompt's KV cache -----------------------
# Each machine has a host buffer of its own, and the tier moves only that of the first. vLLM 0.36
# refuses such an engine, and 0.32 does not.

# examples/vllm_on_cpu/cpu_offloading.py, with the worker's rank as TieringOffloadingSpec passes it.
RANKED_SPEC = """
from cpu_offloading import CopyWorker, SharedOffloadRegion, TieringOffloadingSpec

class Spec(TieringOffloadingSpec):
    def get_worker(self, kv_caches):
        region = SharedOffloadRegion(self.config.engine_id, self.num_chunks, self.config.parallel.rank,
                                     self.kv_bytes_per_chunk, self.cpu_page_size_per_worker)
        return CopyWorker(kv_caches, region)
"""
# `vllm serve`, whose own entry point does not start in the build for CPUs.
SERVE = """
from vllm.entrypoints.cli.serve import FlexibleArgumentParser, ServeSubcommand
parser = FlexibleArgumentParser()
ServeSubcommand().subparser_init(parser.add_subparsers())
ServeSubcommand.cmd(parser.parse_args())
"""


@contextmanager
def two_ranks(tiny, folder, seeds, machines):
    """A server with --tensor-parallel-size=2, or None if it refuses. A machine is a /dev/shm."""
    (folder / "ranked.py").write_text(RANKED_SPEC)
    tier = {"type": "ShardkeepTier", "module_path": "shardkeep.vllm", "seeds": seeds}
    extra = {
        "spec_name": "Spec",
        "spec_module_path": "ranked",
        "cpu_bytes_to_use": 64 << 20,
        "offload_prompt_only": False,
        "secondary_tiers": [tier],
    }
    connector = {
        "kv_connector": "OffloadingConnector",
        "kv_role": "kv_both",
        "engine_id": uuid.uuid4().hex,
        "kv_connector_extra_config": extra,
    }
    server = object.__new__(tiny.Server)
    server._socket, server._log = str(folder / "http"), folder / "log"
    command = [
        *OWN_SHM,
        sys.executable,
        "-c",
        SERVE,
        "serve",
        tiny.make_model(folder / "model"),
        "--enforce-eager",
        "--skip-tokenizer-init",
        "--dtype=float32",
        "--max-model-len=4096",
        "--block-size=128",
        f"--kv-cache-memory-bytes={64 << 20}",
        "--tensor-parallel-size=2",
        "--distributed-executor-backend=mp",
        f"--nnodes={machines}",
        "--master-addr=127.0.0.1",
        f"--kv-transfer-config={json.dumps(connector)}",
    ]
    roles = [
        [f"--uds={server._socket}", "--enable-prompt-tokens-details"],
        ["--node-rank=1", "--headless"],
    ]
    env = os.environ | tiny._ENVIRONMENT | {"VLLM_CACHE_ROOT": str(folder)}
    env["PYTHONPATH"] += f":{folder}"
    with server._log.open("a") as log:
        processes = [
            subprocess.Popen(
                command + role, stdout=log, stderr=log, env=env, start_new_session=True
            )
            for role in roles[:machines]
        ]
    try:
        deadline = time.monotonic() + tiny.TIMEOUT_S
        while processes[0].poll() is None and "Application startup complete" not in server.log():
            assert time.monotonic() < deadline
            time.sleep(0.2)
        started = processes[0].poll() is None
        assert started or "shardkeep._errors.Invalid" in server.log(), server.log()
        yield server if started else None
    finally:
        for process in processes:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()


@pytest.mark.parametrize("machines", [2, 1], ids=["two machines", "control"])
@pytest.mark.takes(100)
def test_vllm_on_several_machines_loads_the_prompts_own_cache(tiny, cluster, tmp_path, machines):
    with two_ranks(tiny, tmp_path, cluster.seeds, machines) as server:
        if server is None and machines > 1:
            return  # To refuse such an engine is a cure.
        answers = []
        for user in ("alice", "bob", "alice"):
            answers.append(server.generate(tiny.tokens(user, 650), 24, salt=user))
            server.settle()
            server.forget()  # As if the next request came after many others, or after a restart.
        assert answers[2].tokens == answers[0].tokens
        assert machines > 1 or answers[2].cached == 640
