"""The recorder of the catalog, against a real etcd whose history is compacted as nodes do it."""

import json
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
        self._processes.start("etcd", command)
        get = self._etcdctl("get", "key")
        assert wait_until(
            lambda: not subprocess.run(get, capture_output=True, check=False).returncode, PATIENCE_S
        )

    def write(self, *commands):
        for command in commands:
            reply = json.loads(run_tool(*self._etcdctl(*command.split(), "--write-out=json")))
        return reply["header"]["revision"]

    def compact(self, revision):
        run_tool(*self._etcdctl("compact", revision))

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


def test_the_recorder_starts_although_the_history_was_compacted(processes, tmp_path):
    etcd = Etcd(processes, tmp_path / "etcd")
    etcd.start()
    etcd.compact(etcd.write("put older 1", "put deleted 1", "del deleted", "put newer 1"))
    Recorders(processes, None, SimpleNamespace(path=tmp_path)).watch_catalog([etcd.address])
    first = [("older", True), ("newer", True)]
    assert changes_up_to("newer", tmp_path) == first
    etcd.write("del older", "put last 1")
    assert changes_up_to("last", tmp_path) == [*first, ("older", False), ("last", True)]
