"""Real vLLM servers on a real cluster. Every answer must be that of an undisturbed run.

A server takes long to start, so the tests of one model share three servers and a cluster. The last
tests do harm that lasts, and so the order matters. Any one test can also be run by itself.
"""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from types import SimpleNamespace

import faults
import pytest
import shardkeep
from tiny_server import CHUNK_TOKENS, Server, make_model, tokens, tokens_of

ANSWER_TOKENS = 24
# Its answer completes a chunk, which must be stored too.
PROMPT_TOKENS = 6 * CHUNK_TOKENS - 10
# No call of a healthy cluster takes this long, even on a busy machine.
TIMEOUT_S = 30
MODELS = [pytest.param(kind, marks=pytest.mark.xdist_group(kind)) for kind in ("full", "sliding")]


@pytest.fixture(scope="module", params=MODELS)
def site(request, tmp_path_factory):
    """Servers `a` and `b` have the same model. `other` differs only in its weights."""
    with ExitStack() as stack:
        # On 14 racks, every session has a slot in each.
        cluster = stack.enter_context(shardkeep.LocalCluster(racks=14, memory="48MiB"))
        ours, theirs = (
            make_model(tmp_path_factory.mktemp("model"), request.param, seed) for seed in (0, 1)
        )
        a, b, other = servers = [
            stack.enter_context(Server(model, cluster.seeds, timeout=TIMEOUT_S))
            for model in (ours, ours, theirs)
        ]
        for server in servers:
            server.wait()
        client = stack.enter_context(cluster.connect(timeout=120))
        attention = request.param
        yield SimpleNamespace(
            cluster=cluster, client=client, a=a, b=b, other=other, attention=attention
        )
        assert not [server.log() for server in servers if "failed (bug)" in server.log()]


class Chat:
    """A conversation, whose tokens depend on nothing but its id."""

    def __init__(self, site, session):
        self.site, self.session = site, session
        self.prompt = tokens(session, PROMPT_TOKENS)
        self.reusable = 0  # How much of the prompt the last turn left in the session.
        self.counted = None  # What the tier counted during the last turn.

    def turn(self, server, **options):
        """Checks the answer, adds it to the prompt, and returns how many tokens were reused."""
        before = server.settle()
        answer = server.generate(self.prompt, ANSWER_TOKENS, **{"session": self.session} | options)
        self.counted = server.settle() - before
        assert answer.tokens == server.recompute(self.prompt, ANSWER_TOKENS).tokens
        # The last token of an answer is never computed. Of a sliding window, vLLM keeps only the
        # one that ends with the prompt.
        computed = len(self.prompt) - 1 + (ANSWER_TOKENS if self.site.attention == "full" else 0)
        self.reusable = computed - computed % CHUNK_TOKENS
        self.prompt += answer.tokens + tokens(f"{self.session} {computed}", 2 * CHUNK_TOKENS)
        return answer.cached

    def resume_on(self, server, **options):
        expected = self.reusable
        assert self.turn(server, **options) == expected > 0
        assert self.counted["load", "ok"] > 0

    def stored_name(self):
        (name,) = self.site.client.sessions(f"vllm/{self.session}/")
        return name

    def blocks(self):
        with self.site.client.open(self.stored_name()) as session:
            return session.list()


@pytest.fixture
def chat(site, request):
    return Chat(site, request.node.name)


def test_a_conversation_moves_back_and_forth_between_two_live_servers(site, chat):
    assert chat.turn(site.a) == 0
    stored = chat.counted["store", "ok"]
    for server in (site.b, site.a, site.b, site.a):
        chat.resume_on(server)
        assert {outcome for _, outcome in chat.counted} == {"ok"}
        stored += chat.counted["store", "ok"]
    assert [block.critical for block in chat.blocks()] == [True] * stored


@pytest.mark.parametrize("index", ["first", "last"])
def test_a_corrupted_chunk_changes_the_tokens(site, chat, index):
    """This shows that the other tests would notice a wrong chunk."""
    prompt = chat.prompt[: 5 * CHUNK_TOKENS + 10]
    right = site.a.generate(prompt, ANSWER_TOKENS, session=chat.session)
    site.a.settle()
    with site.client.resume(chat.stored_name()) as session:
        block = session.list()[0 if index == "first" else -1]
        session.write(block.index, bytes(block.size))
    wrong = site.b.generate(prompt, ANSWER_TOKENS, session=chat.session)
    assert wrong.cached == 5 * CHUNK_TOKENS and wrong.tokens != right.tokens


def test_concurrent_conversations_cross_between_the_servers(site, chat):
    def converse(number):
        other = Chat(site, f"{chat.session}-{number}")
        first, second = (site.a, site.b) if number % 2 else (site.b, site.a)
        assert other.turn(first) == 0
        other.resume_on(second)

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(converse, range(6)))


def test_a_prompt_that_diverges_frees_the_stale_tail(site, chat):
    chat.turn(site.a)
    shared, common = chat.prompt[: PROMPT_TOKENS + ANSWER_TOKENS], chat.blocks()
    chat.turn(site.a)
    stale = chat.blocks()[len(common) :]

    chat.prompt = shared + tokens("another question", 2 * CHUNK_TOKENS)
    chat.reusable = len(shared) - len(shared) % CHUNK_TOKENS
    chat.resume_on(site.b)
    assert chat.counted["free", "ok"] > 0
    names = {block.name for block in chat.blocks()}
    assert names >= {block.name for block in common}
    assert stale[-1].name not in names and len(names) == len(common) + len(stale)
    chat.resume_on(site.a)


