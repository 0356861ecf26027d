"""The adapter under vLLM's own manager of tiers, with no engine. This runs on each release.

It covers what a server cannot show here: vLLM 0.36, which needs a GPU to run an engine, and a host
buffer that is smaller than a conversation.
"""

import hashlib
import inspect
import json
import random
import re
import sys
import time
import uuid
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import faults
import pytest
import shardkeep
import vllm
from huggingface_hub import ResolvedRevision
from vllm.v1.kv_offload import base, config
from vllm.v1.kv_offload.base import LookupResult
from vllm.v1.kv_offload.factory import OffloadingSpecFactory

IS_0_32 = vllm.__version__.startswith("0.32")
ROW_BYTES = 64 << 10
TRIGGER = {} if IS_0_32 else {"trigger": base.StoreTrigger.ON_COMPUTE}


def make(kind, **fields):
    """Leaves out the fields that this release does not have."""
    known = inspect.signature(kind).parameters
    return kind(**{name: value for name, value in fields.items() if name in known})


def keys_of(text):
    hashes = (hashlib.sha256(text[: end + 1].encode()).digest() for end in range(len(text)))
    return [base.make_offload_key(digest, 0) for digest in hashes]


def content(key):
    return random.Random(key).randbytes(ROW_BYTES)


def engine_config(model, prefix_caching=True, workers=1, machines=1, by="mp", draft=None, **flags):
    return SimpleNamespace(
        model_config=SimpleNamespace(**model | {"model": model["name"], "revision": None} | flags),
        speculative_config=draft and SimpleNamespace(draft_model_config=SimpleNamespace(**draft)),
        load_config=SimpleNamespace(download_dir=None),
        cache_config=SimpleNamespace(enable_prefix_caching=prefix_caching),
        parallel_config=SimpleNamespace(
            world_size=workers, nnodes_within_dp=machines, distributed_executor_backend=by
        ),
    )


