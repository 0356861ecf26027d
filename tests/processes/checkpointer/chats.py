"""A thread with one node under test, which a message gives tool calls."""

import asyncio

from graph_parts import asked, chain, new_thread
from langchain_core.messages import AIMessage
from langchain_core.tools import StructuredTool
from langgraph.graph import MessagesState
from langgraph.types import Command


class Chat:
    def __init__(self, saver, node, is_async, is_named=False, **options):
        builder = chain(MessagesState, first=lambda _: None).add_edge("first", "act")
        self.graph = builder.add_node("act", node, **options).compile(saver)
        self.thread, self.is_async, self.is_named = new_thread(), is_async, is_named

    def begin(self, *words):
        calls = [{"name": "act", "args": {"word": it}, "id": str(n)} for n, it in enumerate(words)]
        return self.send({"messages": [AIMessage("", tool_calls=calls)]})

    def answer(self, answer):
        return self.send(Command(resume={self.shown.id: answer} if self.is_named else answer))

    def send(self, given):
        if self.is_async == "events":
            result = asyncio.run(self._by_events(given))
        elif self.is_async:
            result = asyncio.run(self.graph.ainvoke(given, self.thread))
        else:
            result = self.graph.invoke(given, self.thread)
        self.shown = result.get("__interrupt__", [None])[0]
        return asked(result)

    async def _by_events(self, given):
        async for _ in self.graph.astream_events(given, self.thread):
            pass
        waiting = (await self.graph.aget_state(self.thread)).interrupts
        return {"__interrupt__": waiting} if waiting else {}


def tool_of(function=None, coroutine=None):
    return StructuredTool.from_function(function, coroutine, name="act", description="Asks first.")
