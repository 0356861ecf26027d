"""The ranks of an engine hash its files once between them."""

import multiprocessing
import os
import tempfile
import time
from pathlib import Path

import pytest
from shardkeep.kvcache import _digest_notes
from shardkeep.kvcache._digest_notes import digests_since
from shardkeep.kvcache._fingerprint import digests_of


@pytest.fixture
def model(tmp_path):
    (tmp_path / "model").mkdir()
    (tmp_path / "model/model.safetensors").write_text("weights")
    return str(tmp_path / "model")


@pytest.fixture
def readings(tmp_path, monkeypatch):
    """Counts how often any process has read the files."""

    def counting(path):
        with log.open("a") as file:
            file.write(".")
        return digests_of(path)

    log = tmp_path / "log"
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    monkeypatch.setattr(_digest_notes, "digests_of", counting)
    return lambda: len(log.read_text())


def test_ranks_that_start_together_read_the_files_once(model, readings):
    def rank():
        together.wait()
        assert digests_since(model, began) == digests_of(model)

    processes, began = multiprocessing.get_context("fork"), time.time()
    together, ranks = processes.Barrier(8), [processes.Process(target=rank) for _ in range(8)]
    for each in ranks:
        each.start()
    for each in ranks:
        each.join()
    assert [each.exitcode for each in ranks] == [0] * 8 and readings() == 1


def test_an_engine_that_began_later_reads_them_again(model, readings):
    assert digests_since(model, time.time()) == digests_since(model, time.time())
    assert readings() == 2


def test_a_note_does_not_stand_for_other_files_at_that_path(model, readings):
    before = digests_since(model, 0)
    Path(model, "next").write_text("others!")
    Path(model, "next").replace(Path(model, "model.safetensors"))
    assert before != digests_since(model, 0) == digests_of(model)


@pytest.mark.parametrize("harm", ["open to others", "a link", "cut short"])
def test_notes_that_cannot_be_trusted_are_not_used(model, readings, tmp_path, harm):
    digests_since(model, 0)
    folder = tmp_path / f"shardkeep-digests-{os.geteuid()}"
    if harm == "open to others":
        folder.chmod(0o777)
    elif harm == "a link":
        folder.symlink_to(folder.rename(tmp_path / "elsewhere"))
    else:
        for note in folder.iterdir():
            os.truncate(note, 10)
    assert digests_since(model, 0) == digests_of(model) and readings() == 2
