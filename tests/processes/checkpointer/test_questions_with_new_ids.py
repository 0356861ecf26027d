"""A bare answer finds its question under a new id, as with PostgresSaver."""

import pytest
from graph_parts import State, asked, asking, chain, id_of, new_thread, routed
from langgraph.graph import START, StateGraph
from langgraph.types import Command, RetryPolicy, Send, interrupt


@pytest.mark.parametrize("case", ["retried", "control"])
def test_a_question_that_a_subgraph_asked_on_its_second_try(saver, case):
    failures = [ConnectionError()] * (case == "retried")

    def model(_):
        if failures:
            raise failures.pop()

    agent = chain(model=model, ask=asking("a")).compile()
    builder = StateGraph(State).add_edge(START, "agent")
    builder.add_node("agent", agent, retry_policy=RetryPolicy(initial_interval=0.01, jitter=False))
    graph, thread = builder.compile(saver), new_thread()
    assert asked(graph.invoke({"log": []}, thread)) == ["a"]
    assert graph.invoke(Command(resume="A"), thread) == {"log": ["a=A"]}


@pytest.mark.parametrize("case", ["prune", "error", "control"])
def test_edit_and_then_approve(saver, case):
    failures = []

    def ask(state):
        if failures:
            raise failures.pop()
        return asking("a")(state)

    graph, thread = chain(first=lambda _: None, ask=ask).compile(saver), new_thread()
    graph.invoke({"log": []}, thread)
    graph.update_state(thread, {"log": ["edit"]})
    if case == "prune":
        saver.prune([id_of(thread)])
    if case == "error":  # Before the node has taken the answer.
        failures.append(ConnectionError())
        with pytest.raises(ConnectionError):
            graph.invoke(Command(resume="A"), thread)
    assert graph.invoke(Command(resume="A"), thread) == {"log": ["edit", "a=A"]}


@pytest.mark.parametrize("case", ["of the call", "after a send", "second in a subgraph", "control"])
def test_the_first_question_behind_a_breakpoint_gets_it(saver, case):
    builder, thread, options = chain(first=lambda _: None, ask=asking("a")), new_thread(), {}
    if case == "of the call":
        graph, options = builder.compile(saver), {"interrupt_before": ["ask"]}
    elif case == "after a send":
        builder = routed(lambda it: [Send("work", it)], work=lambda _: None, ask=asking("a"))
        graph = builder.add_edge("work", "ask").compile(saver, interrupt_after=["work"])
    elif case == "second in a subgraph":
        inner = chain(first=lambda _: interrupt("z") and None, ask=asking("a"))
        graph = chain(inner=inner.compile(interrupt_before=["ask"])).compile(saver)
    else:
        graph = builder.compile(saver, interrupt_before=["ask"])
    if asked(graph.invoke({"log": []}, thread, **options)):
        assert not asked(graph.invoke(Command(resume="Z"), thread))
    assert graph.invoke(Command(resume="A"), thread) == {"log": ["a=A"]}


def test_a_subgraph_that_remembers_takes_its_answer_after_an_update_of_its_parent(saver):
    inner = chain(first=asking("a"), second=asking("b")).compile(True)
    graph, thread = chain(first=lambda _: None, inner=inner).compile(saver), new_thread()
    for given in ({"log": []}, Command(resume="A")):
        graph.invoke(given, thread)
    graph.update_state(thread, {"log": []})
    assert graph.invoke(Command(resume="B"), thread) == {"log": ["a=A", "b=B"]}


def test_the_last_of_two_parallel_questions_takes_a_bare_answer(saver):
    graph = routed(lambda _: ["a", "b"], a=asking("a"), b=asking("b")).compile(saver)
    thread = new_thread()
    ids = {it.value: it.id for it in graph.invoke({"log": []}, thread)["__interrupt__"]}
    graph.invoke(Command(resume={ids["a"]: "A"}), thread)
    assert graph.invoke(Command(resume="B"), thread) == {"log": ["a=A", "b=B"]}


def test_an_answer_by_id_does_not_go_behind_a_siblings_breakpoint(saver):
    agent = chain(pay=asking("pay?")).compile(interrupt_before=["pay"])
    builder = chain(first=lambda _: None, agent=agent)
    builder.add_node("look", asking("look?")).add_edge("first", "look")
    graph, thread = builder.compile(saver), new_thread() | {"max_concurrency": 1}
    (question,) = graph.invoke({"log": []}, thread)["__interrupt__"]
    assert question.value == "look?"
    assert asked(graph.invoke(Command(resume={question.id: "yes"}), thread)) == ["pay?"]


def test_whoever_goes_back_to_a_nodes_last_question_may_answer_it_anew(saver):
    graph, thread = chain(ask=asking("a", "b")).compile(saver), new_thread()
    for given in ({"log": []}, Command(resume="A")):
        graph.invoke(given, thread)
    at_b = graph.get_state(thread).config
    graph.invoke(Command(resume="B"), thread)
    assert graph.invoke(Command(resume="other"), at_b) == {"log": ["a=A", "b=other"]}
