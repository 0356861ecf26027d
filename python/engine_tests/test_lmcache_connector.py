"""The salts that our connector for vLLM gives to LMCache, with no engine and no server."""

import shutil
import uuid
from types import SimpleNamespace
from unittest.mock import Mock

import huggingface_hub
import pytest
import shardkeep
import torch
from hub import download
from lmcache.integration.vllm import lmcache_mp_connector
from shardkeep.vllm.lmcache import LMCacheMPConnector
from vllm import SamplingParams
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.lora.request import LoRARequest
from vllm.multimodal.inputs import MultiModalFeatureSpec, PlaceholderRange
from vllm.v1.engine.core import EngineCore
from vllm.v1.request import Request, RequestStatus

IMAGE = MultiModalFeatureSpec(None, "image", "renderer0-mm-1-image-0", PlaceholderRange(0, 4))


@pytest.fixture(autouse=True)
def without_a_server(monkeypatch):
    def start(connector, *arguments):
        connector.request_trackers, connector.lazy_offload = {}, False

    monkeypatch.setattr(lmcache_mp_connector.LMCacheMPConnector, "__init__", start)


@pytest.fixture(autouse=True)
def hub_cache(monkeypatch, tmp_path_factory):
    """The tests are offline, so vLLM takes a hub's adapter from here."""
    cache = tmp_path_factory.mktemp("hub")
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_CACHE", str(cache))
    for name in ("x", "y", "adapter"):
        download(cache, f"hub/{name}", "first")
    return cache


def connector(prefix_caching=True, processor_cache_gb=0, dtype="float32", **spec):
    media = SimpleNamespace(mm_processor_cache_gb=processor_cache_gb)
    config = SimpleNamespace(
        model_config=SimpleNamespace(
            model="a/model", revision=None, dtype=dtype, multimodal_config=media
        ),
        speculative_config=None,
        load_config=SimpleNamespace(download_dir=None),
        cache_config=SimpleNamespace(enable_prefix_caching=prefix_caching),
    )
    groups = [SimpleNamespace(kv_cache_spec=SimpleNamespace(**spec))]
    cache = SimpleNamespace(kv_cache_groups=groups)
    return LMCacheMPConnector(config, KVConnectorRole.SCHEDULER, cache)


def request_of(sampling=None, **fields):
    return Request(uuid.uuid4().hex, [0] * 8, SamplingParams(**sampling or {}), None, **fields)


def key_of(engine, **fields):
    tracker = engine._get_or_create_request_tracker(request_of(**fields))
    return tracker.cache_salt, tracker.packed_token_ids()


def test_requests_with_equal_tokens_share_a_key_only_if_all_else_is_equal():
    requests = [
        {},
        {"cache_salt": "mine"},
        {"mm_features": [IMAGE]},
        *({"lora_request": LoRARequest(a, 1, f"hub/{b}")} for a, b in ("ax", "ay", "bx")),
        *({"prompt_embeds": torch.full((8, 4), value)} for value in (1.0, 2.0)),
        {"prompt_embeds": torch.ones(8, 4), "prompt_is_token_ids": [True] + [False] * 7},
    ]
    ours, theirs = ([key_of(connector(), **fields) for fields in requests] for _ in range(2))
    assert ours == theirs
    assert len({*ours, key_of(connector(dtype="bfloat16"))}) == len(requests) + 1


@pytest.mark.parametrize(
    ("engine", "fields", "is_shared"),
    [
        ({"prefix_caching": False}, {"mm_features": [IMAGE]}, False),
        ({"prefix_caching": False, "processor_cache_gb": 4}, {"mm_features": [IMAGE]}, True),
        ({"prefix_caching": False}, {}, True),
        ({}, {"resumable": True}, False),
        ({}, {"sampling": {"prompt_logprobs": 1}}, False),
    ],
)
def test_a_request_that_no_key_can_describe_shares_nothing(engine, fields, is_shared):
    ours, theirs = (key_of(connector(**engine), **fields) for _ in range(2))
    assert (ours == theirs) == is_shared


