"""Writes the files of docs/testing/history.md from a script. Its lines are a millisecond apart."""

import json
from pathlib import Path

from lab import check as checker

CODE = {"k": 8, "tolerance": 3, "critical_parity": 4, "bulk_parity": 2}


def checksum_of(content: int) -> int:
    return 2**64 - content


class Run:
    def __init__(self, folder: Path):
        self.folder = folder
        self.now = 0
        self.file = "client"
        self._last_id = 0
        (folder / "history").mkdir()

    def line(self, file: str, **keys) -> None:
        self.now += 1_000_000
        with (self.folder / f"{file}.jsonl").open("a") as out:
            print(json.dumps({"t": self.now, **keys}), file=out)

    def note(self, **keys) -> None:
        self.line(f"history/{self.file}", **keys)

    def begin(self, call: str, **keys) -> int:
        self._last_id += 1
        keys |= {"checksum": checksum_of(keys["content"])} if "content" in keys else {}
        self.note(id=self._last_id, call=call, **keys)
        return self._last_id

    def answer(self, call: int, **keys) -> int:
        self.note(id=call, **keys)
        return call

    def create(self, *contents: int, **keys) -> int:
        handle = self.answer(self.begin("create", session="s", **keys))
        for index, content in enumerate(contents):
            self.append(handle, content, index=index)
        return handle

    def resume(self, **answer) -> int:
        return self.answer(self.begin("resume", session="s"), **answer)

    def open(self, **answer) -> int:
        return self.answer(self.begin("open", session="s"), **answer)

    def delete(self, **answer) -> None:
        self.answer(self.begin("delete", session="s"), **answer)

    def append(self, handle: int, content: int, critical=None, **answer) -> None:
        self.answer(
            self.begin("append", handle=handle, content=content, critical=critical), **answer
        )

    def write(self, handle: int, index: int, content: int, **answer) -> None:
        self.answer(self.begin("write", handle=handle, index=index, content=content), **answer)

    def truncate(self, handle: int, blocks: int, **answer) -> None:
        self.answer(self.begin("truncate", handle=handle, blocks=blocks), **answer)

    def read(self, handle: int, index: int, **answer) -> None:
        self.answer(self.begin("read", handle=handle, index=index), **answer)

    def stream(self, handle: int, which: str, blocks: dict[int, int]) -> None:
        stream = self.begin("stream", handle=handle, which=which)
        for index, content in blocks.items():
            self.note(of=stream, index=index, content=content)
        self.answer(stream)

    def fault(self, kind: str, *slots: int, **keys) -> None:
        self.line("faults", fault=kind, nodes=[f"n{slot}" for slot in slots], **keys)

    def undo(self, kind: str, *slots: int) -> None:
        self.line("faults", undone=kind, nodes=[f"n{slot}" for slot in slots])

    def wait(self, seconds: int) -> None:
        self.now += seconds * 1_000_000_000

    def observe(self, held, critical=False, racks=range(14), record=0, **keys) -> None:
        """An observation of a session of one block. Slot j is on node nj."""
        nodes, racks = [f"n{slot}" for slot in range(14)], [f"r{rack}" for rack in racks]
        extent = CODE | {"nodes": nodes, "racks": racks, "silent": []}
        name = {"extent": "7", "record": record, "ballot": "0"}
        block = name | {"critical": critical, "held": list(held)}
        observation = {"extents": {"7": extent}, "blocks": [block], "gaps": [], "steady": True}
        self.line("holders", session="s", until=self.now + 1_000_001, **observation | keys)

    def verdict(self, porcupine: bool = False) -> dict:
        return checker.check(self.folder, porcupine=porcupine)

    def broken(self) -> list[str]:
        """The promise that each violation breaks."""
        return [detail["promise"] for detail in self.verdict()["details"]]
