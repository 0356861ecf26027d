"""Real vLLM servers whose weights are updated. Every answer must be that of a run without a cache."""

from contextlib import ExitStack, closing
from types import SimpleNamespace

import pytest
import shardkeep
from shardkeep.kvcache import erase
from tiny_server import CHUNK_TOKENS, Server, make_model, tokens

pytestmark = pytest.mark.xdist_group("sliding")  # That group is the shorter.
STORED = 5 * CHUNK_TOKENS


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    with ExitStack() as stack:
        cluster = stack.enter_context(shardkeep.LocalCluster(racks=9, memory="128MiB"))
        models = [make_model(tmp_path_factory.mktemp("model"), "full", seed) for seed in range(11)]
        settings = {"timeout": 60, "training_run": "a run", "erasable_salts": True}
        a, b = [stack.enter_context(Server(models[0], cluster.seeds, **settings)) for _ in "ab"]
        a.wait()
        b.wait()
        client = stack.enter_context(cluster.connect(timeout=120))
        yield SimpleNamespace(a=a, b=b, models=models, client=client)


def reused(server, title, **options):
    prompt = tokens(title, STORED + 3)
    answer = server.generate(prompt, 8, **options)
    server.settle()
    assert answer.tokens == server.recompute(prompt, 8).tokens
    return answer.cached


def load(server, model):
    server.call_workers("reload_weights", weights_path=str(model))


def state(server, version):
    server.post("/update_weight_version", new_version=version)


def update(server, model, version, pauses=True):
    """A pause empties the server's caches before the update. Otherwise a reset follows it."""
    if pauses:
        server.post("/pause")
    load(server, model)
    state(server, version)
    if pauses:
        server.post("/resume")
    else:
        server.forget()


def test_ten_versions_are_each_shared_and_never_mixed(run):
    assert [reused(run.a, "same"), reused(run.b, "same")] == [0, STORED]
    for step in range(1, 11):
        first, second = (run.a, run.b) if step % 2 else (run.b, run.a)
        update(first, run.models[step], str(step), pauses=step % 3 > 0)
        assert reused(first, "same") == 0
        assert [reused(first, f"apart {step}"), reused(second, f"apart {step}")] == [0, 0]
        update(second, run.models[step], str(step), pauses=step % 3 > 1)
        assert [reused(second, "same"), reused(second, f"apart {step}")] == [STORED, STORED]


@pytest.mark.parametrize("slip", ["no reset", "only the device's", "kept request", "no version"])
def test_a_server_that_may_hold_older_results_stores_nothing_for_the_others(run, slip):
    a, b, (old, new) = run.a, run.b, run.models[1:3]
    update(a, old, f"before {slip}")
    update(b, new, slip)
    with closing(a.stream(tokens(slip, STORED + 3), 3000)) as events:
        next(events)
        if slip == "kept request":
            a.post("/pause?mode=keep&clear_cache=false")
            load(a, new)
            state(a, slip)
            a.post("/resume")
            next(events)
    a.settle()
    if slip == "no version":
        a.forget()
        state(a, slip)  # It comes too early, and so must not count for the next weights.
        load(a, old)
        a.forget()
    elif slip != "kept request":
        load(a, new)
        state(a, slip)
        if slip == "only the device's":
            a.post("/reset_prefix_cache")
    a.generate(tokens(slip, STORED + 3), 8)
    a.settle()
    assert reused(b, slip) == 0


def test_one_users_chunks_are_erased_in_every_version_and_no_others(run):
    for version in "xy":
        for server in run.a, run.b:
            update(server, run.models[3], version)
        assert [reused(run.a, "chat", salt=salt) for salt in ("ann", "bob", None)] == [0, 0, 0]
    before = set(run.client.sessions())
    assert erase(run.client, "ann") == len(before - set(run.client.sessions())) == 2
    assert not any("bob" in name for name in before)
    assert [reused(run.b, "chat", salt=s) for s in ("ann", "bob", None)] == [0, STORED, STORED]
