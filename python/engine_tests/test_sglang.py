"""The backend with SGLang's own pools, in configurations that no engine runs on a CPU."""

import os
import uuid
from types import SimpleNamespace
from unittest.mock import Mock

import numpy
import pytest
import sglang
import shardkeep
import torch
from hub import download
from sglang.srt.disaggregation.role_switch import _release_prefix_cache_for_role_switch
from sglang.srt.mem_cache.hicache_storage import PoolHitPolicy, PoolName, PoolTransfer
from sglang.srt.mem_cache.hybrid_cache.hybrid_cache_controller import HybridCacheController
from sglang.srt.mem_cache.pool_host.mha_mxfp8 import MHATokenToKVPoolMXFP8Host
from sglang.srt.model_executor.weight_checker import WeightChecker
from sglang_parts import OURS, PAGE, after, attach, host_pool, memory_of, tokens_of
from shardkeep.kvcache import _start
from shardkeep.sglang import _updates

KEYS = [os.urandom(32).hex() for _ in range(200)]


@pytest.fixture
def start(cluster):
    ours, backends = OURS | {"seeds": cluster.seeds, "prefix": uuid.uuid4().hex}, []

    def start(pools=None, settings=None, **options):
        backends.append(attach(pools or {"kv": host_pool()}, ours | (settings or {}), **options))
        return backends[-1]

    yield start
    for backend in backends:
        backend.close()


def filled(pool):
    memory_of(pool)[:] = numpy.frombuffer(os.urandom(len(memory_of(pool))), numpy.uint8)
    return pool


def pages_of(pool, first, count):
    """As SGLang itself copies them out, which does not use the addresses that the backend does."""
    pages = [pool.get_data_page(page * PAGE) for page in range(first, first + count)]
    return [page.view(torch.uint8).numpy().tobytes() for page in pages]


@pytest.mark.parametrize("is_mla", [False, True])
@pytest.mark.parametrize("layout", ["layer_first", "page_first", "page_first_direct"])
def test_pages_reach_their_places_in_another_pool_and_touch_no_others(start, layout, is_mla):
    source, target = (filled(host_pool(layout=layout, is_mla=is_mla)) for _ in range(2))
    writer, reader = start({"kv": source}), start({"kv": target})
    assert writer.batch_set_v1(KEYS[:3], tokens_of(0, 3), after([])) == [True] * 3
    assert writer.batch_set_v1(KEYS[3:5], tokens_of(7, 2), after(KEYS[:3])) == [True] * 2
    assert reader.batch_exists(KEYS[2:9], after(KEYS[:2])) == 3

    expected = pages_of(target, 0, 32)
    expected[20], expected[4], expected[5] = pages_of(source, 2, 1) + pages_of(source, 7, 2)
    places = torch.cat([tokens_of(20, 1), tokens_of(4, 3)])
    assert reader.batch_get_v1(KEYS[2:6], places, after(KEYS[:2])) == [True, True, True, False]
    assert pages_of(target, 0, 32) == expected


def test_a_page_in_mxfp8_takes_its_scales_along(start):
    def pool():
        """Its own constructor needs a GPU."""
        made = filled(host_pool())
        made.__class__ = MHATokenToKVPoolMXFP8Host
        made.k_sf_page_bytes = made.v_sf_page_bytes = 64
        scales = torch.randint(256, (2, made.page_num, made.layer_num, 64), dtype=torch.uint8)
        made.k_scale_host, made.v_scale_host = scales
        return made

    def pages(it):
        halves = it.kv_buffer.view(torch.uint8).view(2, it.page_num, -1)
        return torch.cat([*halves, it.k_scale_host.flatten(1), it.v_scale_host.flatten(1)], dim=1)

    source, target = pool(), pool()
    expected = pages(target)
    expected[7:9] = pages(source)[2:4]
    assert start({"kv": source}).batch_set_v1(KEYS[:2], tokens_of(2, 2), after([])) == [True] * 2
    assert start({"kv": target}).batch_get_v1(KEYS[:2], tokens_of(7, 2), after([])) == [True] * 2
    assert pages(target).equal(expected)


