"""The settings that the adapters for SGLang and LMCache have in common."""

from __future__ import annotations

import inspect
import traceback
from collections.abc import Collection, Mapping
from typing import Any

from .._blocking import connect
from .._errors import Invalid
from ._space import ChunkStore

#: A connector of LMCache begins a salt with this if it covers all that the request's chunks depend on.
WHOLE_SALT = "shardkeep.salted."
# There is none for the token, because the engines log their settings. SHARDKEEP_TOKEN has it.
_OF_CLIENT = {"seeds", "tls", "dscp", "cluster"}
_OF_STORE = {"prefix", "timeout", "evictable", "ttl"}


def open_store(settings: Mapping[str, Any], others: Collection[str], **defaults: Any) -> ChunkStore:
    """`others` are the settings that the adapter or its engine reads."""
    known = {*_OF_CLIENT, *_OF_STORE, *others}
    if unknown := sorted(settings.keys() - known):
        raise Invalid(f'shardkeep has no setting "{unknown[0]}", only {", ".join(sorted(known))}')
    client = connect(**{name: settings[name] for name in _OF_CLIENT & settings.keys()})
    try:
        given = {name: settings[name] for name in _OF_STORE & settings.keys()}
        return ChunkStore(client, **defaults | given)
    except BaseException:
        client.close()
        raise


def name_of_a_run(training_run: object) -> str:
    if isinstance(training_run, str) and training_run:
        return training_run
    raise Invalid('"training_run" must be a name that no other run has')


def values_of_callers(variable: str) -> list[Any]:
    """Engines keep some settings from a plugin, but have them at hand while they construct it."""
    frames = (frame for frame, _ in traceback.walk_stack(inspect.currentframe()))
    return [frame.f_locals[variable] for frame in frames if variable in frame.f_locals]
