"""An upgrade from release 0.2.0 to this tree. `make test-upgrade` builds both and runs these tests."""

import os
import pickle
import random
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from google.protobuf.descriptor_pb2 import FileDescriptorSet

ROOT = Path(__file__).resolve().parents[3]
RELEASE = Path(os.environ["SHARDKEEP_OLDEST_RELEASE"]).resolve()  # Its source/ and its package/.
(PACKAGES,) = (ROOT / "build/venv/lib").glob("python*/site-packages")
OLD, NEW = RELEASE / "package", PACKAGES
PYTHON = ROOT / "build/venv/bin/python"
SIZES = [0, 1, 1000, 20_000, 300_000, 2 << 20]


def program_of(release):
    return release / "shardkeep/bin/shardkeep"


class Client:
    """A process of one release. Every call must end as its caller expects."""

    def __init__(self, shell, release, env):
        command = [PYTHON, "-S", Path(__file__).with_name("client.py")]
        env = {**env, "PYTHONPATH": str(release)}
        self.process = subprocess.Popen(
            command, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        self.release = release
        shell.children.append(self.process)

    def __call__(self, *arguments, raises=None, **options):
        pickle.dump((arguments, options), self.process.stdin)
        self.process.stdin.flush()
        error, result = pickle.load(self.process.stdout)
        assert error == raises, f"{arguments[:2]} by the client in {self.release}: {result}"
        return result


class Worker:
    """Hands sessions back and forth between two clients, and knows what each session must hold."""

    def __init__(self, number, clients):
        self.number, self.clients = number, clients
        self.random = random.Random(number)
        self.sessions = {}
        self.turns = 0

    def check(self, name):
        listings = []
        for client in self.clients:
            client("reader", "open", name)
            is_right = client("reader", "blocks") == list(enumerate(self.sessions[name]))
            assert is_right, f"the client in {client.release} misread {name}"
            listings.append(client("reader", "list"))
        assert listings[0] == listings[1]
        return listings[0]

    def check_all(self):
        """Returns each block's name, size and class too."""
        return {name: self.check(name) for name in self.sessions}

    def edit(self, owner, blocks):
        draw = self.random
        data, index = draw.randbytes(draw.choice(SIZES)), draw.randrange(len(blocks) + 1)
        options = {"critical": draw.random() < 0.3, "name": draw.randbytes(8).hex()}
        if len(blocks) > 20:
            owner("owner", "truncate", index)
            del blocks[index:]
        elif index == len(blocks) or draw.random() < 0.5:
            assert owner("owner", "append", data, **options) == len(blocks)
            blocks.append(data)
        elif draw.random() < 0.7:
            owner("owner", "write", index, data, **options)
            blocks[index] = data
        else:
            owner("owner", "demote", index)
            assert (owner("owner", "read", index) == blocks[index]) is True

    def take_a_turn(self, session):
        name = f"{self.number}-{session}"
        first, second = self.random.sample(self.clients, 2)
        if name in self.sessions and self.random.random() < 0.1:
            second(None, "delete", name)
            first("reader", "open", name, raises="NotFound")
            del self.sessions[name]
        if name not in self.sessions:
            second("owner", "create", name, critical_first=1, critical_last=2)
            self.sessions[name] = []
        for owner in (first, second):
            owner("owner", "resume", name)
            for _ in range(4):
                self.edit(owner, self.sessions[name])
        first("owner", "append", b"late", raises="Fenced")
        self.check(name)
        self.turns += 1

    def run(self, stop):
        self.take_a_turn("idle")
        while not stop.is_set():
            self.take_a_turn(self.random.randrange(3))
        self.check_all()


def run_adapters(release, env, step):
    command = [PYTHON, Path(__file__).with_name("adapters.py"), step]
    subprocess.run(command, env={**env, "PYTHONPATH": str(release)}, check=True)


def token(shell, *bearer):
    return {"SHARDKEEP_TOKEN": shell.run("token", "tls", *bearer).decode().strip()}


def start_old_cluster(shell, release=OLD, *flags):
    shell.program = program_of(release)
    shell.run("certs", "tls")
    # New sessions need nine racks, and two of these will be lost.
    shell.run("up", "--detach", "--racks", 12, "--memory", "128MiB", "--tls", "tls", *flags)
    shell.env |= {"SHARDKEEP_TLS": str(shell.home / "tls/ca.pem")} | token(shell, "--admin")
    return shell.record()["nodes"]


def upgrade(shell, nodes):
    """The steps of docs/operating/maintenance.md."""
    shell.stop_all(nodes)
    shell.program = program_of(NEW)
    for node in nodes:
        node["command"][0] = shell.program
    shell.start_nodes(nodes)
    reports = shell.status()["nodes"]
    assert [each["counters"].get("server.kept_incarnations") for each in reports] == [1] * len(
        nodes
    )


def lose_racks_under_load(shell, workers, nodes):
    """Two racks are all that bulk blocks tolerate."""
    stop = threading.Event()

    def let_the_load_run(turns):
        for worker, run, goal in [(w, run, w.turns + turns) for w, run in zip(workers, runs)]:
            shell.until(lambda: worker.turns >= goal or run.done() and run.result())

    with ThreadPoolExecutor(len(workers)) as pool:
        runs = [pool.submit(worker.run, stop) for worker in workers]
        try:
            let_the_load_run(10)
            shell.until(lambda: shell.status()["ok_to_stop_any"])
            shell.power_off(nodes)
            let_the_load_run(5)
            shell.start_nodes(nodes)  # They are empty, and get ready once repair has refilled them.
            assert any("repair.bytes_rebuilt" in n["counters"] for n in shell.status()["nodes"])
            let_the_load_run(5)
        finally:
            stop.set()
    for run in runs:
        run.result()


def with_a_whole_window(listing):
    """The last release kept a block bulk that was demoted inside the critical window."""
    window = {0, len(listing) - 2, len(listing) - 1}
    return [(i, size, critical or i in window, name) for i, size, critical, name in listing]


def test_all_that_the_last_release_stored_opens_whole_and_outlasts_lost_racks(shell):
    nodes = start_old_cluster(shell)
    env = shell.env | token(shell, "--tenant", "acme", "--quota", "10GiB")
    workers = [Worker(n, [Client(shell, OLD, env) for _ in range(2)]) for n in range(3)]
    run_adapters(OLD, env, "store")
    lose_racks_under_load(shell, workers, [nodes[0], nodes[11]])
    listings = [worker.check_all() for worker in workers]

    upgrade(shell, nodes)
    for worker in workers:
        worker.clients = [Client(shell, NEW, env) for _ in range(2)]
    expected = [{name: with_a_whole_window(was[name]) for name in was} for was in listings]
    assert expected != listings, "no block was demoted inside its window"
    assert [worker.check_all() for worker in workers] == expected
    for worker in workers:
        for name in worker.sessions:
            worker.clients[0]("owner", "resume", name)
            worker.clients[0]("owner", "await_protection")
    lose_racks_under_load(shell, workers, [nodes[1], nodes[10]])
    run_adapters(NEW, env, "check")
    status = shell.status()
    assert (status["alarms"], status["repair"]["lost_blocks"]) == ([], 0)


def test_each_release_refuses_the_other_and_names_both_versions(shell):
    def refusal_of(release):
        shell.program = program_of(release)
        return shell.run("get", "kept", "--timeout", 5, code=6)

    nodes = start_old_cluster(shell)
    shell.run("put", "kept", "-", stdin=b"from before")
    assert "version 3 of shardkeep's protocol, and this program version 4" in refusal_of(NEW)
    upgrade(shell, nodes)
    assert shell.run("get", "kept") == b"from before"
    assert "version 4 of shardkeep's protocol, and this program version 3" in refusal_of(OLD)


# Names are neither sent nor stored. These have changed since the last release, but not in meaning.
RENAMED = {
    "forgotten": "departed",
    "restore": "rebuild",
    "restored": "rebuilt",
    "restores": "rollbacks",
    "closed_before_restore": "closed_before_rollback",
    "restores_when_closed": "rollbacks_when_closed",
    ".shardkeep.wire.Restore": ".shardkeep.wire.Rebuild",
    ".shardkeep.wire.Restored": ".shardkeep.wire.Rebuilt",
}


def meaning_of(field):
    name, type_name = (RENAMED.get(word, word) for word in (field.name, field.type_name))
    return name, field.type, type_name, field.label, field.HasField("oneof_index")


def definitions(source, folder):
    """Each message and enum, with what its numbers mean and the numbers that it has retired."""
    protos = [path.relative_to(source) for path in source.glob("wire/*.proto")]
    subprocess.run(["protoc", "-o", folder / "set", *protos], cwd=source, check=True)
    files = FileDescriptorSet.FromString((folder / "set").read_bytes()).file
    found = {}

    def visit(scope, messages, enums):
        for enum in enums:
            retired = {n for r in enum.reserved_range for n in range(r.start, r.end + 1)}
            found[scope + enum.name] = {v.number: v.name for v in enum.value}, retired
        for message in messages:
            fields = {field.number: meaning_of(field) for field in message.field}
            retired = {n for r in message.reserved_range for n in range(r.start, r.end)}
            found[scope + message.name] = fields, retired
            visit(f"{scope}{message.name}.", message.nested_type, message.enum_type)

    for file in files:
        visit("", file.message_type, file.enum_type)
    return found


@pytest.mark.parametrize("release", ["OLDEST", "LAST"])
def test_the_messages_keep_the_meaning_of_every_number(tmp_path, release):
    source = Path(os.environ[f"SHARDKEEP_{release}_RELEASE"]) / "source"
    old, new = (definitions(tree / "src", tmp_path) for tree in (source, ROOT))
    assert "Manifest" in old
    for name in old.keys() & new.keys():
        (was, was_retired), (now, retired) = old[name], new[name]
        assert was_retired <= retired, f"{name} has given up a reserved number"
        for number in was.keys() - retired:
            assert now.get(number) == was[number], f"{name} has changed number {number}"
