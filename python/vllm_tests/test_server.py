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
            cluster=cluster, client=client, a=a, b=b, other=other, attention=attention, model=ours
        )
        assert not [server.log() for server in servers if "failed (bug)" in server.log()]


class Chat:
    """A conversation, whose tokens depend on nothing but its title. No request names it."""

    def __init__(self, site, title):
        self.site, self.title = site, title
        self.prompt = tokens(title, PROMPT_TOKENS)
        self._earlier = set(site.client.sessions())
        self.reusable = 0  # How much of the prompt the last turn left in the cluster.
        self.counted = None  # What the tier counted during the last turn.

    def turn(self, server, **options):
        """Checks the answer, adds it to the prompt, and returns how many tokens were reused."""
        before = server.settle()
        answer = server.generate(self.prompt, ANSWER_TOKENS, **options)
        self.counted = server.settle() - before
        assert answer.tokens == server.recompute(self.prompt, ANSWER_TOKENS).tokens
        # The last token of an answer is never computed. Of a sliding window, vLLM keeps only the
        # one that ends with the prompt.
        computed = len(self.prompt) - 1 + (ANSWER_TOKENS if self.site.attention == "full" else 0)
        self.reusable = computed - computed % CHUNK_TOKENS
        self.prompt += answer.tokens + tokens(f"{self.title} {computed}", 2 * CHUNK_TOKENS)
        return answer.cached

    def resume_on(self, server, **options):
        expected = self.reusable
        assert self.turn(server, **options) == expected > 0
        assert self.counted["load", "ok"] > 0

    def stored_name(self):
        (name,) = self.stored_names()
        return name

    def stored_names(self):
        return set(self.site.client.sessions()) - self._earlier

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
        assert {outcome for _, outcome in chat.counted} <= {"ok", "not_found"}
        stored += chat.counted["store", "ok"]
    assert [block.critical for block in chat.blocks()] == [True] * stored


@pytest.mark.parametrize("index", ["first", "last"])
def test_a_corrupted_chunk_changes_the_tokens(site, chat, index):
    """This shows that the other tests would notice a wrong chunk."""
    prompt = chat.prompt[: 5 * CHUNK_TOKENS + 10]
    right = site.a.generate(prompt, ANSWER_TOKENS)
    site.a.settle()
    with site.client.resume(chat.stored_name()) as session:
        block = session.list()[0 if index == "first" else -1]
        session.write(block.index, bytes(block.size))
    wrong = site.b.generate(prompt, ANSWER_TOKENS)
    assert wrong.cached == 5 * CHUNK_TOKENS and wrong.tokens != right.tokens


def test_concurrent_conversations_cross_between_the_servers(site, chat):
    def converse(number):
        other = Chat(site, f"{chat.title}-{number}")
        first, second = (site.a, site.b) if number % 2 else (site.b, site.a)
        assert other.turn(first) == 0
        other.resume_on(second)

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(converse, range(6)))


def test_a_prompt_that_diverges_shares_the_prefix_and_both_can_go_on(site, chat):
    chat.turn(site.a)
    twin = Chat(site, f"{chat.title} twin")
    twin.prompt = chat.prompt[: PROMPT_TOKENS + ANSWER_TOKENS] + twin.prompt[: 2 * CHUNK_TOKENS]
    twin.reusable, common = 6 * CHUNK_TOKENS, {block.name for block in chat.blocks()}
    chat.turn(site.a)
    twin.resume_on(site.b)
    assert not common & {block.name for block in twin.blocks()}
    chat.resume_on(site.b)
    twin.resume_on(site.a)


def test_two_servers_extend_one_prefix_at_once(site, chat):
    """Two of the four prompts are the same, so their servers also race for the same chunks."""
    chat.turn(site.a)
    servers, forks = [site.a, site.b] * 2, [Chat(site, f"{chat.title} {n}") for n in "0012"]
    for fork in forks:
        fork.prompt = chat.prompt + fork.prompt[: 2 * CHUNK_TOKENS]
    with ThreadPoolExecutor(len(forks)) as pool:
        assert min(pool.map(Chat.turn, forks, servers)) >= chat.reusable
    names = [b.name for name in chat.stored_names() for b in site.client.open(name).list()]
    assert len(names) == len(set(names))
    for fork, server in zip(forks[1:], [site.a, site.b, site.a]):
        server.forget()
        fork.resume_on(server)


def test_a_prefix_that_only_the_server_still_has_is_stored_again(site, chat):
    chat.turn(site.a)
    site.client.delete(chat.stored_name())
    assert chat.turn(site.a) > 0
    chat.resume_on(site.b)


def test_another_models_data_is_a_miss_and_so_is_that_of_another_salt(site, chat):
    prompt = list(chat.prompt)
    chat.turn(site.a, salt="ours")
    twin = Chat(site, chat.title)
    assert twin.prompt == prompt and twin.turn(site.other, salt="ours") == 0
    assert twin.prompt != chat.prompt
    assert [site.b.generate(prompt, 1, salt=salt).cached for salt in ("theirs", None)] == [0, 0]
    chat.resume_on(site.b, salt="ours")


def test_a_server_whose_weights_were_updated_loads_none_of_its_old_chunks(site, chat):
    prompt = list(chat.prompt)
    chat.turn(site.other)
    site.other.call_workers("reload_weights", weights_path=str(site.model))
    site.other.forget()
    chat.prompt = prompt
    assert chat.turn(site.other) == 0


def test_a_lost_block_is_a_miss_and_is_written_again(site, chat):
    chat.turn(site.a)
    with site.client.open(chat.stored_name()) as session:
        faults.lose(site.cluster, session.read(2))
    # A sliding window cannot fall back to an earlier one, which vLLM has not kept.
    assert chat.turn(site.b) == (2 * CHUNK_TOKENS if site.attention == "full" else 0)
    assert chat.counted["load", "lost"] == 1
    # vLLM offers the lost chunk after later ones, so it may get a branch of its own.
    names = []
    for session in map(site.client.open, chat.stored_names()):
        assert len(list(session.blocks())) == len(session)
        names += [block.name for block in session.list()]
    assert len(set(names)) == len(names) > 2
    chat.resume_on(site.a)


def test_a_request_that_is_fenced_takes_the_session_back(site, chat):
    chat.turn(site.a)
    before, received = site.b.settle(), []
    with closing(site.b.stream(chat.prompt, 3000)) as events:
        for event in events:
            received += tokens_of(event)
            if (site.b.outcomes() - before)["store", "raced"]:
                break
            site.client.resume(chat.stored_name()).close()
    counted = site.b.settle() - before
    assert counted["store", "raced"] > 0
    assert {outcome for call, outcome in counted if call == "store"} == {"ok", "raced"}
    checked = min(len(received), 2 * CHUNK_TOKENS)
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
    with closing(site.a.stream(chat.prompt, 3000)) as events:
        received = tokens_of(next(events))[:5]
        site.a.kill()
        site.cluster.kill_racks(site.cluster.racks[:3])
    rest = site.b.generate(chat.prompt + received, ANSWER_TOKENS - len(received))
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
        assert chat.counted["open", "unavailable"] > 0
    site.cluster.kill_racks(site.cluster.racks)
    later = tokens(f"{chat.title} later", PROMPT_TOKENS)
    answer = site.b.generate(later, ANSWER_TOKENS)
    assert answer.cached == 0 and answer.tokens == site.b.recompute(later, ANSWER_TOKENS).tokens
