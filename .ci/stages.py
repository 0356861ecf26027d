"""What CI runs. Each stage is a target of the Makefile."""

from dataclasses import dataclass
from enum import Enum, auto


class Kind(Enum):
    # It may use the network, and yields the processor to tests of real time.
    PREPARES = auto()
    # It has namespaces of its own. No clock matters to it, so it yields the processor too.
    COMPUTES = auto()
    # It has namespaces of its own, and some of its tests run in real time.
    TESTS = auto()


@dataclass(frozen=True)
class Stage:
    target: str
    kind: Kind
    # How many compilers or tests it runs at once, on a machine that has as many cores.
    jobs: int
    # The memory that it takes with that many.
    gib: int
    # About how long it takes beside the others. The longest chains of stages start first.
    seconds: int
    after: tuple[str, ...] = ()


STAGES = [
    Stage("everything", Kind.PREPARES, 32, 24, 200),
    Stage("test-tools", Kind.PREPARES, 1, 1, 60),
    Stage("docs", Kind.PREPARES, 1, 1, 30),
    Stage("wheel", Kind.PREPARES, 8, 6, 30, ("everything", "test-tools")),
    Stage("vllm-tools", Kind.PREPARES, 2, 2, 60),
    Stage("vllm-wheel", Kind.PREPARES, 2, 2, 20, ("wheel", "vllm-tools")),
    Stage("engine-tools", Kind.PREPARES, 2, 2, 60, ("vllm-tools",)),
    Stage("last-release", Kind.PREPARES, 8, 6, 600, ("wheel",)),
    Stage("asan", Kind.PREPARES, 20, 20, 400, ("everything",)),
    Stage("tsan", Kind.PREPARES, 8, 8, 300, ("everything",)),
    Stage("fuzzers", Kind.PREPARES, 8, 6, 300, ("everything",)),
    Stage("test", Kind.TESTS, 16, 24, 800, ("everything", "test-tools")),
    Stage("test-processes", Kind.TESTS, 16, 20, 800, ("wheel",)),
    Stage("test-pip", Kind.TESTS, 4, 4, 200, ("wheel",)),
    Stage("test-lab", Kind.TESTS, 4, 10, 300, ("everything", "test-tools")),
    Stage("test-upgrade", Kind.TESTS, 6, 10, 300, ("wheel", "last-release")),
    Stage("test-racks", Kind.TESTS, 1, 1, 30, ("test-tools",)),
    Stage("test-vllm", Kind.TESTS, 8, 16, 500, ("vllm-wheel",)),
    Stage("test-engines", Kind.TESTS, 4, 8, 400, ("vllm-wheel", "engine-tools")),
    Stage("test-asan", Kind.TESTS, 16, 20, 400, ("asan",)),
    Stage("test-tsan", Kind.TESTS, 4, 6, 100, ("tsan",)),
    Stage("test-fuzz", Kind.COMPUTES, 8, 4, 100, ("fuzzers",)),
    Stage("test-planted", Kind.COMPUTES, 12, 8, 400, ("everything",)),
    Stage("test-models", Kind.COMPUTES, 8, 8, 500, ("everything",)),
    Stage("lint", Kind.COMPUTES, 12, 8, 400, ("everything", "test-tools")),
]
