"""Random histories of a flawless one-machine store must pass, and doctored ones must not.

Porcupine decides which doctored histories are still legal, so each checker tests the other.
"""

import json
import random
from collections import deque

import pytest

from lab import check as checker
from lab.check import history, linearizable

SESSIONS = 400
STEPS = 300


class HonestSession:
    """Calls are made, carried out and answered at separate random moments."""

    def __init__(self, seed: int):
        self.random = random.Random(seed)
        self.name = f"s{seed}"
        self.lines = []
        self.blocks = None
        self.life = self.owner = None
        self.handles = {}  # The kind and the life of each.
        self.queues = {}  # Calls not yet carried out. A handle's writes share one queue.
        self.answers = []
        for self.now in range(1, STEPS):
            self.random.choice([self.call, self.carry_out, self.carry_out, self.answer])()

    def call(self) -> None:
        line = {"t": self.now, "id": self.now}
        if not self.handles or self.random.random() < (0.1 if self.blocks is not None else 0.6):
            kinds = ["create", "create", "resume", "resume", "resume", "open", "delete"]
            line |= {"call": self.random.choice(kinds), "session": self.name}
        else:
            handle = self.random.choice(list(self.handles)[-2:])
            kinds = ["read"] * 4 + ["append"] * 3 + ["write"] * 2 + ["truncate"]
            kind = "read" if self.handles[handle][0] == "open" else self.random.choice(kinds)
            index = self.random.randrange(len(self.blocks or []) + 1)
            line |= {"call": kind, "handle": handle}
            line |= {"index": index, "blocks": index, "content": self.now}
        self.lines.append(line)
        queue = line["handle"] if line["call"] in history.WRITES else -self.now
        self.queues.setdefault(queue, deque()).append(line)

    def carry_out(self) -> None:
        if not self.queues:
            return
        queue = self.random.choice(list(self.queues))
        call = self.queues[queue].popleft()
        if not self.queues[queue]:
            del self.queues[queue]
        answer = self.on_handle(call) if "handle" in call else self.on_name(call)
        is_write = call["call"] in history.WRITES
        if answer.get("error") != "invalid" and self.random.random() < 0.15:
            answer = {"error": "in_doubt" if is_write else "unavailable"}
        self.answers.append((call, answer, self.life))

    def on_name(self, call: dict) -> dict:
        if (call["call"] == "create") != (self.blocks is None):
            return {"error": "not_found" if self.blocks is None else "exists"}
        if call["call"] == "delete":
            self.blocks = self.life = self.owner = None
            return {}
        if call["call"] == "create":
            self.blocks, self.life = [], call["id"]
        if call["call"] != "open":
            self.owner = call["id"]
        return {"blocks": len(self.blocks)}

    def on_handle(self, call: dict) -> dict:
        kind, life = self.handles[call["handle"]]
        if life != self.life or (kind != "open" and self.owner != call["handle"]):
            return {"error": "fenced"}
        if call["call"] == "append":
            self.blocks.append(call["content"])
            return {"index": len(self.blocks) - 1}
        if call["call"] == "truncate":
            del self.blocks[call["blocks"] :]
        elif call["index"] >= len(self.blocks):
            return {"error": "invalid"}
        elif call["call"] == "read":
            return {"content": self.blocks[call["index"]]}
        else:
            self.blocks[call["index"]] = call["content"]
        return {}

    def answer(self) -> None:
        if self.answers:
            call, answer, life = self.answers.pop(self.random.randrange(len(self.answers)))
            self.lines.append({"t": self.now, "id": call["id"], **answer})
            if call["call"] in history.OPENERS and "error" not in answer:
                self.handles[call["id"]] = call["call"], life

    def swap_one_read(self) -> None:
        """For the bytes that some other read of the same block got."""
        index_of = {line["id"]: line["index"] for line in self.lines if line.get("call") == "read"}
        reads = [line for line in self.lines if "call" not in line and "content" in line]
        pairs = [
            (a, b["content"])
            for a in reads
            for b in reads
            if index_of[a["id"]] == index_of[b["id"]] and a["content"] != b["content"]
        ]
        if pairs:
            read, content = self.random.choice(pairs)
            read["content"] = content


def record(run, doctored: bool) -> None:
    for seed in range(SESSIONS):
        session = HonestSession(seed)
        if doctored:
            session.swap_one_read()
        text = "".join(json.dumps(line) + "\n" for line in session.lines)
        (run.folder / f"history/{seed}.jsonl").write_text(text)


def illegal_for_porcupine(run) -> set[str]:
    verdict, illegal = linearizable.check(history.load(run.folder))
    if verdict.startswith("skipped"):
        pytest.skip(verdict)
    assert not verdict.startswith("unknown")
    return {violation.session for violation in illegal}


def test_honest_histories_pass(run):
    record(run, doctored=False)
    assert run.verdict()["details"] == []


def test_porcupine_passes_honest_histories(run):
    record(run, doctored=False)
    assert illegal_for_porcupine(run) == set()


def test_the_checker_and_porcupine_catch_the_same_doctored_reads(run, monkeypatch):
    monkeypatch.setattr(checker, "MAX_DETAILS", None)
    record(run, doctored=True)
    illegal = illegal_for_porcupine(run)
    assert len(illegal) > SESSIONS / 4
    assert {detail["session"] for detail in run.verdict()["details"]} == illegal
