"""Checks linearizability a second time, by search, with Porcupine (porcupine/main.go)."""

import json
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from .history import NEVER, OPENERS, WRITES, Call, Violation

MODULE = Path(__file__).resolve().parent / "porcupine"
BUILD_TIMEOUT_S = 120


class NoPorcupine(Exception):
    """Porcupine must run here, and cannot be built."""


def prepare() -> None:
    """Builds it once before a run, so that a failure costs no run. This also fetches its Go module,
    which cannot be done later from the lab's own network namespace."""
    with tempfile.TemporaryDirectory(prefix="shardkeep-porcupine-") as folder:
        if _has_go():
            _build(Path(folder) / "porcupine")


def check(sessions: dict[str, list[Call]]) -> tuple[str, list[Violation]]:
    """Says "ok", "illegal", "unknown: ..." if the search ran out of time, or "skipped: ..."
    without Go. Raises NoPorcupine if the build fails, or if Go is missing in CI."""
    if not _has_go():
        return "skipped: Go is not installed", []
    with tempfile.TemporaryDirectory(prefix="shardkeep-porcupine-") as folder:
        program, questions = Path(folder) / "porcupine", Path(folder) / "sessions.jsonl"
        _build(program)
        with questions.open("w") as file:
            for name, calls in sessions.items():
                print(json.dumps({"session": name, "calls": list(_operations(calls))}), file=file)
        verdicts = json.loads(subprocess.check_output([program, questions]))
    illegal = [
        Violation("linearizable", name, "Porcupine finds no order that explains these calls")
        for name, verdict in verdicts.items()
        if verdict == "Illegal"
    ]
    unknown = sum(verdict == "Unknown" for verdict in verdicts.values())
    if unknown and not illegal:
        return f"unknown: gave up on {unknown} of {len(verdicts)} sessions", []
    return "illegal" if illegal else "ok", illegal


def _has_go() -> bool:
    if shutil.which("go"):
        return True
    if os.environ.get("CI") == "true":
        raise NoPorcupine("Porcupine must run in CI, and Go is missing: run tools/setup --all")
    return False


def _build(program: Path) -> None:
    command = ["go", "build", "-buildvcs=false", "-o", program, "."]
    try:
        subprocess.run(
            command, cwd=MODULE, capture_output=True, timeout=BUILD_TIMEOUT_S, check=True
        )
    except subprocess.TimeoutExpired:
        raise NoPorcupine(f"go build in {MODULE} took more than {BUILD_TIMEOUT_S} s") from None
    except subprocess.CalledProcessError as error:
        raise NoPorcupine(f"go build in {MODULE} failed: {error.stderr.decode().strip()}") from None


def _operations(calls: list[Call]) -> Iterator[dict]:
    handles = {call: number for number, call in enumerate(calls, 1) if call.kind in OPENERS}
    last_write: dict[Call, tuple[int, Call]] = {}
    last_needed: dict[Call, int] = {}
    for number, call in enumerate(calls, 1):
        if not _matters(call):
            continue
        operation = {
            "kind": call.kind,
            "start": call.start - call.source.skew_ns,
            "end": None if call.end == NEVER else call.end + call.source.skew_ns,
            # A delete that answers not_found may have lost to its own first copy.
            "in_doubt": not call.ok,
            "handle": handles[call.handle or call] if call.kind != "delete" else 0,
            "read_only": (call.handle or call).kind == "open",
            "index": call.index,
            "content": call.content,
            "blocks": call.blocks,
        }
        if call.kind in WRITES:
            previous_number, previous = last_write.get(call.handle, (0, None))
            queued_behind = previous is not None and call.start <= previous.end
            after = previous_number if queued_behind else last_needed.get(call.handle, 0)
            operation |= {"number": number, "after": after}
            last_write[call.handle] = number, call
            if call.ok:
                last_needed[call.handle] = number
        yield operation


def _matters(call: Call) -> bool:
    """A resume that failed changes no block, and can only make others fail."""
    if call.kind == "delete":
        return call.ok or call.in_doubt or call.error == "not_found"
    if call.kind in WRITES or call.kind == "create":
        return call.ok or call.in_doubt
    return call.ok and call.kind != "stream"
