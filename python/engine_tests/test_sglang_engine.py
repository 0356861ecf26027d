"""Real engines of SGLang on a CPU, with tiny models, as the guide configures them."""

import json
import os
import re
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import faults
import pytest
from hub import Hub
from ports import reserved_port
from tiny_server import make_adapter, make_model, tokens

PAGE = 16
GUIDE = (Path(__file__).parents[2] / "docs/guides/sglang.md").read_text()


class Engine:
    def __init__(self, model, log, more_flags=None, **settings):
        documented = json.loads(re.search(r"```json\n(.*?)```", GUIDE, re.DOTALL)[1])
        flags = {
            "model_path": str(model),
            "skip_tokenizer_init": True,
            "device": "cpu",
            "dtype": "float32",
            "attention_backend": "torch_native",
            "grammar_backend": "none",
            "disable_overlap_schedule": True,
            "sleep_on_idle": True,
            "max_total_tokens": 16384,
            "context_length": 4096,
            "nccl_port": reserved_port(),
            "watchdog_timeout": 3600,
            "page_size": PAGE,
            "enable_hierarchical_cache": True,
            "hicache_io_backend": "direct",
            "hicache_mem_layout": "page_first_direct",
            "hicache_storage_backend": "dynamic",
            "hicache_storage_prefetch_policy": "wait_complete",
            "hicache_storage_backend_extra_config": json.dumps(documented | settings),
        }
        flags |= more_flags or {}
        command = [sys.executable, Path(__file__).with_name("sglang_on_cpu.py"), json.dumps(flags)]
        pipes, self._log = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}, log
        with log.open("w") as errors:
            self._process = subprocess.Popen(
                command, stderr=errors, text=True, start_new_session=True, **pipes
            )

    def call(self, name, **arguments):
        with suppress(BrokenPipeError):
            print(json.dumps([name, arguments]), file=self._process.stdin, flush=True)
        if not (answer := self._process.stdout.readline()):
            raise RuntimeError(f"SGLang has ended:\n{self._log.read_text()}")
        return json.loads(answer)

    def generate(self, prompt, count=40, salt=None, **options):
        """The tokens, their log probabilities, and how many of the prompt were not computed."""
        sampling = {"temperature": 0, "max_new_tokens": count, "ignore_eos": True}
        options |= {"sampling_params": sampling, "return_logprob": True, "cache_salt": salt}
        answer = self.call("generate", input_ids=prompt, **options)
        chances = [entry[0] for entry in answer["meta_info"]["output_token_logprobs"]]
        return answer["output_ids"], chances, answer["meta_info"]["cached_tokens"]

    def cached(self, prompt, **options):
        """Checks the answer against one whose salt keeps it apart from every cache."""
        output, chances, cached = self.generate(prompt, **options)
        expected = output, pytest.approx(chances, abs=0.01), 0
        assert self.generate(prompt, salt=os.urandom(8).hex(), **options) == expected
        return cached

    def settle(self):
        """Waits until its saves have ended. Until then SGLang refuses to flush its caches."""
        deadline = time.monotonic() + 300
        while "success=True" not in self.call("flush_cache"):
            assert time.monotonic() < deadline
            time.sleep(0.2)

    def kill(self):
        if self._process.returncode is None:
            os.killpg(self._process.pid, signal.SIGKILL)
            self._process.wait()


@pytest.fixture
def start(tmp_path, own_cluster):
    engines = []

    def start(model, **settings):
        settings |= {"seeds": own_cluster.seeds, "timeout": 300}
        engines.append(Engine(model, tmp_path / f"log-{len(engines)}", **settings))
        return engines[-1]

    yield start
    for engine in engines:
        engine.kill()


def until_stored(client, pages, pools=1):
    """Waits until one pool has so many pages, and each has the last."""
    deadline = time.monotonic() + 300
    while True:
        keys = {}
        for name in client.sessions("sglang/"):
            blocks = client.open(name).list()[1::2]
            keys.setdefault(name.split("/")[1], []).extend(block.name for block in blocks)
        most = max(keys.values(), key=len, default=[])
        if len(most) == pages and sum(most[-1] in its for its in keys.values()) == pools:
            return
        assert time.monotonic() < deadline, len(most)
        time.sleep(0.2)