class Scheduler:
    """Makes the calls that vLLM's scheduler makes, with one chunk for each letter of a text.

    The manager is configured as the guide says.
    """

    def __init__(self, cluster, rows, max_model_len, engine, settings):
        guide = (Path(__file__).parents[2] / "docs/guides/vllm.md").read_text()
        connector = json.loads(re.search(r"```json\n(.*?)```", guide, re.DOTALL)[1])
        extra = connector["kv_connector_extra_config"] | {"cpu_bytes_to_use": rows * ROW_BYTES}
        extra["secondary_tiers"][0] |= {"seeds": cluster.seeds, "timeout": 100} | settings
        sizes = "world_size local_world_size tp_size pp_size pcp_size dcp_size data_parallel_size"
        parallel = dict.fromkeys(sizes.split(), 1) | {"rank": 0, "data_parallel_index": 0}
        parallel |= {"data_parallel_rank_local": None, "is_parallelism_agnostic": False}
        model = {"name": "a/model", "dtype": "float32", "max_model_len": max_model_len}
        # vLLM's connector has a variable of this name, in which the adapter looks.
        vllm_config = engine_config(model, **engine)  # noqa: F841
        self.manager = OffloadingSpecFactory.create_spec(
            config.OffloadingConfig(
                groups=(config.OffloadingGroupConfig(16, ("layer",), 0),),
                worker_kv_bytes_per_block=ROW_BYTES,
                enable_kv_cache_events=False,
                extra_config=extra,
                engine_id=uuid.uuid4().hex,
                model=make(config.OffloadingModelConfig, **model),
                cache=config.OffloadingCacheConfig(16, 1),
                parallel=make(config.OffloadingParallelConfig, **parallel),
            )
        ).get_manager()

    def row(self, number):
        buffer = self.manager.primary_tier.get_kv_memoryview().cast("B")
        return buffer[number * ROW_BYTES :][:ROW_BYTES]

    def step_until(self, condition):
        deadline = time.monotonic() + 200
        while (value := condition()) is None:
            assert time.monotonic() < deadline
            nobody = dict.fromkeys(["new_req_ids", "preempted_req_ids", "live_plan_req_ids"], ())
            self.manager.on_schedule_end(make(base.ScheduleEndContext, **nobody))
            self.between_steps()
        return value

    def between_steps(self):
        time.sleep(0.001)

    def arrive(self, request):
        """vLLM's scheduler has a variable of this name, in which the adapter looks."""
        self.manager.on_new_request(request.context)

    def turn(self, text, lora=None):
        """A whole request. Returns how many chunks it reused, having checked their bytes."""
        keys = keys_of(text)
        request = base.ReqContext(uuid.uuid4().hex)
        request._offload_key_positions.update({key: 16 * (i + 1) for i, key in enumerate(keys)})
        self.arrive(SimpleNamespace(context=request, lora_request=lora))
        found = self.step_until(lambda: self.prefix(keys, request))
        rows = self.manager.prepare_load(found, request).chunk_ids
        assert [self.row(row) for row in rows] == [content(key) for key in found]
        self.manager.complete_load(found, request)
        self.store(keys[::-1], request)
        self.manager.on_request_finished(request)
        self.step_until(lambda: None if self.manager.has_pending_work() else True)
        return len(found)

    def prefix(self, keys, request):
        """The chunks that are ready in the host buffer, or None while more may come."""
        answers = []
        for key in keys:
            if (answer := self.manager.lookup(key, request)) is LookupResult.MISS:
                break
            answers.append(answer)
        found = keys[: len(answers)]
        if not IS_0_32 and LookupResult.RETRY not in answers:
            self.manager.commit_hits(found, request)
        return found if set(answers) <= {LookupResult.HIT} else None

    def store(self, keys, request):
        plan = self.manager.prepare_store(keys, request, **TRIGGER)
        if plan and plan.keys_to_store:
            for key, row in zip(plan.keys_to_store, plan.store_spec.chunk_ids):
                self.row(row)[:] = content(key)
            self.manager.complete_store(plan.keys_to_store, request, **TRIGGER)

    def outcomes(self):
        return self.manager.get_stats().data["data"]["vllm:shardkeep_outcomes"]


@pytest.fixture
def cluster():
    with shardkeep.LocalCluster(racks=14, memory="16MiB") as cluster:
        yield cluster


@pytest.fixture
def scheduler(cluster):
    made = []

    def start(rows=16, max_model_len=4096, engine=None, **settings):
        made.append(Scheduler(cluster, rows, max_model_len, engine or {}, settings))
        return made[-1]

    yield start
    for each in made:
        each.manager.shutdown()


def stored(cluster):
    """How many chunks each session has."""
    with cluster.connect() as client:
        return sorted(len(client.open(name)) for name in client.sessions("vllm/"))


def test_a_conversation_moves_between_servers_and_diverges(scheduler, cluster):
    a, b = scheduler(), scheduler()
    assert [a.turn("abc"), b.turn("abcde"), a.turn("abcdef"), b.turn("abX")] == [0, 3, 5, 2]
    assert scheduler().turn("abXY") == 3
    assert stored(cluster) == [2, 6]


def test_another_revision_of_the_model_misses(scheduler):
    assert [scheduler(revision=revision).turn("abc") for revision in "121"] == [0, 0, 3]


@pytest.mark.parametrize("is_a_draft", [False, True])
def test_so_does_another_commit_of_its_branch_on_a_hub(scheduler, is_a_draft):
    def engine(commit):
        of_it = {"revision": ResolvedRevision(40 * commit)}
        return {"draft": of_it | {"model": "a/draft"}} if is_a_draft else of_it

    assert [scheduler(engine=engine(commit)).turn("abc") for commit in "aba"] == [0, 0, 3]


