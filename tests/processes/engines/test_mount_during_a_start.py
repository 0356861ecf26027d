"""An engine shares nothing with servers of weights that were mounted after it had loaded its own."""

import subprocess
import sys
import time

import pytest

ENGINE = """
import importlib.metadata, subprocess, sys
from types import SimpleNamespace
from shardkeep.kvcache._identity import identify_engine

if sys.argv[2] == "on":  # As SGLang's scheduler begins.
    server_args = SimpleNamespace(model_path="current")
    for plugin in importlib.metadata.entry_points(group="sglang.srt.plugins"):
        plugin.load()()
subprocess.run(sys.argv[1], shell=True, check=True)
print(identify_engine("current", None, {}, "port"))
"""
OLD, NEW = "mount --bind old current", "mount --bind next current"
# What is there before the start, and what happens during it.
ROLLOUTS = {
    "mount": ("true", NEW),
    "mount of a file": ("true", "mount --bind next/model.safetensors current/model.safetensors"),
    "mount in another's place": (OLD, f"umount current && {NEW}"),
    "unmount": (f"{NEW} && {OLD}", "umount current"),
    "control copy": ("true", "cp next/* current"),
}


@pytest.fixture
def start(tmp_path):
    def start(before, meanwhile, plugins):
        time.sleep(0.03)  # The start of a process is known only to a hundredth of a second.
        shell = ["unshare", "--mount", "sh", "-c", f'{before} && "$@"', "sh"]
        return subprocess.check_output(
            [*shell, sys.executable, "-c", ENGINE, meanwhile, plugins], cwd=tmp_path
        )

    for version in ("old", "current", "next"):
        (tmp_path / version).mkdir()
        (tmp_path / version / "model.safetensors").write_text(version)
    return start


@pytest.mark.parametrize("plugins", ["on", "off"])
@pytest.mark.parametrize("case", ROLLOUTS)
def test_weights_that_are_mounted_during_a_start_are_not_taken_for_the_loaded(start, case, plugins):
    before, rollout = ROLLOUTS[case]
    during = start(before, rollout, plugins)
    after = start("true" if "copy" in case else f"{before} && {rollout}", "true", "on")
    assert during != after


def test_weights_that_were_mounted_before_it_are_shared(start):
    assert start(NEW, "true", "on") == start(NEW, "mount --bind next old", "on")


def test_the_move_of_a_folder_far_above_them_is_seen(start, tmp_path):
    """A new entry in the folder wipes out the trace of its move."""
    for version in ("current", "next"):
        (place := tmp_path / f"{version}.site/a/b/c").mkdir(parents=True)
        (tmp_path / version).rename(place / "model")
    (tmp_path / "current").symlink_to("current.site/a/b/c/model")
    rollout = "rm -r current.site && mv next.site current.site && touch current.site/DEPLOYED"
    assert (
        start("true", rollout, "on") != start("true", "true", "on") == start("true", "true", "on")
    )
