"""All nodes are started with wrong settings, twice in a row. That must cost no session (R23)."""

import itertools
import shutil
import subprocess

import pytest
import rig

MISTAKES = {
    "dir": lambda site, i: {"dir": site.dir / f"typo-{i}", "arena": site.dir / f"typo-arena-{i}"},
    "dir_alone": lambda site, i: {"dir": site.dir / f"other-typo-{i}"},
    "swapped_dirs": lambda site, i: {"dir": site.dir / f"node-{(i + 1) % 3}"},
    "arena": lambda site, i: {"arena": site.dir / f"typo-arena-{i}"},
    "swapped_arenas": lambda site, i: {"arena": site.arena((i + 1) % 3)},
    "disk_dir": lambda site, i: {"disk-dir": site.dir / f"typo-disk-{i}"},
    "swapped_disks": lambda site, i: {"disk-dir": site.dir / f"node-{(i + 1) % 3}/disk"},
    "no_disk": lambda site, i: {"disk": None},
    "dir_and_no_disk": lambda site, i: {"dir": site.dir / f"third-typo-{i}", "disk": None},
}
IN_MEMORY = ["dir", "dir_alone", "swapped_dirs", "arena", "swapped_arenas"]
WITH_DISKS = [name for name in MISTAKES if "arena" not in name]


class Site(rig.Site):
    def __init__(self, has_disks=False):
        super().__init__(3, memory="16MiB")
        self.prefix = ()
        for i in self.racks if has_disks else ():
            self.flags[i]["disk"] = "32MiB"

    def _spawn(self, name, *command):
        super()._spawn(name, *(self.prefix if name in self.racks else ()), *command)

    def exit_codes_with(self, mistake):
        for i in self.racks:
            right = self.flags[i]
            self.flags[i] = {k: v for k, v in {**right, **mistake(self, i)}.items() if v}
            self.launch(i)
            self.flags[i] = right
        assert not any(self.is_ready(i, 120) for i in self.racks)
        return {self.processes[i].poll() for i in self.racks}


@pytest.mark.parametrize("case", ["in_memory", "with_disks", "after_a_power_cut"])
@pytest.mark.takes(60)
def test_no_two_mistakes_cost_a_session(case):
    with Site(has_disks=case != "in_memory") as site:
        names = rig.fill(site, 5)
        (site.cut_power if case == "after_a_power_cut" else site.stop)(*site.racks)
        mistakes = IN_MEMORY if case == "in_memory" else WITH_DISKS
        for pair in itertools.combinations_with_replacement(mistakes, 2):
            for mistake in pair:
                codes = site.exit_codes_with(MISTAKES[mistake])
                assert codes == {2 if mistake == "swapped_dirs" else 6}, (pair, site.log(0))
        assert not list(site.dir.glob("typo-arena-*"))
        site.start(*site.racks)
        assert rig.outcomes(site, names) == {"ok": 5}


@pytest.mark.parametrize("has_disks", [False, True], ids=["in_memory", "with_disks"])
def test_nor_does_one_at_the_first_start_after_an_upgrade(has_disks):
    with Site(has_disks) as site:
        names = rig.fill(site, 5)
        site.stop(*site.racks)
        for mistake in WITH_DISKS if has_disks else IN_MEMORY:
            for i in site.racks:
                (site.dir / f"node-{i}/last-start").unlink(missing_ok=True)
            assert site.exit_codes_with(MISTAKES[mistake]) <= {2, 6}
        site.start(*site.racks)
        assert rig.outcomes(site, names) == {"ok": 5}


@pytest.mark.parametrize("own", ["memory", "ipc"])
def test_a_container_with_shared_memory_of_its_own_does_not_pass_for_a_reboot(own, tmp_path):
    site = Site()
    for i in site.racks:
        site.flags[i]["arena"] = tmp_path / f"arena-{i}"
    with site:
        names = rig.fill(site, 5)
        site.stop(*site.racks)
        mount = f'mount -t tmpfs own {tmp_path} && exec "$@"'
        site.prefix = ("unshare", *(["--ipc"] if own == "ipc" else ["-m", "sh", "-c", mount, "-"]))
        assert site.exit_codes_with(lambda *_: {}) == {6}
        assert "the machine has not rebooted since" in site.log(0)
        site.prefix = ()
        site.start(*site.racks)
        assert rig.outcomes(site, names) == {"ok": 5}


def test_a_reboot_needs_no_operator_wherever_the_arena_then_is(tmp_path):
    with Site() as site:
        names = rig.fill(site, 5)
        site.cut_power(0)
        (tmp_path / "boot_id").write_text("another\n")
        boot_id = "/proc/sys/kernel/random/boot_id"
        subprocess.check_call(["mount", "--bind", tmp_path / "boot_id", boot_id])
        site.flags[0]["arena"] = site.dir / "elsewhere"
        site.start(0)
        assert rig.outcomes(site, names) == {"ok": 5}


def test_nor_does_it_need_room_in_dir_if_the_disk_is_elsewhere(tmp_path):
    (small := tmp_path / "small").mkdir()
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=1M", "small", small])
    site = Site(has_disks=True)
    for i in site.racks:
        site.flags[i].update({"dir": small / str(i), "disk-dir": tmp_path / f"disk-{i}"})
    with site:
        names = rig.fill(site, 5)
        site.cut_power(*site.racks)
        subprocess.run(["cp", "/dev/zero", small / "log"], capture_output=True)
        site.start(*site.racks)
        assert rig.outcomes(site, names) == {"ok": 5}


def test_the_others_serve_the_sessions_while_a_blank_disk_is_refused():
    with Site(has_disks=True) as site:
        names = rig.fill(site, 20)
        site.cut_power(*site.racks)
        shutil.rmtree(site.dir / "node-0/disk")
        for i in site.racks:
            site.launch(i)
        assert site.processes[0].wait(120) == 6
        rig.until(lambda: rig.outcomes(site, names) == {"ok": 20}, 120)
        site.run("forget", "node-0")
        site.start(0)
        assert rig.outcomes(site, names) == {"ok": 20}


def test_an_arena_may_be_renamed():
    with Site() as site:
        names = rig.fill(site, 5)
        for i in site.racks:
            site.stop(i)
            site.flags[i]["arena"] = site.arena(i).rename(site.dir / f"renamed-{i}")
            site.start(i)
            assert "kept_incarnations_total 1" in site.http(i, "/metrics")
        assert rig.outcomes(site, names) == {"ok": 5}


@pytest.mark.parametrize("lost", ["dir", "arena"])
def test_one_forget_lets_in_a_node_whose_service_keeps_trying(lost):
    with Site() as site:
        names = rig.fill(site, 5)
        site.kill(0)
        site.flags[0].update(MISTAKES[lost](site, 0))
        site.launch(0)
        assert site.processes[0].wait(120) == 6 and "`shardkeep forget node-0`" in site.log(0)
        with subprocess.Popen([rig.PROGRAM, "forget", "node-0", "--seeds", site.seeds]) as forget:
            rig.until(lambda: site.launch(0) or site.is_ready(0, 120), 120)
        assert forget.returncode == 0
        assert rig.outcomes(site, names) == {"ok": 5}
