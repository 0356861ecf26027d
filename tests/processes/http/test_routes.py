"""What each route of `shardkeep serve` does, and what it refuses."""

import http.client
import json
import os
from urllib.parse import unquote_to_bytes

import openapi_spec_validator
import pytest
from rig import Site, until
from serving import GENERATION, SPEC, Server, frame, frames_in, path_of, resolved

INVALID = (400, "invalid")
MIB = 1 << 20


@pytest.fixture
def site():
    with Site(racks=3, memory="256MiB") as site:
        yield site


@pytest.fixture
def server(site):
    return Server(site)


def test_the_openapi_file_has_exactly_the_servers_routes_and_parameters(server):
    openapi_spec_validator.validate(SPEC)
    described = {}
    for path, item in SPEC["paths"].items():
        for method in item.keys() - {"parameters"}:
            given = map(resolved, item["parameters"] + item[method].get("parameters", []))
            takes = {each["name"] for each in given if each["in"] != "path"}
            body = {"a body"} if "requestBody" in item[method] else set()
            described[method.upper(), path] = takes | body
    routes = server.ask("GET", "/v1").lines
    assert {(r["method"], r["path"]): {"timeout_ms", *r["takes"]} for r in routes} == described


def test_a_session_goes_through_its_life(site, server):
    s = path_of("s")
    mine = server.create("s", owner="host 7", critical_last=1, ttl_ms=3_600_000)
    assert server.ask("PUT", s).outcome == (409, "exists")
    assert server.append("s", mine, 0, b"a", block_name="first").json == {"length": 1}
    assert server.append("s", mine, 1, b"").json == {"length": 2}
    assert server.ask("PUT", s + "/blocks/0", b"A", mine, critical=True).outcome == 200
    changes = frame(b"B\n", index=1) + frame(b"c", name="third") + frame(b"d")
    assert server.ask("POST", s + "/commit", changes, mine, index=2).json == {"length": 4}
    assert [data for _, data in site.connect().open("s").blocks()] == [b"A", b"B\n", b"c", b"d"]

    listed = server.ask("GET", s + "/blocks").lines
    assert [block.get("name") for block in listed] == ["first", None, "third", None]
    assert [block for block, _ in frames_in(server.ask("GET", s + "/frames").body)] == listed
    block = server.ask("GET", s + "/blocks/2", generation=mine)
    assert (block.body, block.headers["Shardkeep-Version"]) == (b"c", listed[2]["version"])
    assert server.ask("GET", s + "/blocks/4").outcome == (404, "not_found")
    assert server.ask("GET", s + "/bytes", first=1, end=3).body == b"B\nc"
    assert server.blocks("s", critical=True) == [b"A", b"d"]
    assert server.ask("POST", s + "/commit", frame(b"e"), mine, truncate=1).json == {"length": 2}
    assert server.blocks("s") == [b"A", b"e"]

    claim = {"name": "s", "owner": "host 7", "generation": mine}
    assert until(lambda: server.ask("GET", "/v1/claims", owner=["x", "host 7"]).lines) == [claim]
    assert server.ask("POST", s + "/release", generation=mine).outcome == 200
    described = server.ask("GET", s).json
    assert (described.get("owner"), described["ttl_ms"]) == (None, 3_600_000)
    assert server.ask("DELETE", s).outcome == 200
    assert server.ask("GET", s + "/bytes").outcome == (404, "not_found")


def test_a_snapshot_is_read_forked_rewound_to_and_dropped(server):
    mine, snapshots = server.create("s", forkable=True), path_of("s", "/snapshots")
    server.append("s", mine, 0, b"a")
    first = server.ask("POST", snapshots, label="a reader's").json
    server.ask("POST", path_of("s", "/commit"), frame(b"b") + frame(b"c"), mine, truncate=0)
    second = server.ask("POST", snapshots, generation=mine, keep_last=2).json
    assert server.ask("GET", snapshots).lines == [first, second]
    assert (first["label"], first["blocks"], second["blocks"]) == ("a reader's", 1, 2)

    one = f"{snapshots}/{first['id']}"
    assert [server.ask("GET", one + rest).body for rest in ("/bytes", "/blocks/0")] == [b"a"] * 2
    (described,) = server.ask("GET", one + "/blocks").lines
    assert frames_in(server.ask("GET", one + "/frames").body) == [(described, b"a")]
    child = server.ask("PUT", one + "/forks/a%2Fchild", owner="me").generation
    assert server.append("a/child", child, 1, b"d").generation == child
    assert server.ask("POST", one + "/rewind", generation=mine).json == {"length": 1}
    assert server.append("s", mine, 1, b"e").outcome == server.ask("DELETE", one).outcome == 200
    assert server.ask("GET", one + "/bytes").outcome == (404, "not_found")
    assert [server.blocks(name) for name in ("s", "a/child")] == [[b"a", b"e"], [b"a", b"d"]]


