"""The fingerprint of an engine whose weights have come from a hub."""

import shutil
import sys
import time
from types import SimpleNamespace

import pytest
from hub import download
from shardkeep.kvcache import _hub, _identity
from shardkeep.kvcache._hub import Downloads


@pytest.fixture
def cache(tmp_path, monkeypatch):
    constants = SimpleNamespace(HF_HUB_CACHE=str(tmp_path))
    monkeypatch.setitem(sys.modules, "huggingface_hub.constants", constants)
    return tmp_path


def tick():
    time.sleep(0.03)  # The clock that stamps files is coarse.


@pytest.fixture
def start(cache, monkeypatch):
    def start(*meanwhile, downloads=None, **settings):
        tick()
        began = time.time()
        monkeypatch.setattr(_identity, "start_of_process", lambda: began)
        monkeypatch.setattr(_hub, "_snapshots_before", set())
        _hub.note_snapshots()
        for step in meanwhile:
            tick()
            step()
        return _identity.identify_engine("a/model", "v1", settings, "port", downloads)

    return start


@pytest.mark.parametrize("name", ["a/model", "a/draft", "a/quantized"])
def test_it_follows_the_commit_of_each_name_in_the_settings(start, cache, name):
    identities = []
    for weights in ("old", "new", "old"):
        download(cache, name, weights)
        identities.append(start(draft="a/draft", gguf="a/quantized:Q4_0"))
    assert identities[0] == identities[2] != identities[1]


def test_an_engine_that_downloads_its_model_as_it_starts_shares_with_those_that_have_it(
    start, cache
):
    assert start(lambda: download(cache, "a/model", "old")) == start()


@pytest.mark.parametrize("story", ["+new", "+new -old", "-old +new", "-old -ref", "+new +old"])
def test_one_whose_commit_changes_as_it_starts_shares_with_no_other(start, cache, story):
    old = download(cache, "a/model", "old")
    steps = {
        "+new": lambda: download(cache, "a/model", "new"),
        "+old": lambda: download(cache, "a/model", "old"),
        "-old": lambda: shutil.rmtree(old),
        "-ref": (old.parents[1] / "refs/main").unlink,
    }
    before, during, after = start(), start(*map(steps.get, story.split())), start()
    assert during not in {before, after} and start() == after


def test_so_does_one_whose_own_download_is_replaced(start, cache):
    def replace():
        old = download(cache, "a/model", "old")
        download(cache, "a/model", "new")
        tick()
        shutil.rmtree(old)

    assert start(replace) != start()


def test_a_pinned_commit_and_a_mere_label_do_not_depend_on_the_cache(start, cache):
    options = {"downloads": Downloads([("a/model", 40 * "a")]), "served": "a/other"}
    before = start(**options)
    for name in ("a/model", "a/other"):
        download(cache, name, "new")
    assert start(**options) == before
