"""Real vLLM servers on a CPU, with tiny models of random weights, for the demo and the tests."""

import http.client
import json
import os
import random
import socket
import subprocess
import sys
import tempfile
import time
import uuid
from collections import Counter
from itertools import product
from pathlib import Path
from typing import NamedTuple

import keeper
from prometheus_client.parser import text_string_to_metric_families

VOCABULARY = 1024
CHUNK_TOKENS = 128
TIMEOUT_S = 900  # For a start or an answer. It only keeps a hung server from hanging its caller.

_CACHE_BYTES = 256 << 20  # Each of the engine's KV cache and the host buffer: 32,768 tokens.
_ENVIRONMENT = {
    "DO_NOT_TRACK": "1",
    "GLOO_SOCKET_IFNAME": "lo",
    "HF_HUB_OFFLINE": "1",
    "OMP_NUM_THREADS": "1",
    "PYTHONPATH": f"{Path(__file__).parent}:{os.environ.get('PYTHONPATH', '')}".rstrip(":"),
    "VLLM_CPU_OMP_THREADS_BIND": "nobind",
    "VLLM_HOST_IP": "127.0.0.1",
    "VLLM_NO_USAGE_STATS": "1",
    "VLLM_SERVER_DEV_MODE": "1",  # For `forget`.
}


def make_model(folder, attention="full", seed=0):
    """Saves a Llama of 12 MB, or with `attention="sliding"` a Gemma 3 with windows of 256."""
    import torch
    import transformers

    shape = {
        "vocab_size": VOCABULARY,
        "hidden_size": 256,
        "intermediate_size": 512,
        "num_hidden_layers": 4,
        "num_attention_heads": 4,
        "num_key_value_heads": 4,
        "head_dim": 64,
        "max_position_embeddings": 32768,
        # With smaller weights or tied embeddings, the output hardly depends on the context.
        "initializer_range": 0.2,
        "tie_word_embeddings": False,
    }
    if attention == "full":
        config = transformers.LlamaConfig(**shape)
    else:
        layers = ["sliding_attention", "full_attention"] * 2
        config = transformers.Gemma3TextConfig(**shape, sliding_window=256, layer_types=layers)
    torch.manual_seed(seed)
    transformers.logging.disable_progress_bar()
    transformers.AutoModelForCausalLM.from_config(config).save_pretrained(folder)
    return folder


def make_adapter(folder, seed=0):
    """Saves a LoRA adapter for that Llama."""
    import safetensors.torch
    import torch

    folder.mkdir(exist_ok=True)
    torch.manual_seed(seed)
    modules, shapes = ["q_proj", "k_proj", "v_proj"], {"A": (8, 256), "B": (256, 8)}
    layers = [f"base_model.model.model.layers.{number}.self_attn" for number in range(4)]
    weights = {
        f"{layer}.{module}.lora_{side}.weight": torch.randn(shape) / 5
        for layer, module, (side, shape) in product(layers, modules, shapes.items())
    }
    safetensors.torch.save_file(weights, folder / "adapter_model.safetensors")
    config = {"peft_type": "LORA", "r": 8, "lora_alpha": 8, "target_modules": modules}
    (folder / "adapter_config.json").write_text(json.dumps(config))
    return folder


def tokens(seed, count):
    return random.Random(seed).choices(range(3, VOCABULARY), k=count)


class Answer(NamedTuple):
    tokens: list[int]
    cached: int  # Tokens of the prompt that were not computed.
    first_token_s: float