def test_no_two_models_layouts_or_ranks_share_a_page(start):
    flags = {"model_path": "other", "quantization": "fp8", "context_length": 99}
    flags |= {"json_model_override_args": '{"rope_theta": 1}', "weight_version": "2"}
    flags |= {"decrypted_config_file": "other.json", "enable_tf32_matmul": True}
    flags |= {"model_loader_extra_config": '{"a": 1}', "kt_weight_path": "other"}
    kinds = [
        {},
        {"settings": {"revision": "v2"}},
        {"model_name": "other"},
        {"pools": {"kv": host_pool(dtype=torch.float16)}},
        {"pools": {"kv": host_pool(layout="page_first_direct")}},
        *({f"{of}_size": 2, f"{of}_rank": at} for of in ("tp", "pp", "attn_cp") for at in (0, 1)),
        *({"with_flags": {name: value}} for name, value in flags.items()),
    ]
    for kind in kinds:
        backend = start(**kind)
        assert backend.batch_exists(KEYS[:1], after([])) == 0, kind
        assert backend.batch_set_v1(KEYS[:1], tokens_of(0, 1), after([])) == [True]
        backend.close()
    replica = start(dp_rank=1, with_flags={"port": 1, "max_total_tokens": 5})
    assert replica.batch_exists(KEYS[:1], after([])) == 1


@pytest.mark.parametrize(
    ("other", "is_shared"), [("indexer", True), ("mamba", True), ("swa", False)]
)
def test_the_ranks_of_mla_share_pages_unless_each_must_save_all_its_pools(start, other, is_shared):
    pools = {"kv": host_pool(is_mla=True), other: host_pool()}
    first, second = (start(pools, is_mla_model=True, tp_size=2, tp_rank=at) for at in (0, 1))
    first.batch_set_v1(KEYS[:1], tokens_of(0, 1), after([]))
    assert second.batch_exists(KEYS[:1], after([])) == is_shared
    assert second.requires_rank_local_backup is not is_shared


def test_each_rank_of_a_hybrid_model_gets_the_shared_pages_and_its_own_state(start):
    def rank(number, pools):
        return start(pools, is_mla_model=True, tp_size=3, tp_rank=number)

    def pools():
        return {"kv": filled(host_pool(is_mla=True)), "mamba": filled(host_pool())}

    policy, sources = PoolHitPolicy.TRAILING_PAGES, [pools(), pools()]
    state = PoolTransfer(
        PoolName.MAMBA, host_indices=tokens_of(0, 1), keys=KEYS[1:2], hit_policy=policy
    )
    for number, source in enumerate(sources):
        writer = rank(number, source)
        controller = SimpleNamespace(
            backup_skip=number > 0 and not writer.requires_rank_local_backup
        )
        assert controller.backup_skip == (number > 0)
        assert HybridCacheController.should_backup(controller, state)
        writer.batch_set_v2([state], after(KEYS[:1]))
    rank(0, sources[0]).batch_set_v1(KEYS[:2], tokens_of(0, 2), after([]))

    for number, source in enumerate(sources):
        reader = rank(number, target := pools())
        assert reader.batch_exists_v2(KEYS[:2], [state], after([])).kv_hit_pages == 2
        reader.batch_get_v1(KEYS[:2], tokens_of(0, 2), after([]))
        reader.batch_get_v2([state], after(KEYS[:1]))
        assert pages_of(target["kv"], 0, 2) == pages_of(sources[0]["kv"], 0, 2)
        assert pages_of(target["mamba"], 0, 1) == pages_of(source["mamba"], 0, 1)
    assert rank(2, pools()).batch_exists_v2(KEYS[:2], [state], after([])).kv_hit_pages == 0


