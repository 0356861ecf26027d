"""A stale caller of `shardkeep serve` is fenced, and a repeated request appends once."""

import contextlib
import http.client
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from rig import Site, until
from serving import Server, frame, path_of

FENCED = (412, "fenced")
S = path_of("s")


@pytest.fixture
def site():
    with Site(racks=3, memory="256MiB") as site:
        yield site


@pytest.fixture
def server(site):
    return Server(site)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("through", ["the_server", "the_library"])
def test_a_stale_caller_is_fenced_and_disturbs_nobody(site, server, through, restarts):
    stale = server.create("s", owner="same")
    server.append("s", stale, 0, b"a")
    if through == "the_server":
        current = server.ask("POST", S + "/resume", generation=stale, owner="same").generation
    else:
        current = str(site.connect().resume("s", owner="same").generation)
    if restarts:
        server.restart()
    for index, data in (0, b"a"), (1, b"b"), (7, b"b"):
        answer = server.append("s", stale, index, data)
        assert (answer.outcome, answer.json["generation"]) == (FENCED, current)
    assert server.ask("POST", S + "/commit", b"", stale, truncate=0).outcome == FENCED
    assert server.append("s", stale, 7, b"", block_bytes=4).outcome == FENCED
    assert server.ask("POST", S + "/release", generation=stale).outcome == FENCED
    assert server.ask("GET", S + "/bytes", generation=stale).outcome == FENCED
    assert server.ask("POST", S + "/resume", generation=stale).outcome == (409, "conflict")
    assert server.blocks("s", generation=current) == [b"a"]


def test_a_generation_gives_no_right_to_a_later_session_of_the_name(server):
    old = server.create("s")
    server.ask("DELETE", S)
    assert server.append("s", old, 0, b"a").outcome == (404, "not_found")
    server.create("s")
    assert server.append("s", old, 0, b"a").outcome == FENCED


def test_a_restarted_server_claims_once_and_keeps_the_label(site, server):
    first = server.create("s", owner="me")
    server.append("s", first, 0, b"a" * 8, block_bytes=1)
    server.restart()

    def write_or_read(i):
        if i % 2:
            return server.ask("PUT", f"{S}/blocks/{i // 2}", b"b", first)
        return server.ask("GET", S, None, first)

    answers = list(ThreadPoolExecutor(16).map(write_or_read, range(16)))
    assert {answer.outcome for answer in answers} == {200}
    (second,) = {answer.generation for answer in answers[1::2]}
    reader = site.connect().open("s")
    assert int(first) < int(second) == reader.generation
    assert (reader.owner, server.blocks("s")) == ("me", [b"b"] * 8)


def test_a_repeat_succeeds_only_if_the_session_has_all_of_its_changes(server):
    mine = server.create("s")
    server.append("s", mine, 0, b"a")

    def commit(body, index=1):
        return server.ask("POST", S + "/commit", body, mine, index=index).outcome

    for _ in range(2):
        assert commit(frame(b"A", index=0) + frame(b"b") + frame(b"c")) == 200
        mine = server.append("s", mine, 2, b"c").generation
        server.restart()
    others = [frame(b"X", index=0) + frame(b"b"), frame(b"b") + frame(b"X"), frame(b"b", name="n")]
    others += [frame(b"b") + frame(b"c") + frame(b"d"), frame(b"b", critical=True)]
    assert {*map(commit, others), commit(frame(b"e"), index=4)} == {(409, "conflict")}
    assert server.blocks("s") == [b"A", b"b", b"c"]


def test_a_long_repeat_is_compared_to_its_last_byte(server):
    mine = server.create("s")
    start = frame(b"") + frame(bytes(3 << 20)) * 3 + frame(b"small") * 3000

    def commit(last):
        return server.ask("POST", S + "/commit", start + frame(last), mine, index=0).outcome

    assert [commit(b"last"), commit(b"last")] == [200, 200]
    assert {*map(commit, (b"lasT", b"las", b"last\0", b""))} == {(409, "conflict")}


