"""The known issues are the bugs that tests are marked with. See tests/bugs/README.md."""

import re
from fnmatch import fnmatchcase
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
MARKER = re.compile(r'^ *(?:KNOWN_BUG\w*|@pytest\.mark\.known_bug)\(\s*"(\w+)"', re.MULTILINE)


def marked_tests():
    """Yields the bug of each marker, and the name of its test."""
    for path in (ROOT / "tests").rglob("*"):
        text = path.read_text() if path.suffix in {".cc", ".py"} else ""
        for marker in MARKER.finditer(text):
            if path.suffix == ".py":
                yield marker[1], re.search(r"def (test_\w+)", text[marker.end() :])[1]
            else:
                tests = re.findall(r"TEST\w*\((\w+),\s+(\w+)\)", text[: marker.start()])
                yield marker[1], ".".join(tests[-1])


def known_issues():
    """The id and the text of each line."""
    page = (ROOT / "docs/known-issues.md").read_text()
    return re.findall(r"^- \W*(\w+)(.*)", page, re.MULTILINE)


def test_each_bug_that_a_test_is_marked_with_has_one_line_and_no_other_has():
    assert sorted(bug for bug, _ in known_issues()) == sorted({bug for bug, _ in marked_tests()})


def test_each_line_ends_with_a_test_that_is_marked_with_its_bug():
    marked = list(marked_tests())

    def is_shown(bug, line):
        pattern = re.findall(r"`([^`]+)`", line)[-1]
        return any(other == bug and fnmatchcase(test, pattern) for other, test in marked)

    assert [bug for bug, line in known_issues() if not is_shown(bug, line)] == []