@pytest.mark.parametrize("attention", ["full", "sliding"])
def test_another_engine_goes_on_after_one_dies_with_three_racks(
    start, own_cluster, tmp_path, attention
):
    model, client = make_model(tmp_path / "model", attention), own_cluster.connect()
    first, second = start(model), start(model)
    prompt = tokens(1, 2500)
    prompt += first.generate(prompt)[0] + tokens(2, 400)
    prompt += first.generate(prompt)[0]
    until_stored(client, pages := len(prompt) // PAGE, pools=1 + (attention == "sliding"))

    first.kill()
    own_cluster.kill_racks(own_cluster.racks[:3])
    assert second.cached(prompt + tokens(3, 50)) == pages * PAGE


def test_a_lost_page_is_recomputed_and_a_changed_one_would_be_noticed(start, own_cluster, tmp_path):
    model, client = make_model(tmp_path / "model"), own_cluster.connect()
    first, second = start(model), start(model)
    first.generate(damaged := tokens(1, 40 * PAGE + 1), 1)
    until_stored(client, 40)
    (name,) = client.sessions()
    first.generate(changed := tokens(2, 40 * PAGE + 1), 1)
    until_stored(client, 80)
    (other,) = set(client.sessions()) - {name}

    faults.lose(own_cluster, client.open(name).read(2 * 30))
    assert second.cached(damaged) == 30 * PAGE

    with client.resume(other) as session:
        session.write(2 * 39 + 1, session.read(1))
    with pytest.raises(AssertionError):
        second.cached(changed)


def test_an_engine_that_would_hide_the_prefixes_does_not_start(start, tmp_path):
    engine = start(make_model(tmp_path / "model"), hicache_storage_pass_prefix_keys=False)
    with pytest.raises(RuntimeError, match='needs "hicache_storage_pass_prefix_keys": true'):
        engine.generate([3])


def test_an_engine_whose_weights_were_updated_shares_no_page_with_the_others(
    start, own_cluster, tmp_path
):
    old, new = (make_model(tmp_path / f"model-{seed}", seed=seed) for seed in (0, 1))
    updated, other, client = start(old), start(old), own_cluster.connect()
    other.generate(theirs := tokens(1, 40 * PAGE + 1), 1)
    until_stored(client, 40)
    assert updated.call("update_weights_from_disk", model_path=str(new))[0]
    updated.generate(ours := tokens(2, 40 * PAGE + 1), 1)
    updated.settle()
    until_stored(client, 80)
    assert [updated.cached(theirs), other.cached(ours)] == [0, 0]
    assert updated.cached(ours) == 40 * PAGE


@pytest.mark.parametrize("kind", ["model", "adapter"])
def test_weights_on_a_hub_load_only_the_pages_of_their_commit(start, tmp_path, monkeypatch, kind):
    """Each engine downloads them as it starts, as one in a new container does."""
    model, make, flags, options, cached = "a/model", make_model, {}, {}, []
    if kind == "adapter":
        model, make, options = make_model(tmp_path / "base"), make_adapter, {"lora_path": "tuned"}
        flags = {"lora_paths": ["tuned=a/adapter"], "lora_backend": "torch_native"}
    with Hub() as hub:
        for machine, seed in enumerate((0, 1, 0)):
            hub.push(f"a/{kind}", make(tmp_path / kind, seed=seed))
            for variable in hub.environment(tmp_path / f"home-{machine}").items():
                monkeypatch.setenv(*variable)
            engine = start(model, more_flags=flags)
            cached.append(engine.cached(tokens(1, 40 * PAGE + 1), **options))
            engine.settle()
            engine.kill()
    assert cached == [0, 0, 40 * PAGE]


def test_in_a_training_run_ten_versions_are_each_shared_and_never_mixed(start, tmp_path):
    models = [make_model(tmp_path / f"model-{seed}", seed=seed) for seed in range(11)]
    a, b = (start(models[0], training_run="a run") for _ in "ab")

    def cached(engine, title):
        pages = engine.cached(tokens(title, 20 * PAGE + 1), count=4) // PAGE
        engine.settle()
        return pages

    def update(engine, step, version):
        assert engine.call("update", model_path=str(models[step]), weight_version=version)[0]

    assert [cached(a, "same"), cached(b, "same")] == [0, 20]
    for step in range(1, 11):
        first, second = (a, b) if step % 2 else (b, a)
        update(first, step, str(step))
        assert [cached(first, "same"), cached(first, step), cached(second, step)] == [0, 0, 0]
        update(second, step, str(step))
        assert [cached(second, "same"), cached(second, step)] == [20, 20]
    update(a, 1, None)  # SGLang goes on calling these weights "10".
    assert [cached(a, "same"), cached(a, "new"), cached(b, "new")] == [0, 0, 0]