def test_so_do_other_files_from_modelscope(scheduler, monkeypatch):
    monkeypatch.setenv("VLLM_USE_MODELSCOPE", "true")
    monkeypatch.setitem(sys.modules, "modelscope.hub.snapshot_download", library := Mock())
    folders = [Path(module.__file__).parent for module in (json, re, json)]
    library.snapshot_download.side_effect = [*folders, LookupError, LookupError]
    assert [scheduler().turn("abc") for _ in range(5)] == [0, 0, 3, 0, 0]
    assert library.snapshot_download.call_args.kwargs["local_files_only"]


def test_a_server_with_another_longest_context_misses(scheduler):
    """The KV cache of a model with LongRoPE depends on it."""
    assert [scheduler(max_model_len=n).turn("abc") for n in (4096, 8192, 4096)] == [0, 0, 3]


def test_any_flag_keeps_servers_apart_unless_it_is_harmless(scheduler):
    flags = [{}, {"dtype": "bfloat16"}, {"hf_overrides": {"rope_theta": 1}}, {"of_tomorrow": 1}]
    flags += [{"served_model_name": "other", "seed": 2}]
    assert [scheduler(engine=each).turn("abc") for each in flags] == [0, 0, 0, 0, 3]


def test_so_does_any_of_vllms_variables(scheduler, monkeypatch):
    scheduler().turn("abc")
    harmless = dict.fromkeys(["VLLM_DP_RANK", "VLLM_SERVICE"], 3)
    others = dict.fromkeys(["VLLM_BATCH_INVARIANT", "VLLM_VIDEO_LOADER_BACKEND"], 0)
    for name, hits in (harmless | others).items():
        monkeypatch.setenv(name, "1")
        assert scheduler().turn("abc") == hits
        monkeypatch.delenv(name)


def test_servers_whose_files_were_written_after_their_start_share_nothing(scheduler, tmp_path):
    (tmp_path / "config.json").write_text("{}")
    engine = {"hf_config_path": str(tmp_path)}
    assert [scheduler(engine=engine).turn("abc") for _ in range(2)] == [0, 0]


def test_requests_with_equal_hashes_share_only_if_their_adapters_files_are_equal(scheduler):
    """vLLM's hashes have an adapter's name and path, but not its weights."""
    folders = [Path(module.__file__).parent for module in (json, re, json)]
    adapters = [None, *(SimpleNamespace(lora_path=str(it), lora_int_id=1) for it in folders)]
    assert [scheduler().turn("abc", lora) for lora in adapters] == [0, 0, 0, 3]


def test_a_request_stores_nothing_once_its_adapter_has_been_replaced(scheduler, cluster, tmp_path):
    server, lora = scheduler(), SimpleNamespace(lora_path=str(tmp_path), lora_int_id=1)
    store, weights = server.store, tmp_path / "adapter_model.safetensors"
    server.store = lambda *computed: weights.touch() or store(*computed)
    server.turn("abc", lora)
    assert stored(cluster) == []


@pytest.mark.parametrize("is_busy", [True, False])
def test_adapters_that_swap_under_a_request_store_no_more(scheduler, monkeypatch, is_busy):
    """vLLM keeps what that request computes with either, and offers it with later requests."""

    def load(lora):
        core.EngineCore.add_lora(None, SimpleNamespace(**vars(lora), load_inplace=True))

    monkeypatch.setitem(sys.modules, "vllm.v1.engine.core", core := Mock())
    old, new = (
        SimpleNamespace(lora_path=str(Path(module.__file__).parent), lora_int_id=1)
        for module in (json, re)
    )
    server = scheduler()
    load(old)
    if is_busy:
        store = server.store
        server.store = lambda *computed: load(new) or store(*computed)
        server.turn("ab", old)
        server.store = store
    for lora, text in ((new, "new"), (old, "old")):
        load(lora)
        server.turn(text, lora)
    hits = [scheduler().turn("new", new), scheduler().turn("old", old)]
    assert hits == ([0, 0] if is_busy else [3, 3])