def test_appends_whose_outcome_is_unknown_are_repeated_and_stored_once(site, server):
    mine = server.create("s", owner="me")
    blocks = [bytes([i]) * 100_000 for i in range(24)]

    def append(index):
        nonlocal mine
        answer = server.append("s", mine, index, blocks[index])
        mine = answer.generation or answer.json.get("generation", mine)
        assert answer.status in (200, 503, 504) or answer.json["owner"] == "me"
        return answer.status == 200

    for index, data in enumerate(blocks):
        if index % 3 == 0:  # The nodes stall, and go on with whatever has reached them.
            for node in site.racks:
                site.processes[node].send_signal(signal.SIGSTOP)
            assert server.append("s", mine, index, data, timeout_ms=100).status in (503, 504)
            for node in site.racks:
                site.processes[node].send_signal(signal.SIGCONT)
        else:  # The server dies at once, or after its answer, which the caller never sees.
            lost = server.begin("POST", S + "/blocks", data, mine, index=index)
            if index % 3 == 1:
                with contextlib.suppress(http.client.HTTPException):
                    lost.getresponse()
            server.restart()
        until(lambda index=index: append(index), 120)
    assert server.blocks("s") == blocks


@pytest.mark.parametrize(
    ("method", "rest", "body", "query"),
    [
        ("POST", "/commit", frame(b"old"), {"truncate": 0}),
        ("PUT", "/blocks/0", b"old", {}),
        ("POST", "/blocks", b"old", {"index": 1}),
    ],
    ids=["truncation", "overwrite", "append"],
)
def test_a_stalled_original_undoes_nothing_after_its_repeat(server, method, rest, body, query):
    mine = server.create("s")
    server.append("s", mine, 0, b"first")
    headers = {"Content-Length": str(len(body)), "Expect": "100-continue"}
    original = server.begin(method, S + rest, None, mine, headers, **query)
    assert original.sock.recv(100).startswith(b"HTTP/1.1 100")
    assert server.ask(method, S + rest, body, mine, **query).outcome == 200
    assert server.ask("POST", S + "/commit", frame(b"new", index=0), mine, truncate=1).status == 200
    original.send(body)
    assert (original.getresponse().status, server.blocks("s")) == (503, [b"new"])


def test_an_owner_that_was_told_lost_is_fenced_by_the_recovery(site, server):
    mine = server.create("s")
    server.append("s", mine, 0, b"first", critical=True)
    site.cut_power(0, 1)
    site.launch(0)
    site.launch(1)
    until(lambda: server.ask("GET", S, None, mine).outcome == (410, "lost"), 120)
    assert server.append("s", mine, 1, b"no").outcome == (410, "lost")
    site.run("recover", "s")
    assert server.ask("GET", S, None, mine).outcome == FENCED
    assert server.append("s", mine, 1, b"no").outcome == FENCED


@pytest.mark.known_bug("W1945", r"server.blocks.* -> AssertionError")
@pytest.mark.parametrize("resumes", [False, True], ids=["only_repeats", "control"])
def test_a_request_that_was_held_back_whole_undoes_nothing(server, resumes):
    mine = first = server.create("s")
    server.append("s", mine, 0, b"first")
    # A proxy keeps the original, and the caller gives up on it.
    if resumes:
        mine = server.ask("POST", S + "/resume", None, mine).generation
    for body in (b"old", b"new"):
        answer = server.ask("PUT", S + "/blocks/0", body, mine)
        assert answer.outcome == 200
        mine = answer.generation
    server.ask("PUT", S + "/blocks/0", b"old", first)
    assert server.blocks("s") == [b"new"]


@pytest.mark.takes(60)
def test_a_stream_that_fails_halfway_does_not_look_whole(site):
    server = Server(site, "--memory=16MiB")
    owner = site.connect(60).create("s")
    owner.extend(bytes(100 << 20))
    responses = [server.begin("GET", S + rest).getresponse() for rest in ("/bytes", "/frames")]
    site.cut_power(*site.racks)
    for response in responses:
        assert response.status == 200
        with pytest.raises(http.client.IncompleteRead) as cut:
            response.read()
    assert b'"error":' in cut.value.partial[-1000:]
