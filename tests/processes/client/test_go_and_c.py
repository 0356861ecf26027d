"""The Go wrapper takes any slice (guides/c.md), and C lists the names that exist."""

import os
import shutil
import subprocess

import native_programs
import pytest
from rig import ROOT, Site, fill

GO = """package main
import ("fmt"; "os"; "example/shardkeep")
type sandbox struct { name string; registers [64]byte }
func main() {
  client, _ := shardkeep.Connect()
  session, _ := client.Create("s")
  data := (&sandbox{name: fmt.Sprint(os.Getpid())}).registers[:]
  if os.Args[1] == "control" { data = make([]byte, 64) }
  if err := session.Extend(data, true); err != nil { panic(err) }
}
"""
# It stops the nodes, whose ids it is given, and has all sessions resumed meanwhile.
CROWD = """package main
import ("fmt"; "os"; "runtime/debug"; "strconv"; "syscall"; "time"; "example/shardkeep")
func signal(it syscall.Signal) {
  for _, node := range os.Args[2:] { id, _ := strconv.Atoi(node); syscall.Kill(id, it) }
}
func main() {
  debug.SetMaxThreads(60)
  count, _ := strconv.Atoi(os.Args[1])
  client, _ := shardkeep.Connect()
  right := make(chan bool)
  signal(syscall.SIGSTOP)
  for i := 0; i < count; i++ {
    go func(name string) {
      session, err := client.Resume(name)
      if err != nil { panic(err) }
      data, err := session.Restore()
      if err != nil { panic(err) }
      right <- string(data) == name
    }(fmt.Sprint("s", i))
  }
  time.Sleep(3 * time.Second)
  signal(syscall.SIGCONT)
  for i := 0; i < count; i++ { if !<-right { panic("wrong") } }
}
"""
C = """#include <shardkeep.h>
#include <stdio.h>
static void show(const char* name, void* context) { puts(name); }
int main(void) {
  shardkeep_client* client;
  return shardkeep_connect(0, &client, 0) || shardkeep_sessions(client, "", show, 0, 0);
}
"""
FLAGS = [f"-I{ROOT}/include", f"-L{ROOT}/build", "-lshardkeep"]


def run(site, folder, *words):
    variables = {"SHARDKEEP_SEEDS": site.seeds, "LD_LIBRARY_PATH": f"{ROOT}/build"}
    env = (
        os.environ | variables | {"PKG_CONFIG_PATH": str(folder), "GOCACHE": str(folder / "cache")}
    )
    done = subprocess.run(words, cwd=folder, env=env, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr[:200]
    return done.stdout


def put_beside_the_wrapper(program, folder):
    shutil.copytree("examples/go", folder, dirs_exist_ok=True)
    (folder / "main.go").write_text(program)
    lines = (
        f"Name: s\nDescription: s\nVersion: 1\nCflags: {FLAGS[0]}\nLibs: {' '.join(FLAGS[1:])}\n"
    )
    (folder / "shardkeep.pc").write_text(lines)


@pytest.mark.parametrize("kind", ["field_of_a_struct", "control"])
def test_go_saves_any_slice(kind, tmp_path):
    put_beside_the_wrapper(GO, tmp_path)
    with Site(racks=3) as site:
        run(site, tmp_path, "go", "run", "-p=2", ".", kind)


@pytest.mark.parametrize("name", ["alice\0-scratch", "alice-scratch"], ids=["zero_byte", "control"])
def test_c_lists_no_name_that_does_not_exist(name, tmp_path):
    (tmp_path / "list.c").write_text(C)
    with Site(racks=3) as site:
        site.connect().create(name)
        run(site, tmp_path, "cc", "list.c", *FLAGS)
        assert run(site, tmp_path, "./a.out").split() == ([] if "\0" in name else [name])


@pytest.mark.takes(60)
def test_thousands_of_goroutines_outlast_a_stall_on_few_threads(tmp_path, monkeypatch):
    count = os.environ.get("RESUMES", "2000")
    put_beside_the_wrapper(CROWD, tmp_path)
    monkeypatch.setenv("GOMAXPROCS", "8")
    with Site(racks=3, memory="256MiB") as site:
        fill(site, int(count))
        nodes = (str(site.processes[node].pid) for node in site.racks)
        run(site, tmp_path, "go", "run", "-p=2", ".", count, *nodes)


def test_each_call_of_c_that_does_not_block_ends_in_its_queue(tmp_path):
    with Site(racks=3) as site:
        program = native_programs.build("queued_calls.c", tmp_path)
        native_programs.run(program, SHARDKEEP_SEEDS=site.seeds)
