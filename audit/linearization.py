"""Looks for one order of a session's calls that explains all that its clients saw.

Each call takes effect at one moment between its start and its end. One with no verdict may do so
at any later time, or never. The search keeps every state that is still possible, as time goes by.
"""

from .model import State, after, agrees
from .record import WRITES


def first_unexplained(steps: list[dict]) -> dict | None:
    """A step is a change, which may be `optional`, or something `seen`."""
    moments = [(step["start"], False, n) for n, step in enumerate(steps)]
    moments += [(step["end"], True, n) for n, step in enumerate(steps) if not step.get("optional")]
    running: dict[int, dict] = {}
    states = {(State(), frozenset())}  # A state, and the running steps that have taken effect.
    for _, is_end, n in sorted(moments):
        if not is_end:
            running[n] = steps[n]
            continue
        if any(n not in done for _, done in states):
            states = reachable(states, running)
        states = {(state, done - {n}) for state, done in states if n in done}
        del running[n]
        if not states:
            return steps[n]
    return None


def reachable(states: set, running: dict[int, dict]) -> set:
    observations = {n: step for n, step in running.items() if "seen" in step}
    changes = {n: step for n, step in running.items() if "seen" not in step}
    found, todo = set(), list(states)
    while todo:
        state, done = todo.pop()
        # Seeing changes nothing, so there is never a reason to put it off.
        done |= {
            n
            for n, observation in observations.items()
            if n not in done and agrees(state, observation)
        }
        if (state, done) in found:
            continue
        found.add((state, done))
        for n, change in changes.items():
            if n not in done and (later := after(state, change)):
                # The state itself keeps a write from happening twice.
                is_remembered = change.get("optional") and change["op"] in WRITES
                todo.append((later, done if is_remembered else done | {n}))
    return found