def test_after_an_update_each_rank_of_mla_saves_its_own_pages(start, monkeypatch):
    backend = start({"kv": host_pool(is_mla=True)}, is_mla_model=True, tp_size=2, tp_rank=1)
    assert not backend.requires_rank_local_backup
    monkeypatch.setattr(_updates.WEIGHTS, "are_updated", True)
    assert backend.requires_rank_local_backup


def test_a_prefix_is_a_hit_only_where_every_pool_has_its_part(start):
    sources, targets = (
        {name: filled(host_pool(200, 1)) for name in ("kv", "indexer", "swa")} for _ in range(2)
    )

    def transfer(name, first, end):
        policy = PoolHitPolicy.TRAILING_PAGES if name == "swa" else PoolHitPolicy.ALL_PAGES
        places = tokens_of(first, end - first)
        return PoolTransfer(name, host_indices=places, keys=KEYS[first:end], hit_policy=policy)

    writer = start(sources)
    writer.batch_set_v1(KEYS[:190], tokens_of(0, 190), after([]))
    for name, first, end in [
        ("indexer", 0, 150),
        ("swa", 0, 2),
        ("swa", 60, 100),
        ("swa", 170, 190),
    ]:
        saved = writer.batch_set_v2([transfer(name, first, end)], after(KEYS[:first]))
        assert saved == {name: [True] * (end - first)}

    def hit(pages, *names):
        asked = [transfer(name, 0, 20) for name in names]
        return start(targets).batch_exists_v2(KEYS[:pages], asked, after([])).kv_hit_pages

    assert [hit(200), hit(200, "indexer"), hit(200, "swa")] == [190, 150, 190]
    assert [hit(189, "swa"), hit(90, "swa"), hit(79, "swa")] == [100, 90, 2]
    assert hit(200, "indexer", "swa") == hit(200, "swa", "indexer") == 100
    both = [transfer("indexer", 80, 100), transfer("swa", 80, 100)]
    for name, loaded in start(targets).batch_get_v2(both, after(KEYS[:80])).items():
        assert loaded == [True] * 20
        assert pages_of(targets[name], 80, 20) == pages_of(sources[name], 80, 20)
    alone = start(targets).batch_get_v2([transfer("swa", 175, 190)], after(KEYS[:175]))
    assert alone == {"swa": [True] * 15}


def test_a_variable_keeps_servers_apart_unless_it_is_harmless(start, monkeypatch):
    start().batch_set_v1(KEYS[:1], tokens_of(0, 1), after([]))
    for name, hits in {
        "SGLANG_LOG_MS": 1,
        "SGLANG_SERVICE_HOST": 1,
        "SGLANG_OF_A_PLUGIN": 0,
        "SGLANG_INT4_WEIGHT": 0,
    }.items():
        monkeypatch.setenv(name, "1")
        assert start().batch_exists(KEYS[:1], after([])) == hits
        monkeypatch.delenv(name)


@pytest.mark.parametrize(
    "flags",
    [
        {"model_path": "a/it", "revision": "next"},
        {"speculative_draft_model_path": "a/it", "speculative_draft_model_revision": "next"},
    ],
    ids=["model", "draft"],
)
def test_weights_from_a_hub_share_pages_only_with_their_commit(start, tmp_path, flags):
    hits = []
    for machine, weights in enumerate(("old", "new", "old")):
        download(cache := tmp_path / f"{machine}", "a/it", weights, branch="next")
        backend = start(with_flags=flags | {"download_dir": str(cache)})
        hits.append(backend.batch_exists(KEYS[:1], after([])))
        backend.batch_set_v1(KEYS[:1], tokens_of(0, 1), after([]))
    assert hits == [0, 0, 1]


def test_servers_whose_weights_were_written_after_their_start_share_nothing(start, tmp_path):
    (tmp_path / "model.safetensors").write_text("new")
    first, second = (start(with_flags={"model_path": str(tmp_path)}) for _ in range(2))
    first.batch_set_v1(KEYS[:1], tokens_of(0, 1), after([]))
    assert [each.batch_exists(KEYS[:1], after([])) for each in (first, second)] == [1, 0]


