"""Runs `python3 -m lab.check check|inspect RUN`.

It exits with 1 on violations, and with 2 if it cannot tell.
"""

import argparse
import json
import signal
import sys
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from . import BadHistory, NoPorcupine, check
from .inspector import Inspector, Unreachable
from .probe import Probe
from .watch import Follower, inspect_all


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m lab.check", description="See docs/testing/history.md."
    )
    commands = parser.add_subparsers(dest="command", required=True)

    judge = commands.add_parser("check", help="test a run's record against the promises")
    judge.add_argument("run", type=Path)
    judge.add_argument("--no-porcupine", action="store_true")

    inspect = commands.add_parser("inspect", help="ask the nodes where the fragments are")
    inspect.add_argument("run", type=Path)
    inspect.add_argument("--seeds", required=True, help="ID@host:port,...")
    inspect.add_argument("--probe", required=True, help="the program shardkeep-probe")
    inspect.add_argument("--skip", default="", help="name,...: nodes that count as holding nothing")
    mode = inspect.add_mutually_exclusive_group(required=True)
    mode.add_argument("--when", choices=("before", "during", "end"), help="look at every session")
    mode.add_argument("--follow", action="store_true", help="look into each loss, until SIGTERM")
    return parser.parse_args()


@contextmanager
def open_inspector(options: argparse.Namespace):
    with Probe(options.probe) as probe:
        yield Inspector(
            probe, options.seeds.rpartition("@")[2].split(","), set(options.skip.split(","))
        )


def main() -> int:
    options = parse_arguments()
    if options.command == "check":
        verdict = check(options.run, porcupine=not options.no_porcupine)
        print(json.dumps(verdict, indent=2))
        return 1 if verdict["violations"] else 0
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    if options.follow:
        with open_inspector(options) as inspector:
            Follower(options.run, inspector).run_for_ever()
    print(json.dumps(inspect_all(options.run, partial(open_inspector, options), options.when)))
    return 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (BadHistory, NoPorcupine, Unreachable, OSError) as error:
        print(f"checker: {error}", file=sys.stderr)
        sys.exit(2)
