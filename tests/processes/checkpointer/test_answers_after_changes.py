"""After an error, an update or a breakpoint, an answer goes where it does with PostgresSaver."""

import asyncio

import pytest
from graph_parts import asked, asking, chain, new_thread, routed
from langgraph.types import Command, Send


def failing_between_two_questions(saver, shape):
    failures = [ConnectionError()]

    def second(state):
        if failures:
            raise failures.pop()
        return asking("b")(state)

    def both(first):
        return lambda state: {"log": first(state)["log"] + second(state)["log"]}

    builder = {
        "steps": chain(first=asking("a"), second=second),
        "steps in a subgraph": chain(inner=chain(first=asking("a"), second=second).compile()),
        "after a subgraph": chain(ask=both(chain(ask=asking("a")).compile().invoke)),
    }[shape]
    return builder.compile(saver)


@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
@pytest.mark.parametrize("shape", ["steps", "steps in a subgraph", "after a subgraph"])
def test_an_answer_that_is_repeated_after_an_error_leads_to_the_next_question(
    saver, shape, durability
):
    graph, thread = failing_between_two_questions(saver, shape), new_thread()
    (first,) = graph.invoke({"log": []}, thread, durability=durability)["__interrupt__"]
    answer = Command(resume={first.id: "A"})
    with pytest.raises(ConnectionError):
        graph.invoke(answer, thread, durability=durability)
    assert asked(asyncio.run(graph.ainvoke(answer, thread, durability=durability))) == ["b"]
    if (shape, durability) == ("after a subgraph", "exit"):
        # LangGraph stores no subgraph that has ended in that mode.
        assert asked(graph.invoke(None, thread)) == ["a"]
    else:
        assert graph.invoke(Command(resume="B"), thread) == {"log": ["a=A", "b=B"]}


@pytest.mark.parametrize("change", ["update", "two updates", "copy"])
@pytest.mark.parametrize("shape", ["node", "send", "subgraph", "inside a subgraph"])
def test_after_an_update_a_bare_answer_goes_to_the_first_question(saver, shape, change):
    form = routed(lambda it: [Send("ask", it)] if shape == "send" else "ask", ask=asking("a", "b"))
    builder = chain(inner=form.compile()) if "subgraph" in shape else form
    graph, thread = builder.compile(saver), new_thread()
    graph.invoke({"log": []}, thread)
    where = graph.get_state(thread).tasks[0].state if shape.startswith("inside") else thread
    for _ in range(1 + (change == "two updates")):
        graph.update_state(where, *((None, "__copy__") if change == "copy" else ({"log": []},)))
    assert asked(graph.invoke(Command(resume="A"), thread)) == ["b"]
    assert graph.invoke(Command(resume="B"), thread) == {"log": ["a=A", "b=B"]}


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("stop", [{"interrupt_before": ["ask"]}, {"interrupt_after": ["first"]}])
def test_a_bare_answer_at_a_breakpoint_goes_to_the_question_behind_it(saver, stop, is_nested):
    thread = new_thread()
    form = chain(first=lambda _: None, ask=asking("a", "b"))
    graph = (
        chain(inner=form.compile(**stop)).compile(saver)
        if is_nested
        else form.compile(saver, **stop)
    )
    graph.invoke({"log": []}, thread)
    assert asked(graph.invoke(Command(resume="A"), thread)) == ["b"]


def test_a_subgraph_without_checkpoints_takes_a_bare_answer(saver):
    graph = chain(inner=chain(ask=asking("a")).compile(False)).compile(saver)
    graph.invoke({"log": []}, thread := new_thread())
    assert graph.invoke(Command(resume="A"), thread) == {"log": ["a=A"]}


def test_a_bare_answer_may_name_the_checkpoint_of_its_subgraph(saver):
    graph = chain(inner=chain(ask=asking("a")).compile()).compile(saver)
    graph.invoke({"log": []}, thread := new_thread())
    inside = graph.get_state(thread, subgraphs=True).tasks[0].state.config
    assert graph.invoke(Command(resume="A"), inside) == {"log": ["a=A"]}
