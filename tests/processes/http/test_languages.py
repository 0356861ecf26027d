"""curl, Go and Node.js use `shardkeep serve` through the loss of three racks."""

import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest
from rig import ROOT, Site, fill, holders
from serving import Server

EXAMPLES = ROOT / "examples/http"


def test_the_guides_commands_work_and_curl_moves_a_file(tmp_path):
    guide = (ROOT / "docs/guides/http.md").read_text()
    before, after = re.findall("```sh\n(.*?)```", guide, re.DOTALL)[1].split("\n\n")
    (tmp_path / "file").write_bytes(data := os.urandom(5_000_000))
    upload = """
        curl -fsS -H "Shardkeep-Generation: $generation" -X POST -T file \
          "$agent/blocks?index=2&block_bytes=1000000&critical=true"
        curl -fsS -H "Shardkeep-Generation: $generation" -X POST "$agent/commit?truncate=7"
        curl -fsS -H "Shardkeep-Generation: $generation" -X PUT -d 'plan, ' "$agent/blocks/0?critical=true"
    """
    rebound = """curl -s -H 'Host: example.com' -X DELETE "$agent" | grep -q denied"""
    script = f"{before}\n{upload}\n{rebound}\necho ready; read\n{after}"
    with Site() as site:
        Server(site, listen="127.0.0.1:7480")
        shell = subprocess.Popen(
            ["bash", "-ec", script],
            cwd=tmp_path,
            env=os.environ | {"no_proxy": "*"},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert b"ready\n" in iter(shell.stdout.readline, b"")
        site.cut_power(*holders(site, "agent")[:3])
        output, _ = shell.communicate(b"\n")
    assert shell.returncode == 0
    assert output.partition(b"\n")[2] == b"plan, search" + data


@pytest.mark.parametrize("language", ["go", "node"])
@pytest.mark.takes(20)
def test_the_examples_go_on_through_failures_and_hand_over(language, tmp_path):
    program = ["node", EXAMPLES / "keep_lines.mjs"]
    if language == "go":
        program = [tmp_path / "keep_lines"]
        subprocess.run(
            ["go", "build", "-p=2", "-buildvcs=false", "-o", *program, "."],
            cwd=EXAMPLES / "go",
            env=os.environ | {"CGO_ENABLED": "0", "GOCACHE": str(tmp_path / "cache")},
            check=True,
        )

    def start():
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        return subprocess.Popen([*program, server.listen, "a/b c"], text=True, bufsize=1, **pipes)

    def keep(worker, line, meanwhile=lambda: None):
        print(line, file=worker.stdin)
        meanwhile()
        assert worker.stdout.readline() == f"kept {line}\n"

    with Site() as site:
        server = Server(site)
        first = start()
        keep(first, "one")
        doomed = holders(site, "a/b%20c")[:3]
        keep(first, "two", lambda: site.cut_power(*doomed))
        keep(first, "three", server.restart)
        second = start()
        had = [second.stdout.readline() for _ in range(3)]
        assert had == ["had one\n", "had two\n", "had three\n"]
        assert "fenced" in first.communicate("stale\n")[1]
        keep(second, "four")
        second.communicate()
        assert server.blocks("a/b c") == [b"one", b"two", b"three", b"four"]


@pytest.mark.takes(60)
def test_thousands_of_resumes_outlast_a_stall_on_few_threads():
    count = int(os.environ.get("RESUMES", "2000"))
    with Site(racks=3, memory="256MiB") as site:
        fill(site, count)
        server = Server(site)
        for node in site.racks:
            site.processes[node].send_signal(signal.SIGSTOP)
        words = ["node", Path(__file__).with_name("crowd.mjs"), server.listen, str(count)]
        crowd = subprocess.Popen(words, stdout=subprocess.PIPE, text=True)
        assert crowd.stdout.readline() == "sent\n"
        time.sleep(3)
        threads = [len(os.listdir(f"/proc/{each.pid}/task")) for each in (crowd, server.process)]
        for node in site.racks:
            site.processes[node].send_signal(signal.SIGCONT)
        assert json.loads(crowd.communicate()[0]) == {"ok": count}
        assert sum(threads) < 100
