"""The recorder of the catalog, against a real etcd whose history is compacted as nodes do it."""

import json
import signal
import subprocess
from types import SimpleNamespace

import pytest

from lab.backends.local.loopback import Loopback
from lab.backends.processes import Processes, run_tool, wait_until
from lab.backends.recorders import Recorders
from lab.check.history import Lines

PATIENCE_S = 60


class Etcd:
    def __init__(self, processes, folder):
        self._processes, self._folder = processes, folder
        self._network = Loopback()
        self._ip = self._network.ip(SimpleNamespace(index=0))
        self.address = f"{self._ip}:2379"

    def start(self):
        command = ["etcd", f"--data-dir={self._folder}", "--logger=zap"]
        command += [f"--listen-peer-urls=http://{self._ip}:2380"]
        command += [f"--{v}-client-urls=http://{self.address}" for v in ("listen", "advertise")]
        self._process = self._processes.start("etcd", command)
        get = self._etcdctl("get", "key")
        assert wait_until(
            lambda: not subprocess.run(get, capture_output=True, check=False).returncode, PATIENCE_S
        )

    def restart(self):
        self._process.kill()
        self._process.wait()
        self.start()

    def write_and_compact(self, *commands):
        for command in commands:
            reply = json.loads(run_tool(*self._etcdctl(*command.split(), "--write-out=json")))
        run_tool(*self._etcdctl("compact", reply["header"]["revision"]))

    def _etcdctl(self, *words):
        return ["etcdctl", "--endpoints", self.address, f"--command-timeout={PATIENCE_S}s", *words]


@pytest.fixture
def processes(tmp_path):
    started = Processes(tmp_path, [])
    yield started
    started.close()


def changes_up_to(key, folder):
    def changes():
        return [(line["key"], bool(line["value"])) for line in Lines(folder / "catalog.jsonl")]

    wait_until(lambda: (key, True) in changes(), PATIENCE_S)
    return changes()


def test_the_recorder_catches_up_with_a_history_that_was_compacted(processes, tmp_path):
    etcd = Etcd(processes, tmp_path / "etcd")
    etcd.start()
    etcd.write_and_compact("put kept 1", "put deleted 1", "put reborn 1")
    Recorders(processes, None, SimpleNamespace(path=tmp_path)).watch_catalog([etcd.address])
    first = [("kept", True), ("deleted", True), ("reborn", True)]
    assert changes_up_to("reborn", tmp_path) == first

    recorder = processes.all[-1]
    recorder.signal(signal.SIGSTOP)
    etcd.restart()
    etcd.write_and_compact("del deleted", "del reborn", "put reborn 2", "put new 1")
    recorder.signal(signal.SIGCONT)
    missed = [("deleted", False), ("reborn", False), ("reborn", True), ("new", True)]
    assert changes_up_to("new", tmp_path) == first + missed
