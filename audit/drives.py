"""Puts the folder of every node and member of etcd on a drive that loses what was not flushed."""

import shutil
import subprocess
from pathlib import Path
from signal import SIGCONT, SIGSTOP, SIGTERM
from typing import Self

from tests.cli.volatile_disk import VolatileDisk

from .cluster import Cluster, Process

DRIVE_MEGABYTES = 1000


class Drives:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.machines = cluster.nodes + cluster.etcd
        self._scratch = cluster.folder / "drives"
        self._drives: dict[Process, VolatileDisk] = {}
        self._mounted: set[Process] = set()

    def __enter__(self) -> Self:
        """Leaves every machine switched off."""
        self.cluster.stop(self.cluster.nodes, SIGTERM)
        self.cluster.stop(self.cluster.etcd)
        for machine in self.machines:
            scratch, home = self._scratch / machine.name, self.cluster.data / machine.name
            self._drives[machine] = VolatileDisk(scratch, home, DRIVE_MEGABYTES)
        return self

    def __exit__(self, *exception: object) -> None:
        self.cluster.stop(self.machines)
        for machine in self._mounted:
            self._drives[machine].unmount()
        shutil.rmtree(self._scratch)

    def power_on(self, machines: list[Process]) -> None:
        for machine in machines:
            self._mount(machine)
        self.cluster.start(machines)

    def cut_power(self, machines: list[Process]) -> None:
        """Freezes them first, or a node would exit at its drive's error, and count as crashed."""
        self.cluster.send(machines, SIGSTOP)
        drives = [self._drives[machine] for machine in machines if machine in self._mounted]
        for drive in drives:
            drive.cut_power()
        self.cluster.stop([machine for machine in machines if not machine.arena])
        self.cluster.cut_power([machine for machine in machines if machine.arena])
        for drive in drives:
            drive.unmount()
        self._mounted -= set(machines)

    def back_up(self, node: Process) -> None:
        self.cluster.send([node], SIGSTOP)
        replace_folder(self._backup_of(node), by=self._disk_of(node))
        self.cluster.send([node], SIGCONT)

    def spoil(self, node: Process) -> None:
        """Gives a node that is off a blank disk, or its backup."""
        self._mount(node)
        is_blank = self.cluster.rng.random() < 0.5
        replace_folder(self._disk_of(node), by=None if is_blank else self._backup_of(node))
        if "--replace" not in node.command:  # It would refuse that disk otherwise.
            node.command = [*node.command, "--replace"]
        what = "blank disk" if is_blank else "old disk"
        self.cluster.record.note("fault", what=what, to=[node.name])

    def _mount(self, machine: Process) -> None:
        if machine not in self._mounted:
            self._mounted.add(machine)
            self._drives[machine].switch_on()

    def _disk_of(self, node: Process) -> Path:
        return Path(self.cluster.data, node.name, "disk")

    def _backup_of(self, node: Process) -> Path:
        return Path(self._scratch, node.name, "backup")


def replace_folder(folder: Path, by: Path | None) -> None:
    shutil.rmtree(folder, ignore_errors=True)
    if by:
        subprocess.run(["cp", "--archive", "--sparse=always", by, folder], check=True)
