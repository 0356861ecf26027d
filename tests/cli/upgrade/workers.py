"""Applications of any release on a cluster with TLS, which know what their sessions must hold."""

import pickle
import random
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from releases import PYTHON, program_of

SIZES = [0, 1, 1000, 20_000, 300_000, 2 << 20]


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

    def outcome_of(self, *arguments, **options):
        """The name of the error and its message, or None and the result."""
        pickle.dump((arguments, options), self.process.stdin)
        self.process.stdin.flush()
        return pickle.load(self.process.stdout)

    def __call__(self, *arguments, raises=None, **options):
        error, result = self.outcome_of(*arguments, **options)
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


def start_old_cluster(shell, release, *flags):
    shell.program = program_of(release)
    shell.run("certs", "tls")
    # New sessions need nine racks, and two of these will be lost.
    shell.run("up", "--detach", "--racks", 12, "--memory", "128MiB", "--tls", "tls", *flags)
    shell.env |= {"SHARDKEEP_TLS": str(shell.home / "tls/ca.pem")} | token(shell, "--admin")
    return shell.record()["nodes"]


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
