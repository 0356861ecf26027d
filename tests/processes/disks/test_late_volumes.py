"""After a power cut, nodes start before their volume is mounted. No disk is harmed."""

import base64
import shutil
import subprocess

import pytest
import rig


class Machines(rig.Site):
    """The folder that `key` names is on a volume."""

    def __init__(self, folder, key, disk="32MiB"):
        super().__init__(3, memory="16MiB")
        self.has_disks = disk is not None
        self.volume, self.point = folder / "volume", folder / "mnt"
        self.volume.mkdir()
        self.point.mkdir()
        self.mount()
        for i in self.racks:
            self.flags[i].update(
                {key: self.point / f"node-{i}"}, **({"disk": disk} if disk else {})
            )

    def mount(self):
        subprocess.run(["mount", "--bind", self.volume, self.point], check=True)

    def unmount(self):
        subprocess.run(["umount", self.point], check=True)

    def outcomes_after_a_boot_without_the_volume(self, leave_at_the_point=lambda: None):
        names = rig.fill(self, 3)
        (self.cut_power if self.has_disks else self.kill)(*self.racks)
        self.unmount()
        leave_at_the_point()
        for i in self.racks:
            self.launch(i)
        for i in self.racks:
            self.is_ready(i, 20)
        codes = {self.processes[i].poll() for i in self.racks}
        self.stop(*self.racks)
        self.mount()
        for i in self.racks if self.has_disks else ():
            self.arena(i).unlink(missing_ok=True)
        self.start(*self.racks)
        return rig.outcomes(self, names), codes


class Containers(Machines):
    """Each node sees only its own folder, which its host makes if it is missing."""

    def __init__(self, folder, key):
        super().__init__(folder, key)
        self.inside = folder / "in a container"
        self.inside.mkdir()
        for i in self.racks:
            self.flags[i][key] = self.inside

    def _spawn(self, name, *command):
        if name in self.racks:
            script = 'mkdir -p "$1" && mount --bind "$1" "$2" && shift 2 && exec "$@"'
            folders = self.point / f"node-{name}", self.inside
            command = ("unshare", "--mount", "sh", "-c", script, "-", *folders, *command)
        super()._spawn(name, *command)


class Unprivileged(Machines):
    """The nodes are bound by the modes of folders."""

    def _spawn(self, name, *command):
        if name in self.racks:
            command = ("setpriv", "--bounding-set=-dac_override", "--inh-caps=-all", *command)
        super()._spawn(name, *command)


ALL_THERE_AND_WORTH_RETRYING = ({"ok": 3}, {6})


@pytest.mark.parametrize("found", ["nothing", "a_copy", "a_mount_onto_itself"])
def test_a_node_remembers_the_volume_of_its_disk(tmp_path, found):
    with Machines(tmp_path, "disk-dir") as site:
        if found == "a_copy":
            site.stop(*site.racks)
            subprocess.check_call(["cp", "-aT", site.volume, tmp_path / "backup"])
            site.start(*site.racks)
        command = {
            "nothing": ["true"],
            "a_copy": ["cp", "-aT", tmp_path / "backup", site.point],
            "a_mount_onto_itself": ["mount", "--bind", site.point, site.point],
        }[found]
        outcomes = site.outcomes_after_a_boot_without_the_volume(
            lambda: subprocess.check_call(command)
        )
        assert outcomes == ALL_THERE_AND_WORTH_RETRYING


@pytest.mark.parametrize("disk", ["32MiB", None], ids=["with_disks", "in_memory"])
@pytest.mark.takes(30)
def test_a_node_waits_for_the_volume_of_its_identity(tmp_path, disk):
    with Machines(tmp_path, "dir", disk) as site:
        assert site.outcomes_after_a_boot_without_the_volume() == ALL_THERE_AND_WORTH_RETRYING


@pytest.mark.parametrize("found", ["a_link_to_nothing", "no_folder", "a_read_only_folder"])
def test_so_does_one_that_cannot_write_there_meanwhile(tmp_path, found):
    site = Unprivileged(tmp_path, "dir")
    for i in site.racks:
        (site.point / f"node-{i}").mkdir()
        if found == "a_link_to_nothing":
            site.flags[i]["dir"] = tmp_path / f"link-{i}"
            site.flags[i]["dir"].symlink_to(site.point / f"node-{i}")

    def forbid_writes():
        for i in site.racks if found == "a_read_only_folder" else ():
            (site.point / f"node-{i}").mkdir(0o555)
        site.point.chmod(0o555)

    with site:
        outcomes = site.outcomes_after_a_boot_without_the_volume(forbid_writes)
        assert outcomes == ALL_THERE_AND_WORTH_RETRYING


@pytest.mark.parametrize("key", ["dir", "disk-dir"])
def test_a_container_waits_for_the_volume_of_its_host(tmp_path, key):
    with Containers(tmp_path, key) as site:
        assert site.outcomes_after_a_boot_without_the_volume() == ALL_THERE_AND_WORTH_RETRYING


@pytest.mark.parametrize("key", ["dir", "disk-dir"])
@pytest.mark.parametrize("word", ["forget", "replace"])
def test_a_machine_whose_volume_is_gone_joins_empty_on_the_operators_word(tmp_path, word, key):
    with Machines(tmp_path, key) as site:
        names = rig.fill(site, 3)
        site.cut_power(0)
        shutil.rmtree(site.point / "node-0")
        for _ in range(2):
            site.launch(0)
            assert site.processes[0].wait(120) == 6 and not site.arena(0).exists()
        assert "`shardkeep forget node-0`" in site.log(0)
        if word == "forget":
            site.run("forget", "node-0")
        site.start(0, switches=["--replace"] if word == "replace" else [])
        site.cut_power(0)
        site.start(0)
        assert rig.outcomes(site, names) == {"ok": 3}


