"""The status page, in headless Chromium."""

import http.server
import json
import os
import re
import signal
import threading

from browser import opened

ONCE_DRAWN = """
    document.querySelector("[data-rack], body.stale")
    && (!location.hash || document.getElementById("session").hasChildNodes())
    && document.documentElement.outerHTML
"""


def look(shell, url):
    """The page as its script has left it."""
    pages = []
    with opened(url) as tab:
        shell.until(lambda: pages.append(tab.value_of(ONCE_DRAWN)) or pages[-1])
    return pages[-1].split("<script>")[0]


def look_until(shell, url, pattern):
    """The first page that matches. A node's report may be a second old, or lack a late node."""
    pages = []
    shell.until(lambda: pages.append(look(shell, url)) or re.search(pattern, pages[-1]))
    return pages[-1]


def racks_that_are(state, page):
    return re.findall(rf'class="rack[^"]*{state}[^"]*" data-rack="([^"]+)"', page)


def test_the_page_shows_a_rack_failure_where_a_session_lives_and_the_recovery(shell):
    said = shell.run("up", "--detach", "--memory=32MiB", "--racks=20", "--nodes-per-rack=2")
    url = re.search(r"http://\S+", said.decode()).group()
    nodes = shell.record()["nodes"]
    for name in ("<b>&é", *(f"agent-{number}" for number in range(7))):
        shell.run("put", name, "-", "--critical", stdin=os.urandom(2 << 20))
        shell.run("put", name, "-", stdin=os.urandom(12 << 20))
    look_until(shell, url, "Everything is readable, and any 2")

    def ask(path):
        return json.loads(shell.fetch(nodes[-1]["http"], path)[1])

    def repair():
        return ask("/status.json")["repair"]

    slots = ask("/session.json?agent-0")["extents"][-1]["slots"]
    doomed = sorted([slot["rack"] for slot in slots if slot["rack"] != nodes[-1]["rack"]][:2])
    shell.run("repair", "--cap", "100KB")
    for node in nodes:
        if node["rack"] in doomed:
            shell.stop(node, signal.SIGKILL)
    shell.until(lambda: repair()["degraded_blocks"] > 0 and repair()["bytes_per_s"] > 0)

    # Under so low a cap, nodes write in rare bursts, and the rate is not known at all times.
    failure = r"(?s)2 racks down · 4 nodes down · \d+ blocks? degraded.*to write at"
    page = look_until(shell, url + "#agent-0", failure)
    assert racks_that_are("down", page) == doomed
    assert all(slot["node"] in page.split('id="session"')[1] for slot in slots)
    assert "agent-" not in json.dumps(ask("/status.json"))
    assert ask("/session.json?%3Cb%3E%26%C3%A9")["session"] == "<b>&é"

    shell.run("repair", "--cap", "0")
    shell.until(lambda: repair()["idle"])
    page = look_until(shell, url + "#nobody", ">Idle<")
    assert "degraded" not in page
    assert "no such session" in page


def test_the_page_draws_200_racks_and_takes_no_name_for_markup(shell):
    real = shell.up_small()["nodes"][0]["http"]
    status = json.loads(shell.fetch(real, "/status.json")[1])
    status["nodes"] = [
        {
            "name": f"node-{number}",
            "rack": f"rack-{number // 20}",
            "state": "down" if number // 20 in (17, 18, 19) or number == 2500 else "up",
            "used_bytes": 40 + number * 7 % 30,
            "capacity_bytes": 100,
        }
        for number in range(4000)
    ]
    status |= {"racks": 200, "racks_up": 197, "nodes_up": 3939, "flapping_racks": ["rack-88"]}
    status["alarms"] = ["<img src=x>"]
    (shell.home / "status.json").write_text(json.dumps(status))
    (shell.home / "index.html").write_text(shell.fetch(real, "/")[1])

    def files(*visit):
        return http.server.SimpleHTTPRequestHandler(*visit, directory=shell.home)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), files) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        page = look(shell, f"http://127.0.0.1:{server.server_port}/")
        server.shutdown()
    assert page.count("data-rack=") == 200
    assert racks_that_are("down", page) == ["rack-17", "rack-18", "rack-19"]
    assert racks_that_are("partial", page) == ["rack-125"]
    assert racks_that_are("flapping", page) == ["rack-88"]
    assert "<img" not in page