def train(folder):
    folder.mkdir(exist_ok=True)
    (folder / "next").write_text(uuid.uuid4().hex)
    (folder / "next").replace(folder / "adapter_model.safetensors")


@pytest.mark.parametrize("ids", [(1, 1), (1, 2)], ids=["in place", "unloaded"])
@pytest.mark.parametrize("case", ["kept", "removed", "tilde", "hub"])
def test_an_adapter_that_is_trained_again_gets_other_keys(tmp_path, monkeypatch, case, ids):
    monkeypatch.setenv("HOME", str(tmp_path))
    engine, folder, earlier, lora = connector(), tmp_path / "adapter", set(), None
    path = {"tilde": "~/adapter", "hub": "hub/adapter"}.get(case, str(folder))
    keys = []
    for id_ in ids:
        train(folder)
        if case == "kept":  # This request still runs on the old weights.
            earlier.add(key_of(engine, lora_request=lora))
        is_in_place = ids == (1, 1) and bool(lora or case != "hub")  # That one never has a key.
        lora = LoRARequest("a", id_, path, load_inplace=is_in_place)
        EngineCore.add_lora(Mock(), lora)
        if case == "removed":
            shutil.rmtree(folder)
        keys.append({key_of(engine, lora_request=lora) for _ in range(2)})
        assert earlier.isdisjoint(keys[-1])
        earlier |= keys[-1]
    assert list(map(len, keys)) == [1, 2]  # vLLM's own caches may still have the old chunks.


def test_an_adapter_that_is_replaced_and_not_loaded_has_no_key_twice(tmp_path, monkeypatch):
    """A worker that has evicted it reads it again, and tells nobody."""
    monkeypatch.setattr(lmcache_mp_connector.LMCacheMPConnector, "build_connector_meta", Mock())
    engine, lora = connector(), LoRARequest("a", 1, str(tmp_path))
    train(tmp_path)
    waiting = engine._get_or_create_request_tracker(request_of(lora_request=lora))
    train(tmp_path)
    salts = [key_of(engine, lora_request=lora)[0] for _ in range(2)]
    assert len({waiting.cache_salt, *salts}) == 3
    scheduled = [SimpleNamespace(req_id=waiting.request_id, lora_request=lora)]
    engine.build_connector_meta(SimpleNamespace(scheduled_new_reqs=scheduled))
    assert waiting.max_offload_tokens == 0


@pytest.mark.parametrize("is_busy", [True, False])
def test_adapters_that_swap_under_a_request_have_no_key_twice(tmp_path, monkeypatch, is_busy):
    """vLLM keeps what that request computes with either, and offers it with later requests."""
    monkeypatch.setattr(lmcache_mp_connector.LMCacheMPConnector, "build_connector_meta", Mock())
    engine, paths = connector(), [tmp_path / "old", tmp_path / "new"]
    for path in (*paths, *paths):
        if not path.exists():
            train(path)
        EngineCore.add_lora(Mock(), LoRARequest("a", 1, str(path), load_inplace=True))
        engine.build_connector_meta(SimpleNamespace(scheduled_new_reqs=[]))
        keys = {key_of(engine, lora_request=LoRARequest("a", 1, str(path))) for _ in range(2)}
        assert len(keys) == (2 if is_busy and paths[1].exists() else 1)
        if not is_busy:
            engine.request_trackers.clear()


def test_an_adapter_from_a_hub_has_the_keys_of_its_files(hub_cache):
    lora, keys = LoRARequest("a", 1, "hub/adapter"), []
    for weights in ("first", "second", "first"):
        download(hub_cache, "hub/adapter", weights)
        keys.append(key_of(connector(), lora_request=lora))
    assert keys[0] == keys[2] != keys[1]


