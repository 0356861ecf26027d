"""Chunks that outlast the pack before them are found again once that has been saved anew."""

import pytest
import shardkeep
from shardkeep.kvcache import ChunkStore


@pytest.mark.known_bug("H897", "assert hits ==")
@pytest.mark.parametrize("filled", [6, pytest.param(4, id="control")])
def test_chunks_behind_an_evicted_pack_are_found_once_it_is_saved_again(filled):
    def request(keys):
        store = ChunkStore(cluster.connect(timeout=100), timeout=100)
        space = store.space("model", [8])
        hits = [*space.find(keys, []), False].index(False)
        assert all(space.save(keys[hits:], [memoryview(bytes(8))] * len(keys[hits:]), keys[:hits]))
        store.close()
        return hits

    keys = [f"key{number}" for number in range(10)]
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        assert [request([*keys[:4], "another"]), request(keys)] == [0, 4]
        client = cluster.connect(timeout=100)
        client.delete(*(it for it in client.sessions() if it.endswith("/key0")))
        assert request(keys[:filled]) == 0
        hits = request(keys)
    assert hits == len(keys)
