"""The Go wrapper takes any slice (guides/c.md), and C lists the names that exist."""

import os
import shutil
import subprocess

import pytest
from rig import ROOT, Site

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


@pytest.mark.parametrize("kind", ["field_of_a_struct", "control"])
def test_go_saves_any_slice(kind, tmp_path):
    shutil.copytree("examples/go", tmp_path, dirs_exist_ok=True)
    (tmp_path / "main.go").write_text(GO)
    lines = (
        f"Name: s\nDescription: s\nVersion: 1\nCflags: {FLAGS[0]}\nLibs: {' '.join(FLAGS[1:])}\n"
    )
    (tmp_path / "shardkeep.pc").write_text(lines)
    with Site(racks=3) as site:
        run(site, tmp_path, "go", "run", "-p=2", ".", kind)


@pytest.mark.parametrize("name", ["alice\0-scratch", "alice-scratch"], ids=["zero_byte", "control"])
def test_c_lists_no_name_that_does_not_exist(name, tmp_path):
    (tmp_path / "list.c").write_text(C)
    with Site(racks=3) as site:
        site.connect().create(name)
        run(site, tmp_path, "cc", "list.c", *FLAGS)
        assert run(site, tmp_path, "./a.out").split() == ([] if "\0" in name else [name])
