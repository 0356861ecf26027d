"""Porcupine is skipped only where Go is missing outside CI, and then the verdict says so."""

import os
import shutil

import pytest

from lab.check import NoPorcupine, linearizable


def test_it_is_skipped_without_go_and_says_so(run, monkeypatch):
    monkeypatch.delenv("CI", raising=False)
    monkeypatch.setenv("PATH", "")
    run.create(1)
    linearizable.prepare()
    assert run.verdict(porcupine=True)["porcupine"] == "skipped: Go is not installed"


def test_a_missing_go_is_a_failure_in_ci(run, monkeypatch):
    monkeypatch.setenv("CI", "true")
    monkeypatch.setenv("PATH", "")
    run.create(1)
    for step in (linearizable.prepare, lambda: run.verdict(porcupine=True)):
        with pytest.raises(NoPorcupine, match="tools/setup --all"):
            step()


@pytest.mark.skipif(not shutil.which("go") and os.environ.get("CI") != "true", reason="needs Go")
def test_code_that_does_not_compile_is_a_failure_everywhere(run, monkeypatch, tmp_path):
    broken = shutil.copytree(linearizable.MODULE, tmp_path / "module")
    with (broken / "model.go").open("a") as model:
        model.write("\nvar _ = noSuchName\n")
    monkeypatch.setattr(linearizable, "MODULE", broken)
    monkeypatch.delenv("CI", raising=False)
    run.create(1)
    for step in (linearizable.prepare, lambda: run.verdict(porcupine=True)):
        with pytest.raises(NoPorcupine, match="noSuchName"):
            step()
