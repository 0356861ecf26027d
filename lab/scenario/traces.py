"""Reads a file of recorded sessions, as docs/testing/lab.md describes it."""

import csv
import math
from pathlib import Path

from lab.errors import LabError

COLUMNS = ("session", "at_s", "kept_tokens", "context_tokens")


def read_trace(path: Path) -> dict[str, list[list[float]]]:
    """Each session's turns, with the numbers in the order of COLUMNS."""
    try:
        with open(path, newline="", encoding="utf-8-sig") as file:
            rows = [[cell.strip() for cell in row] for row in csv.reader(file)]
    except (OSError, UnicodeError, csv.Error) as error:
        raise LabError(f"{path}: {error}") from None
    lines = [(number, row) for number, row in enumerate(rows, 1) if any(row)]
    header = [name.lower() for name in lines[0][1]] if lines else []
    if not set(COLUMNS) <= set(header) or len(lines) < 2:
        raise LabError(f"{path} needs the header {','.join(COLUMNS)}, with commas, and then rows")
    sessions: dict[str, list[list[float]]] = {}
    for number, row in lines[1:]:
        if any(row[len(header) :]):
            raise LabError(f"{path}:{number}: the row has more cells than the header")
        cells = dict(zip(header, row))
        turn = [_number(f"{path}:{number}: {name}", cells.get(name, "")) for name in COLUMNS[1:]]
        sessions.setdefault(cells.get("session", ""), []).append(turn)
    return sessions


def _number(where: str, text: str) -> float:
    try:
        if 0 <= float(text) < math.inf:
            return float(text)
    except ValueError:
        pass
    raise LabError(f"{where}: {text!r} should be a number, 0 or more")