@pytest.mark.parametrize("notes", [{}, {"_weights_invalid_error": None}])
def test_a_backend_that_is_attached_after_an_update_knows_of_it(notes):
    model = SimpleNamespace(**notes)
    self = SimpleNamespace(tp_worker=Mock(model_runner=Mock(model=model)))  # noqa: F841
    assert _updates._Weights().are_updated == bool(notes)


@pytest.mark.parametrize("weights", ["untouched", "being_trained", "released", "resumed"])
def test_so_does_one_that_is_attached_within_an_update_or_after_a_release(weights):
    self = object.__new__(_updates.scheduler.Scheduler)
    manager = object.__new__(_updates.weight_updater.SchedulerWeightUpdaterManager)
    self.weight_updater, manager._session = manager, None
    if weights == "being_trained":
        manager._session = _updates.weight_updater._WeightUpdateSession(selector="all")
    if weights != "resumed":
        manager.stashed_model_static_state = {} if weights == "released" else None
    watcher = _updates._Weights()
    assert watcher.mark == ("" if weights == "untouched" else None)
    watcher._end_flush()
    assert (watcher.mark is None) == (weights == "being_trained")


@pytest.mark.parametrize("notes", [{}, {"_weights_invalid_error": None}])
def test_so_does_one_that_is_attached_after_an_update_of_only_the_draft(notes):
    self = object.__new__(_updates.scheduler.Scheduler)
    runners = [("draft", SimpleNamespace(model=SimpleNamespace(**notes)))]
    draft = SimpleNamespace(weight_update_runners=lambda: runners)
    self.weight_updater = Mock(_session=None, stashed_model_static_state=None, draft_worker=draft)
    assert _updates._Weights().are_updated == bool(notes)


def test_so_does_one_that_is_attached_after_a_reset(monkeypatch):
    model, checker = torch.nn.Linear(8, 8).requires_grad_(False), object.__new__(WeightChecker)
    self = SimpleNamespace(tp_worker=Mock(model_runner=Mock(model=model)))  # noqa: F841
    checker._get_model, before = lambda: model, model.weight.clone()
    monkeypatch.setattr(WeightChecker, "_reset_tensors", WeightChecker._reset_tensors)  # To undo.
    monkeypatch.setattr(f"{WeightChecker.__module__}.assert_weight_cache_inactive", Mock())
    _start.watch()
    assert not _updates._Weights().are_updated
    checker.handle("reset_tensors", role="target")
    assert not model.weight.equal(before) and _updates._Weights().are_updated


@pytest.mark.parametrize(
    ("owner", "call", "action"),
    [
        ("WeightUpdater", "begin_weight_update", None),
        ("WeightUpdater", "end_weight_update", None),
        ("weight_updater", "_export_static_state", None),
        ("ModelRunner", "check_weights", "reset_tensors"),
        ("ModelRunner", "check_weights", "checksum"),
    ],
)
def test_a_server_whose_weights_may_have_changed_neither_loads_nor_stores(
    start, monkeypatch, owner, call, action
):
    owner, is_harmless = getattr(_updates, owner), action == "checksum"
    monkeypatch.setattr(owner, call, lambda updater, action: "its result")
    monkeypatch.setattr("shardkeep.sglang._backend.WEIGHTS", _updates._Weights())
    (backend := start()).batch_set_v1(KEYS[:1], tokens_of(0, 1), after([]))
    assert getattr(owner, call)(None, action=action) == "its result"
    assert backend.batch_exists(KEYS[:1], after([])) == is_harmless
    assert backend.batch_get_v1(KEYS[:1], tokens_of(0, 1), after([])) == [is_harmless]
    assert backend.batch_set_v1(KEYS[1:2], tokens_of(0, 1), after(KEYS[:1])) == [is_harmless]


