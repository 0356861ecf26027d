"""The steps of stress.py. Each public method is one, and `n` in its result counts its calls."""

import json
import re
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from costs import show, sizes
from processes import Cluster, Figures, Process, time_until

Result = dict[str, Any]
WATCHED = ["slots", "sessions_in_repair", "sessions_waiting", "repair_rolls_total", "blocks_lost"]


def result_of(load: Process) -> Result:
    ran: Result = json.loads(load.communicate()[0])
    for name, quantiles in ran.pop("phases", {}).items():
        mode = re.findall(r"--mode=(\w+)", str(load.args))[0]
        show(f"  phase {mode}.{name}", {"ms": ",".join(map(str, quantiles))})
    return {"per_s": ran["n"] / ran["s"]} | ran


def is_at_rest(sums: Figures) -> bool:
    return not sums["sessions_in_repair"] + sums["sessions_waiting"]


class Steps:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.sessions = 0
        self._turn = 0
        self._failed_at = time.monotonic()
        self._rolls_at_failure = 0.0

    def grow(self, to: int, limit_s: int = 900, callers: int = 256) -> Result:
        """Creates sessions, and appends to each, until there are so many."""
        numbers = {"first": self.sessions, "end": to, "seconds": limit_s}
        ran = self._load("create", callers=callers, **numbers)
        self.sessions += ran["taken"]
        return ran

    def verify(self, stride: int = 1, limit_s: int = 300) -> Result:
        """Opens and reads every session, or one in so many."""
        return self._load("open", end=self.sessions, stride=stride, seconds=limit_s)

    def miss(self, count: int) -> Result:
        """Opens names that do not exist."""
        return self._load("miss", prefix="absent/", end=count)

    def resume(self, count: int, callers: int = 256) -> Result:
        """Resumes so many, and reads and appends."""
        return self._load("resume", callers=callers, **self._some(count))

    def claim(self, count: int, callers: int = 256) -> Result:
        """Only resumes."""
        return self._load("claim", callers=callers, **self._some(count))

    def append(self, seconds: int) -> Result:
        """Appends to 256 sessions."""
        return self._load("append", end=self.sessions, seconds=seconds)

    def delete(self, count: int) -> Result:
        """Deletes the latest."""
        self.sessions -= count
        return self._load("delete", first=self.sessions, end=self.sessions + count, seconds=600)

    def idle(self, seconds: int = 30) -> Result:
        """Waits."""
        time.sleep(seconds)
        return {}

    def churn(self, seconds: int, per_second: int = 0, alive: int = 20000) -> Result:
        """Creates further sessions, and deletes the oldest of them."""
        load = self._start_churn(seconds, per_second, alive)
        self._watch(lambda _: load.poll() is not None, seconds + 60, max(seconds / 10, 5))
        return result_of(load)

    def replay(self, seconds: int, per_second: int = 5000, keys: int = 1_000_000) -> Result:
        """Gives etcd so many further keys, and then a churn that no node takes part in."""
        load = self._start_replay(seconds, per_second, keys)
        self._watch(lambda _: load.poll() is not None, seconds + 600, max(seconds / 20, 5))
        return result_of(load)

    def ordeal(self, seconds: int, pairs: int, replayed: int = 0, resumes: int = 0) -> Result:
        """A real and a replayed churn. With resumes, three racks die after a quarter of it."""
        loads = {"churn": self._start_churn(seconds, pairs, alive=5 * pairs)}
        if replayed and self.cluster.replays:
            loads["replay"] = self._start_replay(seconds, replayed, keys=5 * replayed)
        repaired: Result = {}
        if resumes:
            time.sleep(seconds / 4)
            show("  storm", self.storm(3, resumes))
            repaired = self.repair(2 * seconds)
        for name, load in loads.items():
            show(f"  {name}", result_of(load))
        return repaired | {"n": 0}

    def hot(self, seconds: int, readers: int, clients: int, tails: int = 0) -> Result:
        """One owner appends while the readers open, or else refresh, and read."""
        one = {"prefix": self._new_prefix(), "end": 1, "seconds": seconds}
        self._load("create", **one)
        owner = self.cluster.start_load(mode="append", callers=1, clients=1, **one)
        ran = self._load("tail" if tails else "hot", callers=readers, clients=clients, **one)
        show("  owner", result_of(owner))
        return ran

    def admin(self) -> Result:
        """Times `status`, `ok-to-stop` and `ls`."""
        took: Result = {}
        for words in (["status"], ["ok-to-stop", "n2", "--only-ask"], ["ls"]):
            began = time.monotonic()
            with self.cluster.command(*words) as running:
                assert running.stdout
                if words == ["ls"] and running.stdout.readline():
                    took["ls_first_page_s"] = time.monotonic() - began
                running.stdout.read()
            if running.returncode:
                took[f"{words[0]}_exit"] = running.returncode
            took[f"{words[0]}_s"] = time.monotonic() - began
        return took

    def status(self) -> Result:
        """Prints the end of `status`."""
        print(self.cluster.command("status").communicate()[0][-1800:], flush=True)
        return {}

    def listing(self, seconds: int = 10) -> Result:
        """Creates sessions for that long by themselves, and then beside `ls`."""
        alone = self.grow(10**9, seconds)["per_s"]
        with ThreadPoolExecutor() as pool:
            beside = pool.submit(self.grow, 10**9, seconds)
            while not beside.done():
                self.cluster.command("ls").communicate()
        return {"per_s_alone": alone, "per_s_beside_ls": beside.result()["per_s"]}

    def restart(self, limit_s: int = 120) -> Result:
        """Restarts a node until it is ready. The costs are for each of its slots."""
        node = self.cluster.nodes[2]
        slots = self.cluster.scrape()[node.pid]["slots"]
        node.terminate()
        node.wait()
        self.cluster.start_node(2)
        return {"n": slots, "ready_s": time_until(lambda: self.cluster.is_ready(2), limit_s)}

    def storm(self, racks: int = 3, count: int = 0) -> Result:
        """Kills racks, freezes a node for 8 s, and resumes so many sessions at that instant."""
        cluster, load = self.cluster, None
        if count:
            load = cluster.start_load("waits", mode="resume", callers=count, **self._some(count))
            assert load.stdout and load.stdout.readline()
        self._rolls_at_failure = cluster.sums()["repair_rolls_total"]
        doomed = sorted(set(map(cluster.rack_of, cluster.known_nodes())), reverse=True)[:racks]
        cluster.meet()
        for node in [node for node in cluster.nodes if cluster.rack_of(node) in doomed]:
            cluster.nodes.pop(node).kill()
        cluster.dead_racks += racks
        self._failed_at = time.monotonic()
        if racks and count and 7 in cluster.nodes:
            cluster.nodes[7].send_signal(signal.SIGSTOP)
            threading.Timer(8, cluster.nodes[7].send_signal, [signal.SIGCONT]).start()
        return result_of(load) if load else {}  # The end of its input starts it.

    def repair(self, limit_s: int = 400, pause_s: int = 2) -> Result:
        """Waits for the repair of a storm. The costs are for each roll during the wait."""
        rolls = self.cluster.sums()["repair_rolls_total"]

        def is_repaired(sums: Figures) -> bool:
            return sums["repair_rolls_total"] > self._rolls_at_failure and is_at_rest(sums)

        before_s = time.monotonic() - self._failed_at
        took = {"since_failure_s": before_s + self._watch(is_repaired, limit_s, pause_s)}
        sums = self.cluster.sums()
        return took | {"n": sums["repair_rolls_total"] - rolls, "blocks_lost": sums["blocks_lost"]}

    def refill(self) -> Result:
        """Starts the dead nodes again, empty."""
        self.cluster.dead_racks = 0
        for node in set(self.cluster.own_nodes) - set(self.cluster.nodes):
            (self.cluster.arenas / f"n{node}").unlink()
            self.cluster.start_node(node)
        return {"ready_s": time_until(self._are_all_ready, 120, 1)}

    def cut(self, limit_s: int = 300, count: int = 0, callers: int = 256, dead: int = 0) -> Result:
        """Cuts the power of all nodes and etcd, and resumes so many while all but `dead` start."""
        cluster = self.cluster
        running = [process for process in [*cluster.nodes.values(), cluster.etcd] if process]
        for process in running:
            process.kill()
        for process in running:
            process.wait()
        for node in cluster.nodes:
            (cluster.arenas / f"n{node}").unlink()
        for _ in range(dead):
            cluster.nodes.popitem()
        began = self._failed_at = time.monotonic()
        cluster.start_etcd()
        for node in list(cluster.nodes) if running else cluster.own_nodes:
            cluster.start_node(node)
        took: Result = {"n": self.sessions, "spawned_s": time.monotonic() - began}
        waiting = {"mode": "resume", "seconds": limit_s}
        loads = {"first": cluster.start_load("retries", first=1, end=2, clients=1, **waiting)}
        if count:
            some = self._some(count) | waiting
            loads["waiting"] = cluster.start_load("retries", callers=callers, **some)
        time_until(lambda: not cluster.etcd or cluster.etcd_metrics(), limit_s)
        took["etcd_up_s"] = time.monotonic() - began
        took["ready_s"] = took["etcd_up_s"] + self._watch(lambda _: self._are_all_ready(), limit_s)
        for name, load in loads.items():
            show(f"  {name}", result_of(load))
        return took

    def _load(self, mode: str, **values: object) -> Result:
        return result_of(self.cluster.start_load(mode=mode, **values))

    def _start_churn(self, seconds: int, per_second: int, alive: int) -> Process:
        # Callers enough to keep the pace while each pair takes two seconds.
        pace = {"seconds": seconds, "per_second": per_second, "callers": max(2 * per_second, 256)}
        return self.cluster.start_load(mode="churn", prefix=self._new_prefix(), end=alive, **pace)

    def _start_replay(self, seconds: int, per_second: int, keys: int) -> Process:
        pace = {"seconds": seconds, "per_second": per_second, "gateways": per_second // 10 + 1}
        prefix = self.cluster.prefix + self._new_prefix()
        return self.cluster.start_replay(prefix=prefix, keys=keys, **pace)

    def _some(self, count: int) -> Result:
        stride = max(self.sessions // count, 1)
        return {"end": min(count * stride, self.sessions), "stride": stride, "seconds": 120}

    def _new_prefix(self) -> str:
        self._turn += 1
        return f"t{self._turn}/"

    def _are_all_ready(self) -> bool:
        return all(map(self.cluster.is_ready, self.cluster.nodes))

    def _watch(self, is_over: Callable[[Figures], bool], limit_s: int, pause_s: float = 5) -> float:
        """How long it took, or infinite if the limit passes first."""
        began = time.monotonic()
        while time.monotonic() - began < limit_s:
            time.sleep(pause_s)
            sums = self.cluster.sums()
            watched = {name.removesuffix("_total"): sums[name] for name in WATCHED if sums[name]}
            show(f"  +{time.monotonic() - began:.0f}s", watched | sizes(self.cluster))
            if is_over(sums):
                return time.monotonic() - began
        return float("inf")