def test_a_part_of_a_chunk_does_not_hide_the_answer_behind_it(scheduler):
    scheduler().turn("abX")
    server, keys, (*_, tail) = scheduler(), keys_of("abcd"), keys_of("ab?")
    store = server.store

    def store_an_answer(prompt, request):
        request._offload_key_positions.update({tail: 40, keys[2]: 48, keys[3]: 64})
        store([*prompt, tail, *keys[2:]], request)

    server.store = store_an_answer
    server.turn("ab")
    assert scheduler().turn("abcde") == 4


def test_a_load_that_fails_in_part_keeps_the_chunks_before_the_hole(scheduler, cluster):
    scheduler().turn("abcd")
    faults.lose(cluster, content(keys_of("abc")[-1]))
    b = scheduler()
    assert b.turn("abcd") == 2
    assert b.outcomes()["load", "lost"] == 1


def test_a_conversation_larger_than_the_host_buffer_does_not_spin(scheduler):
    scheduler().turn("abcdefgh")
    small = scheduler(rows=4)
    # If each load ends within a step, vLLM 0.32 drops the first chunks for the last, and vice versa.
    small.between_steps = small.manager.secondary_tiers[0].drain_jobs
    assert small.turn("abcdefgh") <= 4
    assert 0 < small.outcomes()["load", "ok"] <= 8


def test_a_conversation_is_evictable_unless_the_settings_say_otherwise(scheduler, cluster):
    scheduler().turn("XY")
    (name,) = cluster.connect().sessions("vllm/")
    scheduler(evictable=False).turn("abc")
    scheduler().turn("XY")
    faults.evict(cluster, name)
    assert stored(cluster) == [3]


def test_a_dead_cluster_is_a_miss(scheduler, cluster):
    scheduler().turn("abc")
    cluster.kill_racks(cluster.racks)
    b = scheduler(timeout=1)
    assert b.turn("abc") == 0
    assert b.outcomes()["open", "unavailable"] == 1
    b.manager.reset_cache()


def test_a_misspelt_setting_stops_the_start(scheduler):
    with pytest.raises(TypeError, match="evictible"):
        scheduler(evictible=False)


@pytest.mark.parametrize(
    ("engine", "setting"),
    [
        ({"prefix_caching": False}, "--enable-prefix-caching"),
        ({"workers": 2, "machines": 2}, "--nnodes"),
        ({"workers": 2, "by": "ray"}, "--distributed-executor-backend"),
    ],
)
def test_an_engine_that_would_load_another_prompts_cache_does_not_start(scheduler, engine, setting):
    with pytest.raises(shardkeep.Invalid, match=setting):
        scheduler(engine=engine)


def test_the_engines_that_differ_from_those_in_one_setting_are_served(scheduler):
    engines = [{}, {"workers": 2}, {"by": "ray"}]
    assert [scheduler(engine=engine).turn("abc") for engine in engines] == [0, 3, 3]


@pytest.mark.parametrize("last_stage_bytes", [ROW_BYTES // 2, 2 * ROW_BYTES])
def test_an_engine_whose_workers_have_other_rows_does_not_start(
    scheduler, monkeypatch, last_stage_bytes
):
    def rows_of(worker_bytes, _):
        facts = {"replicated_layout": False, "canonical_layout": False}
        cache = config.OffloadingCacheConfig(16, 1)
        return SimpleNamespace(worker_kv_bytes_per_block=worker_bytes, cache=cache, **facts)

    workers = [Mock(vllm_config=size) for size in (ROW_BYTES, last_stage_bytes)]
    executor = SimpleNamespace(collective_rpc=lambda call: list(map(call, workers)))
    self = SimpleNamespace(model_executor=executor)  # noqa: F841
    monkeypatch.setattr("shardkeep.vllm._tier.build_offloading_config", rows_of)
    with pytest.raises(shardkeep.Invalid, match=r"worker 1 .* --pipeline-parallel-size"):
        scheduler(engine={"workers": 2})
