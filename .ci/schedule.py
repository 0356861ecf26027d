"""Decides which stages start next. It runs nothing."""

from dataclasses import dataclass

from stages import Kind, Stage


@dataclass(frozen=True)
class Machine:
    cores: int
    gib: int

    def jobs_of(self, stage: Stage) -> int:
        return max(1, min(stage.jobs, self.cores, stage.jobs * self.gib // stage.gib))

    def gib_of(self, stage: Stage) -> float:
        return stage.gib * self.jobs_of(stage) / stage.jobs

    def has_room_for(self, stages: list[Stage]) -> bool:
        """Tests of real time mostly wait, and the other stages use only what those leave. So either
        sort may have one and a half jobs for each core."""
        testing = sum(self.jobs_of(stage) for stage in stages if stage.kind == Kind.TESTS)
        yielding = sum(map(self.jobs_of, stages)) - testing
        has_cores = max(testing, yielding) <= 1.5 * self.cores
        return has_cores and sum(map(self.gib_of, stages)) <= self.gib


def needed_by(targets: list[str], stages: list[Stage]) -> list[Stage]:
    """The stages of those names, and all that have to come before them."""
    found = [stage for stage in stages if stage.target in targets]
    earlier = [target for stage in found for target in stage.after if target not in targets]
    return needed_by(targets + earlier, stages) if earlier else found


def seconds_to_the_end(stage: Stage, stages: list[Stage]) -> int:
    later = (seconds_to_the_end(other, stages) for other in stages if stage.target in other.after)
    return stage.seconds + max(later, default=0)


def next_stages(
    waiting: list[Stage], running: list[Stage], passed: set[str], machine: Machine
) -> list[Stage]:
    chosen: list[Stage] = []
    for stage in sorted(waiting, key=lambda each: -seconds_to_the_end(each, waiting)):
        others = running + chosen
        if passed.issuperset(stage.after) and (
            not others or machine.has_room_for([*others, stage])
        ):
            chosen.append(stage)
    return chosen
