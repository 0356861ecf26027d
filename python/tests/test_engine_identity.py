"""The fingerprint that the adapters take after their engine has loaded its model."""

import enum
import time
from dataclasses import dataclass

import pytest
from shardkeep.kvcache._identity import LoadedFiles, identify_engine

# The engine has read its files by the time that the command changes them.
ENGINE = """
    import logging, subprocess, sys
    from shardkeep.kvcache._identity import identify_engine

    logging.disable()
    subprocess.run(sys.argv[1], shell=True, check=True)
    print(identify_engine("site/current", None, {"config_file": "other.json"}, "port"))
"""


@pytest.fixture
def start(script, tmp_path):
    """site/current leads through site/stable to site/v1, whose weights are a link to a blob."""
    for site in (tmp_path / "site", tmp_path / "next"):
        for version in ("v1", "v2"):
            (site / version).mkdir(parents=True)
            (site / version / "config.json").write_text("{}")
            (site / f"{version}.blob").write_text(f"{site.name} {version}")
            (site / version / "model.safetensors").symlink_to(f"../{version}.blob")
        for link, target in {"current": "stable", "stable": "v1", "following": "v2"}.items():
            (site / link).symlink_to(target)
    (tmp_path / "other.json").write_text("{}")

    def start(meanwhile="true"):
        time.sleep(0.03)  # The start of a process is known only to a hundredth of a second.
        return script(ENGINE, meanwhile)

    return start


@pytest.mark.parametrize(
    "rollout",
    [
        "mv -T site/following site/current",
        "mv -T site/following site/stable",
        "mv site/v1 site/v0 && mv site/v2 site/v1",
        "mv site old && mv next site",
        "rm -r site && mv next site && touch site/DEPLOYED",
        "mv site/v2.blob site/v1.blob",
        "cp --preserve=timestamps site/v2.blob site/v1.blob",
        "rm site/v1/config.json",
        "echo [] > other.json",
    ],
)
def test_an_engine_whose_files_changed_while_it_started_shares_with_no_other(start, rollout):
    before, during, after = start(), start(rollout), start()
    assert len({before, during, after}) == 3 and start() == after


@pytest.mark.parametrize("change", ["echo new >", "rm"])
def test_so_does_one_whose_weights_in_a_subfolder_changed(start, tmp_path, change):
    (tmp_path / "site/v1/audio").mkdir()
    (tmp_path / "site/v1/audio/model.safetensors").write_text("old")
    before, during, after = start(), start(f"{change} site/v1/audio/model.safetensors"), start()
    assert len({before, during, after}) == 3 and start() == after


def test_files_beside_the_model_may_come_and_go(start):
    assert start("touch site/log && rm -r site/v2") == start("cat site/current/* > copy") == start()


@pytest.mark.parametrize(
    ("meanwhile", "is_shared"),
    [
        ("true", True),
        ("mkdir -p site/v3 other && chmod 750 site .", True),
        ("ln -sfT v2 site/stable && ln -sfT v1 site/stable", False),
        ("rm -f site/current", False),
    ],
)
def test_an_adapter_is_shared_only_while_it_stays_in_place(start, script, meanwhile, is_shared):
    source = """
        import logging, subprocess, sys, uuid
        from shardkeep.kvcache._identity import LoadedFiles

        logging.disable()
        (files := LoadedFiles("site/current")).identify()
        subprocess.run(sys.argv[1], shell=True, check=True)
        print(files.identify() or uuid.uuid4())
    """
    start()
    assert (script(source, meanwhile) == script(source, meanwhile)) == is_shared


def test_an_adapter_that_has_lost_one_of_its_files_may_have_other_weights(tmp_path):
    for name in ("adapter_model.bin", "adapter_model.safetensors"):
        (tmp_path / name).write_text(name)
    assert (files := LoadedFiles(str(tmp_path))).identify()
    (tmp_path / name).unlink()
    assert files.identify() is None


def test_an_adapter_stays_shared_while_its_trainer_adds_checkpoints(tmp_path):
    for name in ("adapter_config.json", "adapter_model.safetensors"):
        (tmp_path / name).write_text(name)
    before = (files := LoadedFiles(str(tmp_path))).identify()
    (tmp_path / "checkpoint-2").mkdir()
    (tmp_path / "checkpoint-2" / name).write_text("later")
    assert before and files.identify() == before


@dataclass
class Config:
    port: int = 1
    value: object = None


def test_every_setting_but_the_harmless_keeps_engines_apart():
    def of(**fields):
        return identify_engine("a/model", "v1", {"config": Config(**fields)}, "*.port *.host")

    kind = enum.Enum("Kind", "A B")
    values = [None, 1, "1", [1], [1, 2], {"a": 1}, {"b": 1}, {3}, kind.A, kind.B, int, Config(), 1j]
    identities = [of(value=value) for value in values]
    assert len(set(identities)) == len(values)
    assert [of(value=value, port=2) for value in values] == identities
    assert of(value=(opaque := object())) != of(value=opaque)
