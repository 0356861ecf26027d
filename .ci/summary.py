"""What CI prints about a stage that has ended, and about all of them at the end."""

import re
from dataclasses import dataclass

from stages import Stage

# As ctest and pytest list them at their end.
FAILED_TEST = re.compile(
    r"^\t *\d+ - (\S+) \((?!Skipped|Disabled)|^(?:FAILED|ERROR) (.+?)(?: - |$)", re.MULTILINE
)
TOTALS = re.compile(r"^\d+% tests passed.*|^=+ .* in [\d.]+s.* =+$", re.MULTILINE)
# One of these for each of ctest's tests would bury the failures.
PROGRESS = re.compile(r"^ +Start +\d+: .*\n|^ *\d+/\d+ Test +#.* Passed .*\n", re.MULTILINE)


@dataclass(frozen=True)
class Outcome:
    stage: Stage
    passed: bool
    output: str
    began_s: float
    ended_s: float
    processor_s: float


def describe(outcome: Outcome) -> str:
    title = f"--- make {outcome.stage.target}: {'passed' if outcome.passed else 'FAILED'}"
    details = (
        TOTALS.findall(outcome.output) if outcome.passed else [PROGRESS.sub("", outcome.output)]
    )
    return "\n".join([title, *details])


def summarize(outcomes: list[Outcome], not_run: list[Stage]) -> str:
    lines = ["", "stage          began s   took s   processor s"]
    lines += [
        f"{each.stage.target:14} {each.began_s:7.0f} {each.ended_s - each.began_s:8.0f} "
        f"{each.processor_s:13.0f}{'' if each.passed else '   FAILED'}"
        for each in sorted(outcomes, key=lambda each: each.began_s)
    ]
    lines += [
        f"{stage.target:14} did not run, because an earlier stage failed" for stage in not_run
    ]
    lines.append(f"In all: {max(each.ended_s for each in outcomes) / 60:.1f} minutes.")
    for outcome in (each for each in outcomes if not each.passed):
        names = ["".join(groups) for groups in FAILED_TEST.findall(outcome.output)]
        lines += [f"Failed in {outcome.stage.target}: {name}" for name in names or ["see above"]]
    return "\n".join(lines)