def test_a_node_that_finds_its_disk_but_not_its_identity_tries_again(tmp_path):
    site = Machines(tmp_path, "dir")
    for i in site.racks:
        site.flags[i]["disk-dir"] = tmp_path / f"disk-{i}"
    with site:
        assert site.outcomes_after_a_boot_without_the_volume() == ALL_THERE_AND_WORTH_RETRYING


@pytest.mark.parametrize("key", ["dir", "disk-dir"])
@pytest.mark.parametrize("target", ["a_drive", "a_bind_mount"])
def test_a_folder_may_be_copied_to_a_volume_of_its_own(tmp_path, target, key):
    with Machines(tmp_path, key) as site:
        rig.fill(site, 3)
        site.stop(0)
        folder = site.point / "node-0"
        subprocess.check_call(["cp", "-a", folder, tmp_path / "copy"])
        if target == "a_drive":
            subprocess.check_call(["mount", "-t", "tmpfs", "larger", folder])
            subprocess.check_call(["cp", "-aT", tmp_path / "copy", folder])
        else:
            subprocess.check_call(["mount", "--bind", tmp_path / "copy", folder])
        site.start(0)
        assert "parts of 3 sessions" in site.log(0)


@pytest.mark.parametrize("copy", ["left_by_a_move", "of_an_earlier_release", "a_backup"])
def test_an_old_copy_beneath_the_volume_does_not_pass_for_the_node(tmp_path, copy):
    site = Machines(tmp_path, "dir")
    if copy != "a_backup":
        site.unmount()
    with site:
        site.stop(*site.racks)
        if copy == "a_backup":
            site.unmount()
            subprocess.check_call(["cp", "-aT", site.volume, site.point])
        else:
            subprocess.check_call(["cp", "-aT", site.point, site.volume])
        if copy == "of_an_earlier_release":
            for i in site.racks:
                (site.point / f"node-{i}/last-start").unlink()
        site.mount()
        site.start(*site.racks)
        assert site.outcomes_after_a_boot_without_the_volume() == ALL_THERE_AND_WORTH_RETRYING


@pytest.mark.parametrize("key", ["dir", "disk-dir"])
def test_nor_does_one_with_the_same_path_on_its_drive(tmp_path, key):
    site = Machines(tmp_path, key)
    site.unmount()
    for drive in (site.point, site.volume):
        subprocess.check_call(["mount", "-t", "tmpfs", "drive", drive])
    with site:
        site.stop(*site.racks)
        subprocess.check_call(["cp", "-aT", site.point, site.volume])
        site.mount()
        site.start(*site.racks)
        assert site.outcomes_after_a_boot_without_the_volume() == ALL_THERE_AND_WORTH_RETRYING


@pytest.mark.parametrize("key", ["dir", "disk-dir"])
def test_a_copy_that_has_run_in_place_of_a_new_volume_keeps_what_it_was_given(tmp_path, key):
    """The volume was late at the first start after the move, so it is the old one by now."""
    site = Machines(tmp_path, key)
    site.unmount()
    with site:
        site.stop(*site.racks)
        subprocess.check_call(["cp", "-aT", site.point, site.volume])
        site.start(*site.racks)
        site.mount, site.unmount = site.unmount, site.mount
        assert site.outcomes_after_a_boot_without_the_volume() == ALL_THERE_AND_WORTH_RETRYING


def test_a_record_in_etcd_from_before_a_move_does_not_lock_the_node_out(tmp_path):
    with Machines(tmp_path, "dir") as site:
        site.stop(0)
        stored = site.etcd("kv/range", key=b"\0", range_end=b"\0")["kvs"]
        pairs = [
            [base64.b64decode(item.get(part, "")) for part in ("key", "value")] for item in stored
        ]
        [(key, value)] = [pair for pair in pairs if pair[0].endswith(b"node-0")]
        subprocess.check_call(["cp", "-a", site.point / "node-0", tmp_path / "copy"])
        subprocess.check_call(["mount", "--bind", tmp_path / "copy", site.point / "node-0"])
        site.start(0)
        site.stop(0)
        site.etcd("kv/put", key=key, value=value)
        site.start(0)


def test_a_name_that_is_written_as_a_number_does_not_end_the_wait(tmp_path):
    with Machines(tmp_path, "dir") as site:
        (tmp_path / "node.toml").write_text("zone = 1.10")
        for i in site.racks:
            site.flags[i]["config"] = tmp_path / "node.toml"
        assert site.outcomes_after_a_boot_without_the_volume() == ALL_THERE_AND_WORTH_RETRYING


def test_a_running_node_writes_nothing_to_a_volume_that_is_mounted_over_its_folder(tmp_path):
    with Machines(tmp_path, "disk-dir") as site:
        other = tmp_path / "other"
        for i in site.racks:
            (other / f"node-{i}/fragments.index").mkdir(parents=True)
        logs = set(site.volume.glob("*/fragments.index/*.log"))
        subprocess.run(["mount", "--bind", other, site.point], check=True)
        session = site.connect(30).create("s")

        def index_has_begun_a_new_log():
            session.append_batch([bytes(100)] * 100, critical=True)
            found = [*site.volume.glob("*/*/*.log"), *other.glob("*/*/*.log")]
            return set(found) - logs

        rig.until(index_has_begun_a_new_log, 120)
        assert not list(other.glob("*/*/*"))
