"""Questions whose answers repeat them. These work with every saver.

LangGraph hands a task's answers to its calls of `interrupt` in the order in which those come. After
a retry, a repeated answer or a race between threads, that is another order than the user saw.
"""

from typing import Any

from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from langgraph.types import Interrupt, interrupt

_SERDE = JsonPlusSerializer()


def ask(question: Any) -> Any:
    """As `interrupt`, but takes only an answer that `reply` has made for an equal question.

    After any other answer the graph asks again. So give different questions different values, and
    the same question the same value in each run of its node.
    """
    while True:
        given = interrupt(question)
        is_a_reply = isinstance(given, dict) and given.keys() == {"question", "answer"}
        if is_a_reply and _as_stored(given["question"]) == _as_stored(question):
            return given["answer"]


def reply(asked: Interrupt, answer: Any) -> dict[str, Any]:
    """For `Command(resume=...)`: the answer to a question of `ask`. Join several with `|`."""
    return {asked.id: {"question": asked.value, "answer": answer}}


def _as_stored(value: Any) -> Any:
    """A tuple comes back from a saver as a list, for example."""
    return _SERDE.loads_typed(_SERDE.dumps_typed(value))
