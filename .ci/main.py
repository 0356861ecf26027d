"""Runs the stages side by side, within the machine's cores and memory. Their logs go to build/ci."""

import argparse
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from schedule import Machine, needed_by, next_stages
from stages import STAGES, Kind, Stage
from summary import Outcome, describe, summarize

LOGS = Path("build/ci")
LONG_RUN_S = 75 * 60


def this_machine() -> Machine:
    def ask(*words: str) -> int:
        return int(subprocess.check_output(["tools/jobs", *words]))

    return Machine(cores=ask("1"), gib=ask("--memory") // 1024)


def command_of(stage: Stage, jobs: int) -> list[str]:
    # What has been made is not looked at again, since two builds in one folder would clash.
    made = [f"--assume-old={each.target}" for each in needed_by(list(stage.after), STAGES)]
    return [
        *(["tools/isolated"] if stage.kind != Kind.PREPARES else []),
        *(["nice", "-n", "19"] if stage.kind != Kind.TESTS else []),
        *("make", "--keep-going", *made, stage.target, f"JOBS={jobs}", f"TEST_JOBS={jobs}"),
    ]


def start(stage: Stage, machine: Machine) -> int:
    """Returns the process's id."""
    command = command_of(stage, machine.jobs_of(stage))
    with (LOGS / stage.target).open("wb") as log:
        outputs = [(os.POSIX_SPAWN_DUP2, log.fileno(), output) for output in (1, 2)]
        no_input = (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0)
        return os.posix_spawnp(command[0], command, os.environ, file_actions=[no_input, *outputs])


def is_told_at_once(outcome: Outcome) -> bool:
    """A log opens with its first failure, since a reader may see only its start."""
    return not outcome.passed or sys.stdout.isatty()


def tell_of_a_hang(running: list[Stage]) -> None:
    """Whoever started the run may soon end it, and should learn what it was waiting for."""
    for stage in running:
        lines = (LOGS / stage.target).read_text(errors="replace").splitlines()
        print(f"--- make {stage.target}: still running", *lines[-10:], sep="\n", flush=True)


def run(waiting: list[Stage], machine: Machine) -> bool:
    LOGS.mkdir(parents=True, exist_ok=True)
    origin = time.monotonic()
    running: dict[int, tuple[Stage, float]] = {}
    outcomes: list[Outcome] = []
    signal.signal(signal.SIGALRM, lambda *_: tell_of_a_hang([it for it, _ in running.values()]))
    signal.alarm(LONG_RUN_S)
    while True:
        passed = {each.stage.target for each in outcomes if each.passed}
        others = [stage for stage, _ in running.values()]
        for stage in next_stages(waiting, others, passed, machine):
            waiting.remove(stage)
            running[start(stage, machine)] = stage, time.monotonic() - origin
        if not running:
            break
        process, status, usage = os.wait4(-1, 0)
        if process not in running:  # An orphan, if this is a container's first process.
            continue
        stage, began_s = running.pop(process)
        output = (LOGS / stage.target).read_text(errors="replace")
        times = began_s, time.monotonic() - origin, usage.ru_utime + usage.ru_stime
        outcomes.append(Outcome(stage, status == 0, output, *times))
        if is_told_at_once(outcomes[-1]):
            print(describe(outcomes[-1]), flush=True)
    print(*(describe(each) for each in outcomes if not is_told_at_once(each)), sep="\n")
    print(summarize(outcomes, not_run=waiting))
    return not waiting and all(each.passed for each in outcomes)


def main() -> int:
    names = [stage.target for stage in STAGES]
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    parser.add_argument("stages", nargs="*", help=f"default: all of {', '.join(names)}")
    targets = parser.parse_args().stages or names
    if unknown := set(targets).difference(names):
        parser.error(f"no stage is called {', '.join(unknown)}")
    return 0 if run(needed_by(targets, STAGES), this_machine()) else 1


if __name__ == "__main__":
    sys.exit(main())
