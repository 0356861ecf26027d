"""Parses the command line of tools/lab, and runs its subcommands."""

import argparse
import contextlib
import json
import os
import resource
import shlex
import signal
import sys
import tempfile
from pathlib import Path

from lab import check as checker
from lab.backends.local.run import Options, run_workload
from lab.backends.machines import plan as machines
from lab.backends.machines.agent import Machine, follow
from lab.backends.machines.merge import merge
from lab.backends.processes import run_tool
from lab.backends.simulated.run import read_costs, simulate_workload
from lab.compare import cli as comparison
from lab.report.records import Records
from lab.report.report import Report
from lab.report.summary import summarize
from lab.report.timeline import draw_timeline
from lab.scenario.scenario import Scenario
from lab.scenario.units import seconds
from lab.scenario.workload import read_document

from .errors import LabError
from .programs import find_programs, find_simulator
from .report import expectations
from .rundir import RunDir
from .scenario import soak, storms

MISSED, FAILED, INTERRUPTED = 1, 2, 130


def main() -> int:
    arguments = _parser().parse_args()
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, _interrupt)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    try:
        return arguments.command(arguments) or 0
    except (LabError, checker.BadHistory, checker.NoPorcupine) as error:
        print(f"lab: {error}", file=sys.stderr)
        return FAILED
    except KeyboardInterrupt:
        print("lab: interrupted; nothing is left running", file=sys.stderr)
        return INTERRUPTED


def _interrupt(*_):
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.SIG_IGN)  # The clean-up is short, and must finish.
    raise KeyboardInterrupt


def _parser():
    parser = argparse.ArgumentParser(
        prog="tools/lab", description="The fault lab: see docs/testing/lab.md."
    )
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    def command(name, action, help, *option_sets):
        options = commands.add_parser(name, help=help, description=help)
        options.set_defaults(command=action)
        for add_options in option_sets:
            add_options(options.add_argument)
        return options.add_argument

    help = "run a workload on real processes, or in the simulator"
    command("run", _run, help, _workload_options, _run_options, _sim_options, _report_options)
    add = command("soak", _soak, "run random faults under load", _run_options, _report_options)
    add("--duration", default="3600s", help="of the timed part (default: an hour)")
    add("--seed", type=int, help="draws the workload, and runs it")
    add("--print", action="store_true", help="print the workload instead of running it")
    help = "run a storm whose links, blocks and sessions are drawn at random"
    add = command("storm", _storm, help, _run_options, _sim_options, _report_options)
    add("--seed", type=int, help="draws the workload, and runs it")
    add("--print", action="store_true", help="print the workload instead of running it")
    add = command("report", _report, "report on the records of a run", _report_options)
    add("folder", help="as left by --keep, or merged from several machines")
    help = "print the faults that a run on real machines calls for"
    command("timetable", _timetable, help, _workload_options, _machines_option)
    help = "play one machine's part in a run on real machines"
    command("follow", _follow, help, _workload_options, _machines_option, _follow_options)
    add = command("merge", _merge, "join the records of real machines, and report", _report_options)
    add("folders", nargs="+", metavar="FOLDER", help="one from each machine")
    add("--out", metavar="DIR", required=True, help="for the joined records")
    help = "how long before their planned times the faults may have begun"
    add("--faults-early", metavar="TIME", default="0s", help=help)
    help = "compare with Redis Cluster and Mooncake Store: see docs/testing/comparison.md"
    command("compare", comparison.compare, help, comparison.add_options)
    return parser


def _workload_options(add):
    add("workload", type=Path, help="a TOML file, as in workloads/FORMAT.md")
    add("--seed", type=int, help="in place of the workload's own, or of a fresh one")
    add("--traces", metavar="DIR", type=Path, help="where recorded sessions are")
    help = "change a key, as in duration=30s, group.storm.sessions=8 or event.0.at=5s"
    add("--set", metavar="KEY=VALUE", action="append", default=[], help=help)


