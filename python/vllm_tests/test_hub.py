"""Real servers whose weights come from a hub, on which they change under the same `revision`."""

import pytest
import shardkeep
from hub import Hub
from tiny_server import CHUNK_TOKENS, Server, make_adapter, make_model, tokens


@pytest.mark.parametrize("kind", ["model", "adapter"])
def test_weights_on_a_hub_load_only_the_chunks_of_their_commit(tmp_path, kind):
    """Each server downloads them as it starts, as one in a new container does."""
    prompt, cached = tokens(1, 2 * CHUNK_TOKENS + 40), []
    model, make, flags, options = "a/model", make_model, [], {}
    if kind == "adapter":
        model, make, options = make_model(tmp_path / "base"), make_adapter, {"model": "tuned"}
        flags = ["--enable-lora", "--lora-modules=tuned=a/adapter"]
    with shardkeep.LocalCluster(racks=14, memory="48MiB") as cluster, Hub() as hub:
        for machine, seed in enumerate((0, 1, 0)):
            hub.push(f"a/{kind}", make(tmp_path / kind, seed=seed))
            more = {"flags": flags, "environment": hub.environment(tmp_path / f"home-{machine}")}
            with Server(model, cluster.seeds, revision="v1", timeout=300, **more) as server:
                server.wait()
                answer = server.generate(prompt, 20, **options)
                server.settle()
                assert answer.tokens == server.generate(prompt, 20, salt=f"{machine}", **options)[0]
                cached.append(answer.cached)
    assert cached == [0, 0, 2 * CHUNK_TOKENS]
