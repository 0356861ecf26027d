"""Moves the bytes of a run's first storm again with bare TCP, as a yardstick for its resumes.

A slow yardstick would flatter the system. So it has the machine and the links to itself, critical
bytes do not compete with bulk ones, and the best of several rounds counts.
"""

import contextlib
import itertools
import math
import statistics
import time
from collections.abc import Callable
from pathlib import Path

from lab.backends.active_faults import FAILING, ActiveFaults
from lab.backends.machines.bare_tcp import drawn_sources
from lab.backends.processes import Processes
from lab.errors import LabError
from lab.report.records import Records
from lab.report.resumes import Resume, first_storm, measure_resumes
from lab.rundir import RunDir
from lab.scenario.scenario import Scenario
from lab.scenario.units import NS_PER_S

from .fabric import Fabric
from .loopback import Loopback

_CONGESTION_CONTROLS = ("cubic", "reno", "bbr")  # Each is the best on some links.
_MOST_ROUNDS = 6
_ROUNDS_FOR_S = 5  # No round begins later than this.
_LIMIT_S = 900


class Replay:
    """`network` is idle, and as it was in the storm. `faults` were in force at the start."""

    def __init__(
        self, scenario: Scenario, network: Fabric | Loopback, faults: ActiveFaults, program: Path
    ) -> None:
        self._scenario, self._network, self._program = scenario, network, program
        faulty = FAILING | {"slow"}
        self._senders = [h for h in scenario.layout.hosts if not faults.kinds_on(h) & faulty]

    def run(self, run_dir: RunDir) -> None:
        storm = first_storm(measure_resumes(Records(self._scenario, run_dir)))
        if not storm or len(self._senders) < 2:
            return
        with contextlib.closing(Processes(run_dir.logs, [])) as processes:
            critical_s = all_s = self._best_round(processes, storm, lambda r: r.critical_bytes)
            if any(resume.bytes_to_read > resume.critical_bytes for resume in storm):
                all_s = self._best_round(processes, storm, lambda r: r.bytes_to_read)
        self._network.check()
        for resume, *times_s in zip(storm, critical_s, all_s, strict=True):
            keys = dict(zip(("critical_s", "all_s"), times_s, strict=True))
            run_dir.note("replay", process=resume.move["process"], **keys)

    def _best_round(
        self, processes: Processes, storm: list[Resume], size_of: Callable[[Resume], int]
    ) -> list[float]:
        """The seconds that each resume took, in the best round by its slowest and its median."""
        flows = [self._flows(resume, size_of(resume), storm[0].at_s) for resume in storm]
        rounds, until_s = [], time.monotonic() + _ROUNDS_FOR_S
        for control in itertools.islice(itertools.cycle(_CONGESTION_CONTROLS), _MOST_ROUNDS):
            command = ["timeout", "--foreground", "--verbose", _LIMIT_S, self._program, control]
            process = processes.start("bare", command, piped=True)
            output, _ = process.popen.communicate("".join(itertools.chain(*flows)).encode())
            if process.popen.returncode:
                raise LabError(f"{self._program.name} failed:\n{process.log_tail()}")
            times_ns = map(int, output.split())
            rounds.append([max(itertools.islice(times_ns, len(own))) / NS_PER_S for own in flows])
            if time.monotonic() > until_s:
                break
        return min(rounds, key=lambda times_s: max(times_s) * statistics.median(times_s))

    def _flows(self, resume: Resume, size: int, start_s: float) -> list[str]:
        """Its lines for shardkeep-bare."""
        network, host = self._network, self._scenario.layout.by_name[resume.move["host"]]
        senders = drawn_sources(self._senders, host, self._scenario.seed, resume.move["session"])
        due_ns, share = round((resume.at_s - start_s) * NS_PER_S), math.ceil(size / len(senders))
        return [
            f"{network.ip(sender)} {network.namespace_path(sender) or '-'}"
            f" {network.namespace_path(host) or '-'} {due_ns} {share}\n"
            for sender in senders
        ]
