#!/usr/bin/env python3
"""Writes the generated tables of docs/reference from the help texts of the built program."""

import os
import re
import subprocess
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("SHARDKEEP_BUILD", ROOT / "build")).resolve() / "shardkeep"
BEGIN = "<!-- From here on, this page is written by docs/_tools/reference.py. -->\n"
# A description begins in this column, or on the next line if the name is too long for that.
DESCRIPTION_COLUMN = 30


class Entry(NamedTuple):
    """An argument, option or subcommand, with the heading that the help text has it under."""

    group: str
    name: str
    value: str
    description: str


def help_of(*command):
    # Some defaults are under the home folder, which must not end up in the page.
    return subprocess.check_output([PROGRAM, *command, "--help"], text=True, env={"HOME": "~"})


def entries(text):
    text = re.sub(rf"\n {{{DESCRIPTION_COLUMN},}}(?=\S)", "  ", text)
    group = ""
    for line in text.splitlines():
        if line.strip().endswith(":"):
            group = line.strip(" :")
        elif line.startswith("  ") and line.strip() and not line.strip().startswith("["):
            yield parse_entry(group, line.strip())


def parse_entry(group, line):
    head, _, description = re.sub(r"  +| (?=[A-Z][a-z]* [a-z])", "\t", line, count=1).partition(
        "\t"
    )
    name, _, kind = head.partition(" ")
    notes = [description] if description else []
    if choices := re.search(r"\{(.*)\}", kind):
        notes.append("One of " + choices[1].replace(",", ", "))
    if limits := re.search(r"in \[(\S+) - (\S+)\]", kind):
        notes.append(f"From {limits[1]} to {limits[2]}")
    if default := re.search(r"=\[?([^\s\]]+)", kind):
        notes.append(f"Default: `{default[1]}`")
    if needs := re.search(r"Needs: (\S+)", kind):
        notes.append(f"Needs `{needs[1]}`")
    if excludes := re.search(r"Excludes: (\S+)", kind):
        notes.append(f"Not with `{excludes[1]}`")
    value = re.match(r"([A-Z]+\b)?", kind)[0] if name.startswith("-") else ""
    return Entry(group, name, value, ". ".join(notes).replace("....", "...").replace("<", "&lt;"))


def table(title, rows):
    lines = [f"| {title} | Meaning |", "|---|---|"]
    for name, description in rows:
        # A bar would end the cell.
        lines.append(f"| `{name.replace('|', '` or `')}` | {description} |")
    return "\n".join(lines) + "\n"


def options_of(command):
    return [entry for entry in entries(help_of(command)) if entry.name != "-h,--help"]


def options_table(options):
    return table("Argument", [(f"{o.name} {o.value}".strip(), o.description) for o in options])


def command_line_page():
    commands = [entry for entry in entries(help_of()) if entry.group == "Subcommands"]
    common = [option for option in options_of("ls") if option in options_of("status")]
    parts = ["## Common options\n", options_table(common)]
    for command in commands:
        options = options_of(command.name)
        usage = re.search(r"Usage: (.*)", help_of(command.name))[1]
        parts += [f"## {command.name}\n", f"{command.description}.\n", f"```text\n{usage}\n```\n"]
        if own := [option for option in options if option not in common]:
            parts.append(options_table(own))
        if own != options:
            parts.append("It takes the [common options](#common-options).\n")
    return parts


def settings_page():
    groups = {}
    for option in options_of("node"):
        if option.name != "--config":
            key = option.name.removeprefix("--").replace("-", "_")
            groups.setdefault(option.group, []).append((key, option.description))
    parts = []
    for group, rows in groups.items():
        parts += [f"### {'For each node' if group == 'Options' else group}\n", table("Key", rows)]
    return parts


def pages():
    """Maps each page's path to the text that it should have."""
    generated = {"command-line.md": command_line_page(), "settings.md": settings_page()}
    return {
        path: "\n".join([path.read_text().split(BEGIN)[0] + BEGIN, *parts])
        for name, parts in generated.items()
        for path in [ROOT / "docs/reference" / name]
    }


if __name__ == "__main__":
    for path, text in pages().items():
        path.write_text(text)