class Server:
    """Starts in the background, so that several can start at once. `wait` until it is ready."""

    def __init__(
        self,
        model,
        seeds,
        max_tokens=4096,
        connector=None,
        flags=(),
        environment=None,
        host_bytes=_CACHE_BYTES,
        **settings,
    ):
        """The `settings` are those of our tier. A `connector` takes the place of its one."""
        self._folder = tempfile.TemporaryDirectory(prefix="vllm-")
        self._socket = f"{self._folder.name}/http"
        self._log = Path(self._folder.name, "log")
        engine_id = uuid.uuid4().hex
        tier = {"type": "ShardkeepTier", "module_path": "shardkeep.vllm", "seeds": seeds}
        connector = connector or {
            "kv_connector": "OffloadingConnector",
            "kv_role": "kv_both",
            "engine_id": engine_id,
            "kv_connector_extra_config": {
                "spec_name": "CpuTieringSpec",
                "spec_module_path": "cpu_offloading",
                "cpu_bytes_to_use": host_bytes,
                "offload_prompt_only": False,
                "secondary_tiers": [tier | settings],
            },
        }
        command = [
            *(sys.executable, "-m", "vllm.entrypoints.openai.api_server", "--enforce-eager"),
            *(f"--model={model}", "--skip-tokenizer-init", "--dtype=float32"),
            *(f"--max-model-len={max_tokens}", f"--block-size={CHUNK_TOKENS}"),
            *(f"--kv-cache-memory-bytes={_CACHE_BYTES}", "--distributed-executor-backend=uni"),
            *(f"--uds={self._socket}", "--enable-prompt-tokens-details"),
            f"--kv-transfer-config={json.dumps(connector)}",
            *flags,
        ]
        buffer = f"/dev/shm/vllm_offload_{engine_id}.mmap"
        private = {"TMPDIR": self._folder.name, "VLLM_CACHE_ROOT": self._folder.name}
        with self._log.open("w") as log:
            self._keeper = subprocess.Popen(
                [sys.executable, keeper.__file__, buffer, *command],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                env=os.environ | _ENVIRONMENT | private | (environment or {}),
                start_new_session=True,
            )

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.kill()
        self._folder.cleanup()

    def kill(self):
        """Sends SIGKILL to all of the server's processes."""
        self._keeper.stdin.close()
        self._keeper.wait()

    def log(self):
        return self._log.read_text(errors="replace")

    def wait(self):
        deadline = time.monotonic() + TIMEOUT_S
        while keeper.EXITED not in self.log() and time.monotonic() < deadline:
            try:
                return self._request("GET", "/health").close()
            except OSError:
                time.sleep(0.2)
        raise RuntimeError(f"vLLM did not start:\n{self.log()}")

    def stream(self, prompt, count, salt=None, stores=True, **more):
        """Yields the server's events. Closing the iterator aborts the request."""
        body = {
            "prompt": prompt,
            "max_tokens": count,
            "temperature": 0,
            "ignore_eos": True,
            "return_token_ids": True,
            "stream": True,
            "stream_options": {"include_usage": True},
            "cache_salt": salt,
            "kv_transfer_params": None if stores else {"max_offload_tokens": 0},
            **more,
        }
        with self._request("POST", "/v1/completions", json.dumps(body)) as response:
            for line in response:
                if line.startswith(b"data: {"):
                    yield json.loads(line.removeprefix(b"data: "))

    def generate(self, prompt, count, **options):
        began, first_token_s, output = time.monotonic(), None, []
        for event in self.stream(prompt, count, **options):
            first_token_s = first_token_s or time.monotonic() - began
            output += tokens_of(event)
        return Answer(
            output, event["usage"]["prompt_tokens_details"]["cached_tokens"], first_token_s
        )

    def recompute(self, prompt, count):
        """An undisturbed run. Its salt keeps it apart from every cache, and it stores nothing."""
        answer = self.generate(prompt, count, salt=uuid.uuid4().hex, stores=False)
        assert answer.cached == 0
        return answer

    def forget(self):
        """Empties the server's own caches. It refuses that while chunks are still being stored."""
        deadline = time.monotonic() + TIMEOUT_S
        while True:
            # This sends no body, since the server would answer and hang up without reading it.
            with self._request("POST", "/reset_prefix_cache?reset_external=true") as response:
                if json.load(response)["success"]:
                    return
            assert time.monotonic() < deadline, "a request is still running"
            time.sleep(0.05)

    def call_workers(self, method, **options):
        self.post("/collective_rpc", method=method, kwargs=options)

    def post(self, path, **body):
        self._request("POST", path, json.dumps(body) if body else None).close()

    def settle(self):
        """Waits until earlier requests' stores have ended, and returns the tier's counts."""
        self.generate([3], 8)  # A chunk takes a few of the engine's steps to reach the tier.
        deadline = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline:
            samples = self._metrics()
            if not any(s.value for s in samples if s.name.endswith("_active_cascade_jobs")):
                return _outcomes_in(samples)
            time.sleep(0.02)
        raise TimeoutError("a store has not ended")

    def outcomes(self):
        return _outcomes_in(self._metrics())

    def deferred_requests(self):
        """How many requests were waiting for their KV cache at the engine's last output."""
        waiting = (s for s in self._metrics() if s.name == "vllm:num_requests_waiting_by_reason")
        return sum(sample.value for sample in waiting if sample.labels["reason"] == "deferred")

    def _metrics(self):
        with self._request("GET", "/metrics") as response:
            families = text_string_to_metric_families(response.read().decode())
        return [sample for family in families for sample in family.samples]

    def _request(self, method, path, body=None):
        connection = http.client.HTTPConnection("localhost")
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.settimeout(TIMEOUT_S)
        connection.sock.connect(self._socket)
        headers = {"Content-Type": "application/json", "Connection": "close"}
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        if response.status != 200:
            raise RuntimeError(f"{path}: {response.status} {response.read()}\n{self.log()}")
        return response


def tokens_of(event):
    return [token for choice in event["choices"] for token in choice["token_ids"] or ()]


def _outcomes_in(samples):
    ours = (sample for sample in samples if sample.name == "vllm:shardkeep_outcomes_total")
    return Counter({(s.labels["call"], s.labels["outcome"]): int(s.value) for s in ours})