def test_a_reader_sees_a_later_session_of_the_same_name(site, server):
    client = site.connect()
    for data in b"old", b"new":
        client.create("s").append(data)
        assert server.blocks("s") == [data]
        client.delete("s")


def test_names_stay_data(server):
    names = [b"a/b", b"a%2Fb", b"a?x=1&y", b"a b+c", b"a\r\nX: y", b"..", b"\xff\x00", "é".encode()]
    for name in names:
        server.append(name, server.create(name, owner=name), 0, name, block_name=name)
    for name in names:
        ((block, data),) = frames_in(server.ask("GET", path_of(name, "/frames")).body)
        assert (name_in(block), data) == (name, name)
    assert list(map(name_in, server.ask("GET", "/v1/sessions").lines)) == sorted(names)
    assert server.ask("GET", "/v1/sessions", prefix="a b+").lines == [{"name": "a b+c"}]


def name_in(line):
    return line["name"].encode() if "name" in line else unquote_to_bytes(line["name_encoded"])


@pytest.mark.parametrize("in_chunks", [False, True])
def test_a_body_of_any_length_is_cut_into_blocks_within_the_memory(site, in_chunks):
    server = Server(site, "--memory=40MiB")
    mine, data = server.create("s"), os.urandom(70 * MIB + 1)
    for _ in range(2):
        body = iter([data]) if in_chunks else data
        assert server.append("s", mine, 0, body, block_bytes=2 * MIB).json == {"length": 36}
    assert server.ask("GET", path_of("s", "/bytes")).body == data


def test_a_follower_hears_of_writes_owners_and_the_end(site, server):
    client = site.connect()
    owner = client.create("s")
    response = server.begin("GET", path_of("s", "/changes")).getresponse()
    lines = (json.loads(line) for line in iter(response.readline, b"") if line.strip())
    assert next(lines)["length"] == 0
    owner.commit(appends=[b"a", b"b"])
    assert next(line for line in lines if line["length"])["indexes"] == [0, 1]
    generation = client.resume("s", owner="next").generation
    assert next(line for line in lines if "owner" in line)["generation"] == str(generation)
    client.delete("s")
    assert next(line for line in lines if "error" in line)["error"] == "not_found"


def test_a_truncation_says_if_it_leaves_the_window_unprotected():
    with Site(racks=9, memory="32MiB") as site:
        server = Server(site)
        mine = server.create("s", critical_last=2)
        site.run("repair", "--pause")

        def commit(body, **query):
            return server.ask("POST", path_of("s", "/commit"), body, mine, **query).json

        def is_told():  # The session's steward hears of the pause a little later.
            assert commit(frame(b"bulk") * 8, truncate=0) == {"length": 8}
            commit(b"".join(frame(b"bulk", index=index) for index in range(4)))
            return commit(b"", truncate=4) == {"length": 4, "unprotected": True}

        until(is_told)