def test_a_sub_agent_starts_from_its_parent_and_then_needs_it_no_more(site, chat):
    chat.turn(site.a)
    child = Chat(site, f"{chat.session}-child")
    child.prompt, child.reusable = list(chat.prompt), chat.reusable
    with site.client.resume(chat.stored_name()) as owner:
        child.resume_on(site.b, parent=chat.session)
        owner.refresh()  # It was not fenced.
    assert chat.blocks()[0].name == child.blocks()[0].name
    site.client.delete(chat.stored_name())
    site.a.forget()
    child.resume_on(site.a)


def test_a_prefix_that_a_server_already_has_is_stored_all_the_same(site, chat):
    sessions, prompt = site.client.sessions(), list(chat.prompt)
    assert chat.turn(site.a, session=None) == 0
    assert site.client.sessions() == sessions and not chat.counted

    chat.prompt = prompt
    assert chat.turn(site.a) > 0
    chat.resume_on(site.b)


def test_another_models_data_is_a_miss(site, chat):
    prompt = list(chat.prompt)
    chat.turn(site.a)
    twin = Chat(site, chat.session)
    assert twin.prompt == prompt and twin.turn(site.other) == 0
    assert twin.counted["resume", "not_found"] == 1
    assert twin.prompt != chat.prompt
    chat.resume_on(site.b)


def test_a_lost_block_is_a_miss_and_is_written_again(site, chat):
    chat.turn(site.a)
    with site.client.open(chat.stored_name()) as session:
        faults.lose(site.cluster, session.read(2))
    # A sliding window cannot fall back to an earlier one, which vLLM has not kept.
    assert chat.turn(site.b) == (2 * CHUNK_TOKENS if site.attention == "full" else 0)
    assert chat.counted["load", "lost"] == 1
    with site.client.open(chat.stored_name()) as session:
        assert len(list(session.blocks())) == len(session) > 2
    chat.resume_on(site.a)


def test_a_request_that_is_fenced_goes_on_without_storing(site, chat):
    chat.turn(site.a)
    before, received = site.b.settle(), []
    with closing(site.b.stream(chat.prompt, 3000, session=chat.session)) as events:
        received += tokens_of(next(events))
        site.client.resume(chat.stored_name())
        for event in events:
            received += tokens_of(event)
            if (
                len(received) >= 2 * CHUNK_TOKENS
                and (site.b.outcomes() - before)["store", "fenced"]
            ):
                break
    assert (site.b.settle() - before)["store", "fenced"] > 0
    checked = 2 * CHUNK_TOKENS
    assert received[:checked] == site.b.recompute(chat.prompt, checked).tokens


def test_a_full_cluster_is_a_miss_until_it_has_room_again(site, chat):
    empty(site)  # Or evicting the other tests' sessions would make room.
    faults.fill(site.client)
    chat.turn(site.a)
    assert chat.counted["store", "full"] > 0
    reusable = chat.reusable
    assert chat.turn(site.b) < reusable

    empty(site)
    chat.turn(site.b)
    chat.resume_on(site.a)


def test_an_evicted_conversation_is_a_miss_and_is_stored_again(site, chat):
    chat.turn(site.a)
    faults.evict(site.cluster, chat.stored_name())
    empty(site)
    assert chat.turn(site.b) == 0
    assert chat.counted["resume", "not_found"] == 1
    chat.resume_on(site.a)


def empty(site):
    """Deletes every session, and waits until the nodes have freed them."""
    for name in site.client.sessions():
        with suppress(shardkeep.NotFound):  # It has just been evicted.
            site.client.delete(name)
    status = [sys.executable, "-m", "shardkeep", "status", "--json", "--seeds", site.cluster.seeds]
    deadline = time.monotonic() + 300
    while json.loads(subprocess.run(status, capture_output=True).stdout)["memory"]["fragments"]:
        assert time.monotonic() < deadline
        time.sleep(0.1)


def test_a_server_is_killed_in_mid_answer_together_with_three_racks(site, chat):
    chat.turn(site.a)
    undisturbed = site.b.recompute(chat.prompt, ANSWER_TOKENS).tokens
    with closing(site.a.stream(chat.prompt, 3000, session=chat.session)) as events:
        received = tokens_of(next(events))[:5]
        site.a.kill()
        site.cluster.kill_racks(site.cluster.racks[:3])
    rest = site.b.generate(
        chat.prompt + received, ANSWER_TOKENS - len(received), session=chat.session
    )
    assert received + rest.tokens == undisturbed
    assert rest.cached >= chat.reusable


def test_a_dead_cluster_is_a_miss_whether_it_is_silent_or_refuses(site, chat):
    with faults.frozen(site.cluster), ThreadPoolExecutor(1) as pool:
        turn = pool.submit(chat.turn, site.b)
        while not (site.b.deferred_requests() or turn.done()):
            site.b.generate([3], 1)
        site.b.generate([3], 8)
        assert site.b.deferred_requests() == 1  # Another request was served while it waited.
        assert turn.result() == 0
        assert chat.counted["resume", "unavailable"] == 1
    site.cluster.kill_racks(site.cluster.racks)
    later = tokens(f"{chat.session} later", PROMPT_TOKENS)
    answer = site.b.generate(later, ANSWER_TOKENS, session=chat.session)
    assert answer.cached == 0 and answer.tokens == site.b.recompute(later, ANSWER_TOKENS).tokens
