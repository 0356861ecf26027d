"""Names the input of a task or a subgraph by the parts of it that are the same in each run.

An input also carries handles, such as a config or a client, which change while the call stays the
same. And a model inside another comes back from a checkpoint as a plain mapping.
"""

import dataclasses
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

from langchain_core.messages import BaseMessage
from langchain_core.runnables import Runnable
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from langgraph.runtime import Runtime
from pydantic import BaseModel

from ._log import digest


def digest_of_input(value: object) -> str:
    try:
        return digest(_lasting(value, is_in_a_model=False))
    except RecursionError:  # It contains itself.
        return digest(type(value).__qualname__)


def _lasting(value: Any, *, is_in_a_model: bool) -> object:
    """Containers are copied first, since other strands may be filling them."""
    kind = type(value).__qualname__
    if value is None or isinstance(value, str | bytes | int | float):
        return value
    if isinstance(value, Runnable | Runtime) or (type(value) is dict and "configurable" in value):
        return kind
    if isinstance(value, list | tuple):
        return [_lasting(it, is_in_a_model=is_in_a_model) for it in list(value)]
    if isinstance(value, Mapping | set | frozenset):
        items = dict(value).items() if isinstance(value, Mapping) else list(value)
        return tuple(sorted(digest(_lasting(it, is_in_a_model=is_in_a_model)) for it in items))
    if (fields := _fields_of(value)) is not None:
        inside = _lasting(fields, is_in_a_model=True)
        return inside if is_in_a_model else (kind, inside)
    with suppress(Exception):  # No checkpoint could hold it, so it is a handle.
        return JsonPlusSerializer().dumps_typed(value)
    attributes = dict(getattr(value, "__dict__", {}))
    return kind, sorted(it for it in attributes.items() if isinstance(it[1], str))


def _fields_of(value: Any) -> dict[str, Any] | None:
    if isinstance(value, BaseMessage):  # A graph gives it a random id, in place.
        return dict(value) | {"id": None}
    if isinstance(value, BaseModel):
        return dict(value)
    if dataclasses.is_dataclass(value):
        return {it.name: getattr(value, it.name, None) for it in dataclasses.fields(value)}
    return None