def test_bad_requests_are_refused_and_change_nothing(server):
    s, mine = path_of("s"), server.create("s")
    server.append("s", mine, 0, b"a")

    def commit(body, **query):
        return server.ask("POST", s + "/commit", body, mine, **query).outcome

    assert server.ask("POST", s + "/resume", if_generation="1").outcome == INVALID
    assert server.ask("POST", s + "/resume", b'{"if_generation": 1}').outcome == INVALID
    assert server.ask("POST", s + "/resume", iter([b"{}"])).outcome == INVALID
    assert server.ask("POST", s + "/resume", headers={"If-Match": "1"}).outcome == INVALID
    assert server.ask("POST", s + "/resume", headers={GENERATION: ""}).outcome == INVALID
    assert server.ask("DELETE", s, generation="1").outcome == INVALID
    assert server.ask("POST", s).outcome == (405, "invalid")
    assert server.ask("GET", "/v2").outcome == server.ask("PUT", path_of("n" * 256)).outcome
    assert server.append("s", None, 1, b"b").outcome == (428, "invalid")
    assert server.ask("POST", s + "/blocks", b"b", mine).outcome == INVALID
    for index in "-1", "1.0", "", [1, 1], 2**32 + 1:
        assert server.append("s", mine, index, b"b").outcome == INVALID
    assert server.append("s", mine, 1, b"b", critical="yes").outcome == INVALID
    assert server.append("s", mine, 1, iter([bytes(16 * MIB + 1)])).outcome == (413, "invalid")
    assert commit(frame(b"b")) == commit(frame(b"b"), truncate=0, index=1) == INVALID
    for bad in b"[]\n", b'{"size":-1}\n', frame(b"bb")[:-1], frame(b"b", idx=0), b"\n":
        assert commit(frame(b"b") + bad, truncate=0) == INVALID
    assert commit(frame(b"") * 16385, index=1) == (413, "invalid")
    assert commit(frame(b"b") + frame(b"c", index=5), index=1) == (404, "not_found")
    for headers in {"Origin": "http://example.com"}, {"Authorization": "Bearer x"}:
        assert server.ask("DELETE", s, headers=headers).status in (400, 403)
    assert server.blocks("s", generation=mine) == [b"a"]


@pytest.mark.parametrize(
    ("request_", "status"),
    [
        (b"nonsense\r\n\r\n", 400),
        (b"GET /v1 HTTP/1.0\r\n\r\n", 505),
        (b"GET /v1 HTTP/1.1\r\nX: " + b"x" * 20000 + b"\r\n\r\n", 431),
        (
            b"PUT /v1/sessions/s/blocks/0 HTTP/1.1\r\nShardkeep-Generation: 1\r\n"
            + b"Expect: 100-continue\r\nContent-Length: 99999999999\r\n\r\n",
            413,
        ),
    ],
    ids=["no_http", "old_http", "long_header", "long_body"],
)
def test_what_cannot_be_served_is_refused_before_its_body(server, request_, status):
    with server.dial() as dialled:
        dialled.sendall(request_)
        assert dialled.makefile("rb").readline().split()[1] == str(status).encode()


def test_a_body_that_breaks_off_writes_nothing(server):
    mine, body = server.create("s"), frame(b"a") + frame(b"b")
    length = {"Content-Length": str(len(body))}
    for rest in "/commit", "/blocks":
        connection = server.begin("POST", path_of("s", rest), frame(b"a"), mine, length, index=0)
        connection.sock.shutdown(1)
        with pytest.raises(http.client.RemoteDisconnected):
            connection.getresponse()
    assert server.blocks("s") == []


def test_connections_and_memory_beyond_the_limits_are_refused_until_some_are_free(site):
    server = Server(site, "--connections=3", "--memory=3MiB")
    mine, data = server.create("s"), bytes(2 * MIB)

    def hold(size):
        headers = {"Content-Length": str(size), "Expect": "100-continue"}
        held = server.begin("POST", path_of("s", "/blocks"), None, mine, headers, index=0)
        return held.sock.recv(100).startswith(b"HTTP/1.1 100") and held

    holders = [until(lambda: hold(2 * MIB))]
    assert "--memory" in until(lambda: server.append("s", mine, 0, data).json["message"])
    holders += [until(lambda: hold(1)), until(lambda: hold(1))]
    refused = server.ask("GET", "/v1")
    assert (refused.outcome, refused.json["overloaded"]) == ((503, "unavailable"), True)
    for held in holders:
        held.close()
    until(lambda: server.append("s", mine, 0, data).outcome == 200)


@pytest.mark.parametrize(
    "header",
    [
        "Content-Range: bytes 5-9/10\r\nContent-Length: 5",
        "Transfer-Encoding: identity",
        "Transfer-Encoding: gzip, chunked",
    ],
)
def test_a_body_that_is_not_the_whole_block_as_it_is_changes_nothing(server, header):
    generation = server.create("s")
    server.append("s", generation, 0, b"0123456789")
    head = f"Host: localhost\r\nShardkeep-Generation: {generation}\r\n{header}"
    body = "5\r\nhello\r\n0\r\n\r\n" if "chunked" in header else "hello"
    caller = server.dial()
    caller.sendall(f"PUT /v1/sessions/s/blocks/0 HTTP/1.1\r\n{head}\r\n\r\n{body}".encode())
    assert caller.recv(999).startswith(b"HTTP/1.1 400")
    assert server.blocks("s") == [b"0123456789"]
