"""What a saver should return, also where LangGraph's own have faults or lack `delete_for_runs`."""

import copy
import random
import time
from collections import Counter
from contextlib import contextmanager
from types import SimpleNamespace

import pytest
from langgraph.checkpoint.base import WRITES_IDX_MAP, BaseCheckpointSaver
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.pregel import _executor

ADDRESS = ("thread_id", "checkpoint_ns", "checkpoint_id")


def turn_of(config):
    return config.get("metadata", {}).get("turn")


class Model(InMemorySaver):
    """Where LangGraph's savers disagree, this follows SqliteSaver: a checkpoint has only the values
    that it was stored with, its config has only its address, and a result replaces no answers.

    All of them let a later write change an older checkpoint. Here one is rebuilt only from the
    writes that its parent had when it was stored, or for a copy, when its original was. Nor does
    the deletion of another run change it. They also drop what a task writes when a run that goes
    back repeats it. Here that run's checkpoint gets the channels that the first result lacked.
    """

    def __init__(self, delay=0):
        super().__init__()
        self.delay, self.channels, self.built_on, self.originals = delay, {}, {}, {}
        self.saves, self.states, self.rebuilt, self.repeated = [], {}, {}, {}

    def put(self, config, checkpoint, *more):
        time.sleep(random.uniform(0, self.delay))
        self.channels[checkpoint["id"]] = list(checkpoint["channel_values"])
        parent = tuple(map(config["configurable"].get, ADDRESS))
        writes = Counter(write[:2] for write in self.writes.get(parent, {}).copy().values())
        state = parent, frozenset(checkpoint["channel_versions"].items())  # A copy has the same.
        self.states[checkpoint["id"]] = state
        self.repeated.setdefault(state, self.repeated.get((parent, turn_of(config)), []))
        self.built_on[checkpoint["id"]] = self.originals.setdefault(state, writes)
        return self.save(super().put, config, checkpoint, *more)

    def put_writes(self, config, writes, task_id, task_path=""):
        self.save(self.store_writes, config, list(writes), task_id, task_path)
        base = tuple(map(config["configurable"].get, ADDRESS))
        stored = {write[:2] for write in self.writes[base].copy().values()}
        dropped = [(task_id, *write) for write in writes if (task_id, write[0]) not in stored]
        self.repeated.setdefault((base, turn_of(config)), []).extend(dropped)

    def store_writes(self, config, writes, *task):
        stored = self.writes[tuple(map(config["configurable"].get, ADDRESS))]
        earlier = {key: it for key, it in stored.copy().items() if key[0] == task[0]}
        super().put_writes(config, writes, *task)
        if any(channel not in WRITES_IDX_MAP for channel, _ in writes):
            stored.update(earlier)

    def save(self, method, config, *arguments):
        self.saves.append((method, config, copy.deepcopy(arguments)))
        return method(config, *arguments)

    def delete_for_runs(self, run_ids):
        """Stores everything again, but for the saves of these runs."""
        for it in list(self.list(None)):
            channels = it.metadata.get("counters_since_delta_snapshot", ())
            history = self.get_delta_channel_history(config=it.config, channels=channels)
            self.rebuilt[self.states[it.checkpoint["id"]]] = history
        self.saves = [
            it for it in self.saves if it[1].get("metadata", {}).get("run_id") not in run_ids
        ]
        for stored in (self.storage, self.writes):
            stored.clear()
        for method, config, arguments in self.saves:
            method(config, *arguments)

    def get_delta_channel_history(self, **options):
        left, older, repeated = Counter(), {}, []

        def get_tuple(config):
            nonlocal left, repeated
            if not (found := self.get_tuple(config)):
                return None
            writes = []
            for write in found.pending_writes:
                left[write[:2]] -= 1
                writes += [write] * (left[write[:2]] >= 0)
            for write in copy.deepcopy(repeated):
                writes.insert([*(it[0] for it in writes), write[0]].index(write[0]), write)
            repeated = self.repeated[self.states[found.checkpoint["id"]]]
            left = self.built_on[found.checkpoint["id"]].copy()
            if (state := self.states[found.checkpoint["id"]]) in self.rebuilt:
                older.update(copy.deepcopy(self.rebuilt[state]))
                found = found._replace(parent_config=None)
            return found._replace(pending_writes=writes)

        walker = SimpleNamespace(get_tuple=get_tuple)
        histories = BaseCheckpointSaver.get_delta_channel_history(walker, **options)
        for name, history in histories.items():
            if "seed" not in history and name in older:
                history.update(older[name], writes=older[name]["writes"] + history["writes"])
        return histories

    def get_tuple(self, config):
        return next(
            self.list({"configurable": {"checkpoint_ns": ""} | config["configurable"]}, limit=1),
            None,
        )

    def list(self, *arguments, **options):
        for found in super().list(*arguments, **options):
            values = found.checkpoint["channel_values"]
            found.checkpoint["channel_values"] = {
                key: values[key] for key in self.channels[found.checkpoint["id"]] if key in values
            }
            yield found


@contextmanager
def values_copied_when_queued():
    """Without this, LangGraph may change a value in place before any saver has stored it."""
    with pytest.MonkeyPatch.context() as patch:
        for executor in (_executor.BackgroundExecutor, _executor.AsyncBackgroundExecutor):

            def submit(self, function, *arguments, submit=executor.submit, **options):
                name = getattr(function, "__name__", "")
                if "put_checkpoint" in name:
                    values, new_versions = arguments[3]["channel_values"], arguments[5]
                    values.update(
                        {key: copy.deepcopy(values[key]) for key in new_versions if key in values}
                    )
                elif "put_writes" in name:
                    arguments = arguments[0], copy.deepcopy(arguments[1]), *arguments[2:]
                return submit(self, function, *arguments, **options)

            patch.setattr(executor, "submit", submit)
        yield