def _run_options(add):
    add("--quick", action="store_true", help="neither await repair nor read everything back")
    help = "one rack and its packets share one core, and `busy` takes only that"
    add("--small-machine", action="store_true", help=help)
    help = "with a repair that makes no progress (default: 120s, or 16m with disks)"
    add("--patience", dest="repair_timeout", metavar="TIME", help=help)
    add("--keep", metavar="DIR", help="leave the records and logs there")
    _program_options(add)
    add("--tls", action="store_true", help="with TLS and a token, between all but nodes and etcd")
    help = "a shardkeep command to run after the preload, as in --before='drain rack3'"
    add("--before", metavar="WORDS", action="append", default=[], help=help)


def _sim_options(add):
    add("--sim", action="store_true", help="in virtual time: see docs/testing/lab.md")
    help = "with --sim; the outcome is the same (default: three quarters of the cores)"
    add("--threads", type=int, default=max(1, len(os.sched_getaffinity(0)) * 3 // 4), help=help)
    help = "with --sim: replaces any of the costs in lab/fleet/costs.h"
    add("--costs", metavar="FILE", type=Path, help=help)


def _program_options(add):
    add("--build", metavar="DIR", help="use the programs there as they are")
    help = "passed to every node, as in --node-flag='--log-level debug'"
    add("--node-flag", metavar="FLAG", action="append", default=[], help=help)


def _report_options(add):
    add("--json", metavar="OUT", type=Path, help="write the report there, and a timeline beside it")


def _machines_option(add):
    help = "the names or IPs of all machines, as A,B,C. The load grows with their number"
    add("--machines", type=lambda text: text.split(","), required=True, help=help)


def _follow_options(add):
    add("--index", type=int, required=True, help="this machine's place in that list, from 0")
    add("--start", type=float, required=True, help="when the timed part begins, in Unix seconds")
    add("--out", metavar="DIR", required=True, help="for this machine's records")
    add("--disk", metavar="DIR", type=Path, required=True, help="for the node's and etcd's files")
    help = "before the start, for bare TCP, starting up and the preload (default: 40s)"
    add("--lead", metavar="TIME", default="40s", help=help)
    add("--settle", metavar="TIME", default="30s", help="for repair at the end (default: 30s)")
    help = "after that, for the last inspection and the read-back (default: 20s)"
    add("--closing", metavar="TIME", default="20s", help=help)
    help = "inject the faults that hit this machine; a power failure needs root and nft"
    add("--inject", action="store_true", help=help)
    help = "prepare by cues on the standard input, not by --lead: see docs/testing/lab.md"
    add("--cued", action="store_true", help=help)
    add("--skew", default="5ms", help="the most by which this clock may be off (default: 5ms)")
    _program_options(add)


def _scenario(arguments, machine_count=None):
    folder = arguments.workload.resolve().parent
    trace_dirs = (
        [arguments.traces.resolve()] if arguments.traces else [folder, folder / "../traces"]
    )
    document = read_document(arguments.workload, arguments.set)
    if machine_count:
        document = machines.scaled_to(document, machine_count)
    return Scenario(document, arguments.seed, trace_dirs)


def _node_flags(arguments):
    return tuple(word for flag in arguments.node_flag for word in shlex.split(flag))


def _secure(programs, folder):
    """Gives the nodes' flags. Clients and tools inherit their credentials."""
    run_tool(programs.node, "certs", folder)
    os.environ["SHARDKEEP_TLS"] = folder
    os.environ["SHARDKEEP_TOKEN"] = run_tool(programs.node, "token", folder, "--admin").strip()
    return ("--tls", folder)


def _run(arguments):
    return _run_and_report(_scenario(arguments), arguments, arguments.set)


def _soak(arguments):
    return _run_drawn(soak.draw_workload(arguments.seed, seconds(arguments.duration)), arguments)


def _storm(arguments: argparse.Namespace) -> int | None:
    return _run_drawn(storms.draw_workload(arguments.seed), arguments)


def _run_drawn(text: str, arguments: argparse.Namespace) -> int | None:
    if arguments.print:
        return print(text, end="")
    return _run_and_report(soak.scenario_of(text), arguments, [])


def _run_and_report(scenario, arguments, overrides):
    if arguments.json and not os.access(arguments.json.resolve().parent, os.W_OK):
        raise LabError(f"cannot write {arguments.json}: make its folder first")
    overrides = [*overrides, *arguments.node_flag, *arguments.before, *["--tls"] * arguments.tls]
    costs_file = getattr(arguments, "costs", None)
    overrides += [f"--costs={costs_file.name}"] if costs_file else []
    with contextlib.ExitStack() as stack:
        folder = arguments.keep or stack.enter_context(
            tempfile.TemporaryDirectory(prefix="shardkeep-lab-")
        )
        run_dir = RunDir(folder)
        _check_expectations(scenario, run_dir)
        simulated = getattr(arguments, "sim", False)
        if simulated and (arguments.node_flag or arguments.tls):
            raise LabError("simulated nodes take neither --node-flag nor --tls")
        if not simulated and costs_file:
            raise LabError("--costs describes simulated machines, so it needs --sim")
        if not simulated and any(group.forks for group in scenario.workload.groups):
            raise LabError("only the simulator plays forks, so this workload needs --sim")
        programs = (find_simulator if simulated else find_programs)(arguments.build)
        if not simulated:
            checker.linearizable.prepare()
        print(f"{scenario.workload.name}: seed {scenario.seed}", file=sys.stderr)
        run_dir.create().note("run", **scenario.facts(), quick=arguments.quick, overrides=overrides)
        node_flags = _node_flags(arguments)
        if arguments.tls:
            node_flags += _secure(programs, stack.enter_context(tempfile.TemporaryDirectory()))
        commands = tuple(map(shlex.split, arguments.before))
        beyond_any_grace = "960s" if scenario.workload.cluster.node_disk else "120s"
        patience_s = seconds(arguments.repair_timeout or beyond_any_grace)
        options = Options(
            node_flags, commands, arguments.quick, patience_s, arguments.small_machine
        )
        if simulated:
            costs = read_costs(costs_file) if costs_file else {}
            simulate_workload(scenario, programs, run_dir, options, arguments.threads, costs)
        else:
            run_workload(scenario, programs, run_dir, options)
        return _publish(scenario, run_dir, arguments.json)


def _check_expectations(scenario, run_dir):
    """Against a report on nothing, so that a misspelt key does not cost a whole run."""
    nothing = Records(scenario, RunDir(run_dir.path / "nothing"))
    report = Report(nothing, {"violations": 0, "blocks_degraded_at_end": None})
    expectations.judge(scenario.workload.expect, report.figures)


def _report(arguments):
    run_dir = RunDir(arguments.folder)
    if "start_ns" not in run_dir.facts():
        raise LabError(f"{arguments.folder} holds no run that reached its timed part")
    return _publish(Scenario.from_facts(run_dir.facts()), run_dir, arguments.json)


def _publish(scenario, run_dir, json_path):
    records = Records(scenario, run_dir)
    report = Report(records, records.facts.get("verdict") or checker.check(run_dir.path))
    results = expectations.judge(scenario.workload.expect, report.figures)
    missed = [result.key for result in results if result.result == "MISSED"]
    print(summarize(report.figures, results), flush=True)
    if json_path:
        text = json.dumps(report.figures | {"missed": missed}, indent=1, allow_nan=False)
        json_path.write_text(text + "\n")
        if json_path.is_file() and not draw_timeline(report, json_path.with_suffix(".png")):
            print("lab: install matplotlib to get a timeline", file=sys.stderr)
    return MISSED if missed else 0


def _timetable(arguments):
    plan = machines.Plan(_scenario(arguments, len(arguments.machines)), start_unix_s=0)
    for fault in plan.faults():
        print(json.dumps(fault | {"machines": [arguments.machines[i] for i in fault["racks"]]}))


def _follow(arguments):
    if not 0 <= arguments.index < len(arguments.machines):
        raise LabError(f"--index should be from 0 to {len(arguments.machines) - 1}")
    plan = machines.Plan(_scenario(arguments, len(arguments.machines)), arguments.start)
    times_s = map(seconds, (arguments.skew, arguments.lead, arguments.settle, arguments.closing))
    machine = Machine(
        arguments.index,
        arguments.machines,
        arguments.disk,
        *times_s,
        _node_flags(arguments),
        arguments.inject,
        arguments.cued,
    )
    follow(plan, machine, find_programs(arguments.build), arguments.out)


def _merge(arguments):
    run_dir = RunDir(arguments.out)
    scenario = merge(arguments.folders, run_dir, seconds(arguments.faults_early))
    return _publish(scenario, run_dir, arguments.json)