def test_it_has_no_key_twice_once_another_commit_has_been_downloaded(hub_cache):
    """A worker that has evicted it downloads it again, and tells nobody."""
    engine, lora = connector(), LoRARequest("a", 1, "hub/adapter")
    keys = {key_of(engine, lora_request=lora) for _ in range(2)}
    for weights in ("second", "first"):
        download(hub_cache, "hub/adapter", weights)
    assert len(keys) == 1 and len(keys | {key_of(engine, lora_request=lora) for _ in "ab"}) == 3


def test_nor_has_one_that_could_not_be_downloaded():
    engine, lora = connector(), LoRARequest("a", 1, "hub/missing")
    assert key_of(engine, lora_request=lora) != key_of(engine, lora_request=lora)


def test_an_adapter_that_each_step_reads_from_a_hub_has_no_key_twice():
    engine, lora = connector(), LoRARequest("a", 1, "hub/adapter", load_inplace=True)
    assert key_of(engine, lora_request=lora) != key_of(engine, lora_request=lora)


def test_one_that_each_step_reads_from_a_folder_is_stored_until_that_changes(tmp_path, monkeypatch):
    monkeypatch.setattr(lmcache_mp_connector.LMCacheMPConnector, "build_connector_meta", Mock())
    engine, lora = connector(), LoRARequest("a", 1, str(tmp_path), load_inplace=True)
    train(tmp_path)
    running = engine._get_or_create_request_tracker(request_of(lora_request=lora))
    for has_changed in (False, True):
        engine.build_connector_meta(SimpleNamespace(scheduled_new_reqs=[]))
        assert (running.max_offload_tokens == 0) == has_changed
        train(tmp_path)


class Engine:
    """Like vLLM's, it has its workers by the time that it constructs a connector."""

    def __init__(self, backend):
        layers = {"attention": SimpleNamespace(get_attn_backend=lambda: backend)}
        worker = Mock(**{"vllm_config.compilation_config.static_forward_context": layers})
        self.model_executor = SimpleNamespace(collective_rpc=lambda call: [call(worker)])
        self.key = key_of(connector())


def test_engines_share_only_if_their_backends_and_hardware_are_equal(monkeypatch):
    assert (usual := Engine("flash").key) == Engine("flash").key != Engine("triton").key
    monkeypatch.setattr(torch.backends.cpu, "get_cpu_capability", lambda: "another")
    assert Engine("flash").key != usual


@pytest.mark.parametrize(
    "call", ["reload_weights", "update_weights", "apply_model", "refit", "compute_weight_checksums"]
)
def test_an_update_of_the_weights_changes_the_keys_and_ends_the_stores_in_progress(call):
    engine, is_update = connector(), "checksums" not in call
    running = engine._get_or_create_request_tracker(request_of())
    EngineCore.collective_rpc(Mock(), call)
    assert running.max_offload_tokens == (0 if is_update else None)
    assert (key_of(engine) != key_of(connector())) == is_update
    assert (key_of(engine) != key_of(engine)) == is_update


@pytest.mark.parametrize("level", [1, 2])
def test_so_does_a_sleep_that_discards_them(monkeypatch, level):
    monkeypatch.setattr(EngineCore, "sleep", lambda core, level: None)
    before = key_of(engine := connector())
    EngineCore.sleep(None, level)
    assert (key_of(engine) == before) == (level == 1)


def test_a_request_keeps_its_salt_when_it_is_preempted():
    engine, request = connector(), request_of(lora_request=LoRARequest("a", 1, "hub/x"))
    first = engine._get_or_create_request_tracker(request)
    first.state, request.status = type(first.state).READY, RequestStatus.PREEMPTED
    second = engine._get_or_create_request_tracker(request)
    assert second is not first and second.cache_salt == first.cache_salt != ""


@pytest.mark.parametrize("spec", [{"non_causal": True}, {"rswa_window": 128}])
def test_a_model_whose_cache_is_not_that_of_its_prefix_is_refused(spec):
    with pytest.raises(shardkeep.Invalid, match="more than the tokens before it"):
        connector(**spec)
