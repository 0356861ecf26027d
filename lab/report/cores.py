"""Says where the processors' time went during the first storm, from core_sampler.py's records."""

import bisect
from collections.abc import Callable
from typing import Any

from lab.scenario.units import GiB

from .percentiles import rank, ratio
from .records import Records
from .resumes import Resume, first_storm

Json = dict[str, Any]
ROLES = ("resuming", "other_clients", "nodes", "etcd", "lab")
_ROLE_BY_PREFIX = {"host": ROLES[1], "resume": ROLES[1], "node": "nodes", "etcd": "etcd"}
_ROLE_KEYS = ("cpu_ms_per_resume", "wait_ms_per_resume", "cpu_s_per_GiB", "busiest_cores")
_MACHINE_KEYS = ("span_ms", "cores", "busy", "disk_wait", "stolen")


class Usage:
    """What was used from the last sample before `start_ns` until `end_ns`, in milliseconds."""

    def __init__(self, samples: list[Json], start_ns: float, end_ns: float) -> None:
        self._first = samples[bisect.bisect_right(samples, start_ns, key=lambda s: s["until"]) - 1]
        after = bisect.bisect_left(samples, end_ns, key=lambda s: s["t"])
        self._low, self._high = samples[after - 1], samples[after]
        self._share: float = (end_ns - self._low["t"]) / (self._high["t"] - self._low["t"])
        self.span_ms = (end_ns - start_ns) / 1e6

    @staticmethod
    def is_known(samples: list[Json], start_ns: float, end_ns: float) -> bool:
        return bool(samples) and samples[0]["until"] <= start_ns < end_ns <= samples[-1]["t"]

    def ran_ms(self, process: str) -> float:
        return self._ms(lambda sample: sample["processes"][process][0])

    def waited_ms(self, process: str) -> float:
        return self._ms(lambda sample: sample["processes"][process][1])

    def machine_ms(self, column: str) -> float:
        return self._ms(lambda sample: sample["machine"][column])

    def busy_ms(self) -> float:
        """Linux times idleness exactly, but only samples the other states."""
        unused_ms = self.machine_ms("idle") + self.machine_ms("iowait")
        return max(0, self._ms(lambda sample: sample["cores"] * sample["t"]) - unused_ms)

    def _ms(self, count_ns: Callable[[Json], int]) -> float:
        low, high = count_ns(self._low), count_ns(self._high)
        return (low + (high - low) * self._share - count_ns(self._first)) / 1e6


def add_own_times(records: Records, resumes: list[Resume]) -> None:
    """What each process of the storm had used by the time that its session was ready."""
    for resume in first_storm(resumes):
        start_ns, process = resume.move["t"], resume.move["process"]
        span = records.cores, start_ns, start_ns + resume.ready_ms * 1e6
        if Usage.is_known(*span) and process in records.cores[0]["processes"]:
            usage = Usage(*span)
            resume.cpu_ms, resume.core_wait_ms = usage.ran_ms(process), usage.waited_ms(process)


def core_figures(records: Records, resumes: list[Resume]) -> Json:
    storm = first_storm(resumes)
    ends_ns = sorted(resume.move["t"] + resume.ready_ms * 1e6 for resume in storm)
    return {
        "storm_cpu": {
            name: _until(records, storm, rank(ends_ns, percent))
            for name, percent in (("until_90", 90), ("until_last", 100))
        }
    }


def _until(records: Records, storm: list[Resume], end_ns: float) -> Json:
    samples, start_ns = records.cores, storm[0].move["t"] if storm else 0
    if not Usage.is_known(samples, start_ns, end_ns):
        roles = {role: dict.fromkeys(_ROLE_KEYS) for role in (*ROLES, "softirq")}
        return dict.fromkeys(_MACHINE_KEYS) | roles
    usage, cores = Usage(samples, start_ns, end_ns), samples[0]["cores"]
    resuming = {resume.move["process"] for resume in storm}
    gibibytes = _bytes_streamed(records, resuming, end_ns) / GiB

    def role_of(name: str) -> str:
        return "resuming" if name in resuming else _ROLE_BY_PREFIX.get(name.split("-")[0], "lab")

    def figures(ran_ms: float, waited_ms: float | None, most_ms: float | None) -> Json:
        each = ran_ms / len(storm), ratio(waited_ms, len(storm)), ratio(ran_ms / 1e3, gibibytes)
        return dict(zip(_ROLE_KEYS, (*each, ratio(most_ms, usage.span_ms)), strict=True))

    def of_role(role: str) -> Json:
        names = [name for name in samples[0]["processes"] if role_of(name) == role]
        ran_ms = list(map(usage.ran_ms, names))
        return figures(sum(ran_ms), sum(map(usage.waited_ms, names)), max(ran_ms, default=0))

    used_ms = usage.busy_ms(), usage.machine_ms("iowait"), usage.machine_ms("steal")
    shares = (min(1, ms / (cores * usage.span_ms)) for ms in used_ms)
    return (
        dict(zip(_MACHINE_KEYS, (usage.span_ms, cores, *shares), strict=True))
        | {role: of_role(role) for role in ROLES}
        | {"softirq": figures(usage.machine_ms("softirq"), None, None)}
    )


def _bytes_streamed(records: Records, processes: set[str], until_ns: float) -> int:
    histories = (history for history in records.histories if history.process in processes)
    lines = (line for history in histories for call in history.calls for line in call.blocks)
    return sum(line["bytes"] for line in lines if "content" in line and line["t"] <= until_ns)
