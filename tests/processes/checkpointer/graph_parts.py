"""What the tests of the saver build their graphs from."""

import operator
import uuid
from typing import Annotated, TypedDict

from langgraph.checkpoint.base import BaseCheckpointSaver
from langgraph.graph import START, StateGraph
from langgraph.types import interrupt


class State(TypedDict):
    log: Annotated[list, operator.add]


def new_thread():
    return {"configurable": {"thread_id": uuid.uuid4().hex}}


def id_of(thread):
    return thread["configurable"]["thread_id"]


def chain(state=State, **nodes):
    return StateGraph(state).add_sequence([*nodes.items()]).add_edge(START, next(iter(nodes)))


def asking(*questions):
    return lambda _: {"log": [f"{it}={interrupt(it)}" for it in questions]}


def routed(route, **nodes):
    builder = chain(route=lambda _: None)
    for name, node in nodes.items():
        builder.add_node(name, node)
    return builder.add_conditional_edges("route", route)


def asked(result):
    return [it.value for it in result.get("__interrupt__", ())]


class Wrapper(BaseCheckpointSaver):
    """Passes on only the calls that every saver must have."""

    def __init__(self, saver):
        super().__init__()
        for name in ("get_tuple", "list", "put", "put_writes", "get_next_version"):
            setattr(self, name, getattr(saver, name))
