"""The documents say what the code does. `make docs` checks their links and anchors."""

import html
import json
import re
import subprocess
import sys
from functools import cache
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
DOCS = ROOT / "docs"
sys.path.insert(0, str(DOCS / "_tools"))

import benchmarks
import reference

PAGES = [ROOT / "README.md", ROOT / "CONTRIBUTING.md", *sorted(DOCS.rglob("*.md"))]
NOT_SOURCE = re.compile(r"build(-.*)?|dist|out|tls|\..*")
SOURCE_PATH = re.compile(r"[\w./-]*\w\.(h|cc|py|proto|pml|cmake|yml|md)|\w[\w/-]*/")
IDENTIFIER = re.compile(r"[A-Za-z_]\w*((\.|::)\w+)*(\(\))?")


@cache
def source_files():
    tops = [path for path in ROOT.iterdir() if not NOT_SOURCE.fullmatch(path.name)]
    paths = tops + [path for top in tops for path in top.rglob("*")]
    return [path for path in paths if path.is_file() and "__pycache__" not in path.parts]


@cache
def code(folder=ROOT):
    """The text of every file under the folder, documents aside."""
    files = (p for p in source_files() if p.is_relative_to(folder) and not p.is_relative_to(DOCS))
    return "\n".join(p.read_text(errors="ignore") for p in files if p.suffix != ".md")


@cache
def words_of_the_code():
    alerts = re.findall(r"alert: Shardkeep(\w+)", code())  # The pages leave the prefix out.
    return {*re.findall(r"\w+", code()), *alerts, *(path.stem for path in source_files())}


def quoted(text):
    """What a text has in backticks, outside its blocks of code."""
    return re.findall(r"`([^`\n]+)`", re.sub(r"```.*?```", "", text, flags=re.DOTALL))


def first_cells(page):
    rows = re.findall(r"^\| (`.*?`) \|", (DOCS / page).read_text(), re.MULTILINE)
    return {name for cell in rows for name in quoted(cell)}


each_page = pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))


@each_page
def test_every_file_and_folder_that_a_page_names_exists(page):
    everything = "".join(f"/{path.relative_to(ROOT)}\n" for path in source_files())
    named = [name for name in quoted(page.read_text()) if SOURCE_PATH.fullmatch(name)]
    named = [name for name in named if not re.match(r"/|build/|out/", name)]
    endings = {name: f"/{name}" + ("" if name.endswith("/") else "\n") for name in named}
    assert [name for name, ending in endings.items() if ending not in everything] == []


@each_page
def test_every_identifier_that_a_page_names_is_in_the_code(page):
    named = [name for name in quoted(page.read_text()) if IDENTIFIER.fullmatch(name)]
    words = {word for name in named if "KIND" not in name for word in re.findall(r"\w+", name)}
    metrics = {word for word in words if word.startswith("shardkeep_")}  # They are checked below.
    commits = {word for word in words if re.fullmatch(r"[0-9a-f]{7}", word)}
    assert words - metrics - commits - words_of_the_code() == set()


def test_every_page_that_the_code_names_exists():
    named = set(re.findall(r"\b(?:docs|journal)/[\w/-]+\.md", code()))
    assert {name for name in named if not (ROOT / name).exists()} == set()


def test_the_reference_has_the_commands_and_settings_of_the_program():
    for path, text in reference.pages().items():
        assert path.read_text() == text, "run docs/_tools/reference.py"


def test_the_reference_misses_no_flag_of_the_program():
    page = (DOCS / "reference/command-line.md").read_text()
    common, *sections = re.split(r"^## ", page, flags=re.MULTILINE)[1:]
    assert len(sections) > 10
    for section in sections:
        flags = re.findall(r"^ +(--[\w-]+)", reference.help_of(section.split()[0]), re.MULTILINE)
        assert [flag for flag in flags if f"| `{flag}" not in section + common] == []


def test_the_reference_has_the_settings_of_a_client():
    header = (ROOT / "include/shardkeep/client.h").read_text()
    struct = re.search(r"struct ClientOptions \{(.*?)\n\};", header, re.DOTALL)[1]
    fields = re.findall(r"^  [\w:<>]+ (\w+)", struct, re.MULTILINE)
    assert fields and set(fields) <= first_cells("reference/settings.md")


def test_the_reference_has_every_gauge_and_no_other():
    gauges = re.findall(r'\.(?:gauge|family)\(\s*"(\w+)"', code(ROOT / "src"))
    listed = {name for name in first_cells("reference/metrics.md") if "." not in name}
    assert listed == {f"shardkeep_{name}" for name in gauges}


def test_every_counter_of_the_reference_is_counted():
    listed = {name for name in first_cells("reference/metrics.md") if "." in name}
    counters = {name for name in listed if "KIND" not in name}
    assert (
        counters and {name for name in counters if f'"{name}"' not in code(ROOT / "src")} == set()
    )


def test_the_reference_has_every_error_with_its_names_and_its_exit_code():
    exit_codes = re.findall(r"case ErrorCode::k(\w+):\s+return (\d+);", code(ROOT / "src/app/cli"))
    python = (ROOT / "python/shardkeep/_errors.py").read_text()
    header = (ROOT / "include/shardkeep/result.h").read_text()
    expected = {
        (re.sub(r"\B([A-Z])", r"_\1", name).lower(), f"k{name}", name, number)
        for name, number in exit_codes
        if re.search(rf"^class {name}\((Error|_Loss)", python, re.MULTILINE)
    }
    page = (DOCS / "reference/errors.md").read_text()
    assert (
        set(re.findall(r"^\| `(\w+)` \| `(\w+)` \| `(\w+)` \| (\d+) ", page, re.MULTILINE))
        == expected
    )
    assert {row[1] for row in expected} == set(re.findall(r"^  (k\w+),", header, re.MULTILINE))


def test_the_benchmarks_and_their_chart_are_those_of_the_data_file():
    advice = "run docs/_tools/benchmarks.py"
    assert benchmarks.PAGE.read_text() == benchmarks.page(), advice
    drawn = re.search(r"<dc:description>(.*)</dc:description>", benchmarks.CHART.read_text())[1]
    assert json.loads(html.unescape(drawn)) == benchmarks.chart_data(), advice


def test_the_examples_of_the_guide_to_cpp_compile():
    pages = "".join((DOCS / "guides" / page).read_text() for page in ("cpp.md", "moving.md"))
    blocks = re.findall(r"```cpp\n(.*?)```", pages, re.DOTALL)
    assert blocks
    command = ["g++", "-std=c++20", "-Wall", "-Werror", "-fsyntax-only", "-xc++", "-"]
    subprocess.run([*command, f"-I{ROOT}/include"], input="".join(blocks), text=True, check=True)


def test_the_journals_indexes_list_every_entry():
    subprocess.run([ROOT / "tools/journal-index", "--check"], check=True)
