"""A sandbox is killed again and again while it checkpoints its memory, and never comes back torn.

    python examples/memory_checkpoints.py

docs/guides/checkpoints.md explains the layout. Copy the class Checkpoints.
"""

import itertools
import random
import subprocess
import sys
import time

import numpy
import shardkeep

PAGE = 4096
BLOCK = shardkeep.USUAL_BLOCK_BYTES
ENTRY = numpy.dtype([("number", "<u8"), ("page", "u1", PAGE)])
ENTRIES_A_BLOCK = BLOCK // ENTRY.itemsize
BLOCKS_A_FOLD = 128


class Checkpoints:
    """Block 0 has the registers. The image follows, and then a log of the pages that changed.

    `memory` is an array of bytes, of whole pages. It must not change during a call. After an error,
    resume again.
    """

    def __init__(self, session: shardkeep.Session, memory: numpy.ndarray) -> None:
        self.session, self.memory, self.pages = session, memory, memory.reshape(-1, PAGE)
        self.log_start = 1 + -(-memory.size // BLOCK)
        self.logged_pages = 0
        self.stale_blocks: set[int] = set()  # Of the image, which the log has newer pages of.

    @classmethod
    def create(
        cls, client: shardkeep.Client, name: str, memory: numpy.ndarray, registers: bytes
    ) -> "Checkpoints":
        """A draft appears whole too, and may have any size."""
        session = client.create(name, draft=True)
        session.append(registers)
        session.extend(memory)
        session.publish()
        return cls(session, memory)

    @classmethod
    def resume(
        cls, client: shardkeep.Client, name: str, memory: numpy.ndarray
    ) -> tuple["Checkpoints", bytes]:
        """Fences the last owner, fills `memory`, and returns the registers too."""
        self = cls(client.resume(name), memory)
        self.session.restore(memory, first=1, end=self.log_start)
        log = numpy.empty(sum(block.size for block in self.session.list()[self.log_start :]), "u1")

        def replay(_index: int, start: int, stop: int) -> None:
            entries = log[start:stop].view(ENTRY)
            self.pages[entries["number"]] = entries["page"]
            self._note(entries["number"])

        self.session.restore(log, first=self.log_start, on_block=replay)
        return self, self.session.read(0)

    def save(self, dirty: numpy.ndarray, registers: bytes) -> None:
        """`dirty` has the numbers of the pages that have changed since the last call."""
        entries = numpy.empty(len(dirty), ENTRY)
        entries["number"], entries["page"] = dirty, self.pages[dirty]
        starts = range(0, len(entries), ENTRIES_A_BLOCK)
        self.session.commit(
            writes={0: registers}, appends=[entries[at : at + ENTRIES_A_BLOCK] for at in starts]
        )
        self._note(dirty)
        if self.logged_pages > len(self.pages) // 2:
            self._fold()

    def _note(self, numbers: numpy.ndarray) -> None:
        self.logged_pages += len(numbers)
        self.stale_blocks.update(numpy.unique(numbers // (BLOCK // PAGE)).tolist())

    def _fold(self) -> None:
        """The log gives the same memory over old and new blocks, so this may stop anywhere."""
        stale = sorted(self.stale_blocks)
        for at in range(0, len(stale), BLOCKS_A_FOLD):
            blocks = stale[at : at + BLOCKS_A_FOLD]
            self.session.commit(
                truncate=self.log_start if at + BLOCKS_A_FOLD >= len(stale) else None,
                writes={1 + b: self.memory[b * BLOCK : (b + 1) * BLOCK] for b in blocks},
            )
        self.logged_pages, self.stale_blocks = 0, set()


MEMORY_BYTES = 32 << 20
KILLS = 8


def run_step(memory: numpy.ndarray, step: int) -> numpy.ndarray:
    """Stands in for the sandbox: changes a twentieth of the pages, and returns their numbers."""
    pages = memory.reshape(-1, PAGE)
    dirty = numpy.random.default_rng(step).choice(len(pages), len(pages) // 20, replace=False)
    pages[dirty, step % PAGE] += 1
    return dirty


def sandbox(seeds: str) -> None:
    memory = numpy.empty(MEMORY_BYTES, "u1")
    checkpoints, registers = Checkpoints.resume(shardkeep.connect(seeds), "sandbox", memory)
    for step in itertools.count(int(registers) + 1):
        checkpoints.save(run_step(memory, step), b"%d" % step)
        print(step, flush=True)


def main() -> None:
    expected, steps_run = numpy.zeros(MEMORY_BYTES, "u1"), 0
    with shardkeep.LocalCluster(racks=14) as cluster, cluster.connect() as client:
        Checkpoints.create(client, "sandbox", expected, b"0")
        for _ in range(KILLS):
            command = [sys.executable, __file__, cluster.seeds]
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as worker:
                saved = max(map(int, itertools.islice(worker.stdout or (), 3)))
                time.sleep(random.uniform(0, 0.05))
                worker.kill()
            found = numpy.empty(MEMORY_BYTES, "u1")
            step = int(Checkpoints.resume(client, "sandbox", found)[1])
            for missed in range(steps_run + 1, step + 1):
                run_step(expected, missed)
            steps_run = step
            if step < saved or not numpy.array_equal(found, expected):
                sys.exit(f"The checkpoint of step {step} is old or torn.")
            print(f"Killed the sandbox. Its memory is exactly that of step {step}.")


if __name__ == "__main__":
    sandbox(sys.argv[1]) if len(sys.argv) > 1 else main()
