"""A plugin that judges failures by their `known_bug` marker: see ../bugs/README.md."""

import re

import pytest


def describe(item, failure):
    """The last statement of the test's file that ran, and then the exception, in one line."""
    frame = [entry for entry in failure.traceback if entry.path == item.path][-1:]
    statement = "".join(str(entry.statement) for entry in frame)
    return " ".join(f"{statement} -> {failure.typename}: {failure.value}".split())


@pytest.hookimpl(hookwrapper=True)  # Debian 12's pytest has only this form.
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    marker = item.get_closest_marker("known_bug")
    is_control = "control" in item.name.removeprefix(item.originalname)
    if not marker or is_control or call.when != "call" or report.skipped:
        return
    bug, pattern = marker.args
    if report.passed:
        report.wasxfail = f"{bug} did not show this time"
    elif re.search(pattern, failure := describe(item, call.excinfo)) and "'WRONG'" not in failure:
        report.outcome, report.wasxfail = "skipped", f"known bug {bug}: {failure[:500]}"
    else:
        report.sections.append((f"This is not the known bug {bug}", f"{pattern}\n{failure}"))