def test_it_gets_keys_of_its_own_at_the_first_flush_after_each_update(start, monkeypatch):
    updater = _updates.WeightUpdater
    for call in ("begin_weight_update", "end_weight_update"):
        monkeypatch.setattr(updater, call, lambda: None)
    monkeypatch.setattr(_updates.scheduler, "clear_mm_embedding_cache", lambda: None)
    monkeypatch.setattr("shardkeep.sglang._backend.WEIGHTS", _updates._Weights())
    backend, flush = start(), _updates.scheduler.clear_mm_embedding_cache

    def finds_and_stores(*calls):
        for call in calls:
            call()
        found = backend.batch_exists(KEYS[:1], after([]))
        return found, *backend.batch_set_v1(KEYS[:1], tokens_of(0, 1), after([]))

    assert finds_and_stores() == (0, True)
    for _ in range(2):
        assert finds_and_stores(flush) == (1, True)
        assert finds_and_stores(updater.begin_weight_update, flush) == (0, False)
        assert finds_and_stores(updater.end_weight_update) == (0, False)
        assert finds_and_stores(flush) == (0, True)


def test_a_servers_switch_of_role_deletes_no_page(start):
    (backend := start()).batch_set_v1(KEYS[:2], tokens_of(0, 2), after([]))
    scheduler = Mock(disable_radix_cache=False)
    scheduler.tree_cache.clear_storage_backend = Mock(wraps=backend.clear)
    _release_prefix_cache_for_role_switch(scheduler)
    scheduler.tree_cache.clear_storage_backend.assert_called_once()
    assert start().batch_exists(KEYS[:2], after([])) == 2


def test_clearing_deletes_windows_too(start, cluster):
    prefix, policy = uuid.uuid4().hex, PoolHitPolicy.TRAILING_PAGES
    backend = start({"kv": host_pool(), "swa": host_pool()}, {"prefix": prefix})
    window = PoolTransfer("swa", host_indices=tokens_of(0, 2), keys=KEYS[:2], hit_policy=policy)
    assert backend.batch_set_v2([window], after([])) == {"swa": [True, True]}
    backend.clear()
    assert cluster.connect().sessions(prefix) == []


def test_clearing_deletes_what_any_server_has_saved(start):
    start().batch_set_v1(KEYS[:2], tokens_of(0, 2), after([]))
    start().clear()
    assert start().batch_exists(KEYS[:2], after([])) == 0


@pytest.mark.parametrize(
    ("named", "options"),
    [
        ('"interface_v1"', {"settings": {"interface_v1": 0}}),
        ('"revision"', {"settings": {"revision": None}}),
        ('"sedes"', {"settings": {"sedes": "10.0.0.1"}}),
        ("timeout", {"settings": {"timeout": 0}}),
        ('"tp_lcm_size"', {"tp_lcm_size": 8}),
        ("--enable-kv-cache-sharding", {"with_flags": {"enable_kv_cache_sharding": True}}),
        ("--hicache-mem-layout", {"pools": {"kv": SimpleNamespace(get_page_buffer_meta=print)}}),
    ],
)
def test_what_cannot_be_served_is_refused_by_its_name(start, named, options):
    with pytest.raises(shardkeep.Invalid, match=named):
        start(**options)


def test_another_release_is_refused(start, monkeypatch):
    monkeypatch.setattr(sglang, "__version__", "1.1.0")
    with pytest.raises(shardkeep.Invalid, match=r"SGLang 1\.0, not 1\.1\.0"):
        start()


def test_a_prefill_server_finds_what_a_decode_server_has_offloaded(start):
    """A decode server gets all of the guide's settings, and saves pages without those before them."""
    prefill = {"disaggregation_mode": "prefill", "enable_hierarchical_cache": True}
    decode = {"disaggregation_mode": "decode", "disable_radix_cache": True}
    writer = start(settings={"hicache_storage_pass_prefix_keys": True}, with_flags=decode)
    assert all(start(with_flags=prefill).batch_set_v1(KEYS[:4], tokens_of(0, 4), after([])))
    for page in range(4, 24):
        assert all(writer.batch_set_v1([KEYS[page]], tokens_of(page, 1), after(None)))
    assert start(with_flags=prefill).batch_exists(KEYS[:24], after([])) == 24
