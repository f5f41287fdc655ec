"""Writes docs/reference/commands.md from the program's own help.

Usage: /usr/bin/python3 tools/site/commands.py build/bin/quorra > docs/reference/commands.md

The page is kept in the repository, so that it can be read without a build.
"""

import re
import subprocess
import sys
from typing import Iterable, Iterator, NamedTuple

HEAD = """\
# Commands

<!-- tools/site/commands.py writes this page. To change it, edit the help in src/cli. -->

This page lists every command of the `quorra` program, with all its options. `quorra COMMAND --help`
prints the same, and `quorra --version` prints the version.

Most studies need only a few commands: `plan` before the study, `run` to start or resume it,
`status` to watch it, and `export` to write its maps for other programs. Nearly all take the study's
directory as `--dir`. [The glossary](../glossary.md) defines the terms.

In the tables, `N` is a whole number and `X` is any number. An argument with `...` after it may be
given more than once.
"""

# CLI11 starts each description in this column, on the next line if the name reaches it.
COLUMN = 30
NAME = re.compile(
    r"(?P<name>\S+)(?: (?!REQUIRED|Needs:|Excludes:)(?P<value>.+?))??(?P<several> \.\.\.)?"
    r"(?P<required> REQUIRED)?(?: \(Env:(?P<variable>\w+)\))?"
    r"(?: Needs: (?P<needs>.+?))?(?: Excludes: (?P<excludes>.+))?"
)
TYPE = re.compile(r"(?P<type>TEXT|UINT|INT|FLOAT)(?::(?P<check>[^=]+))?(?:=(?P<default>.+))?")
TYPES = {"TEXT": "TEXT", "UINT": "N", "INT": "N", "FLOAT": "X"}
# What a description may hold that Markdown would take for its own, or that a user would type.
LITERAL = re.compile(r"`[^`]+`|(?<!\w)'[^']+'|\|U\S*\||--[a-z-]+|\{\w+\}|U\[0\]|\[\w+\]")


class Help(NamedTuple):
    summary: str
    usage: str
    sections: dict[str, list[tuple[str, str]]]  # each entry's name and description


def read_help(*command: str) -> Help:
    # With no environment, because a batch job's variables change the default of --remote-shell.
    text = subprocess.check_output([*command, "--help"], text=True, env={})
    summary, usage, *lines = re.sub(rf"\n {{{COLUMN}}}", "\t", text).splitlines()
    sections: dict[str, list[tuple[str, str]]] = {}
    for line in filter(None, lines):
        if not line.startswith(" "):
            entries = sections.setdefault(line.removesuffix(":"), [])
            continue
        name, description = line.split("\t") if "\t" in line else (line[:COLUMN], line[COLUMN:])
        if "--help" not in name:
            entries.append((name.strip(), description))
    return Help(summary, usage.removeprefix("Usage: "), sections)


def sentence(description: str) -> str:
    return LITERAL.sub(lambda found: f"`{found[0].strip('`')}`", description) + "."


def names(listed: Iterable[str]) -> str:
    """Sorted, because CLI11 lists them in the order of their addresses in memory."""
    return ", ".join(f"`{name}`" for name in sorted(listed))


def rule_of(check: str) -> str:
    if limits := re.fullmatch(r"INT in \[(\d+) - (\d+)\]", check):
        return f"From {int(limits[1]):,} to {int(limits[2]):,}."
    if check.startswith("{"):
        return "Any of " + ", ".join(f"`{word}`" for word in check[1:-1].split(",")) + "."
    return {"POSITIVE": "Above 0.", "DIR": "The folder must exist."}[check]


def row(name: str, description: str, earlier: set[str]) -> str:
    """Adds the option to `earlier`. Of two that exclude each other, only the later says so."""
    parts = NAME.fullmatch(name)
    assert parts, f"cannot read the option {name!r}"
    value, notes = parts["value"], [sentence(description)]
    if typed := TYPE.fullmatch(value or ""):
        value = TYPES[typed["type"]] if name.startswith("-") else None
        if typed["check"]:
            notes.append(rule_of(typed["check"]))
        if typed["default"]:
            notes.append(f"The default is `{typed['default']}`.")
    if parts["variable"]:
        notes.append(f"The default is `${parts['variable']}`.")
    elif parts["required"]:
        notes.append("**Required.**")
    if parts["needs"]:
        notes.append(f"Needs {names(parts['needs'].split())}.")
    if excluded := earlier.intersection((parts["excludes"] or "").split()):
        notes.append(f"Not with {names(excluded)}.")
    earlier.add(parts["name"])
    shown = " ".join(filter(None, [parts["name"], value])) + (parts["several"] or "")
    # Only HTML can hold a bar within code, in a table that both a forge and the site must draw.
    meaning = re.sub(
        r"`(\|[^` ]*)`", lambda code: f"<code>{code[1]}</code>", " ".join(notes)
    ).replace("|", "&#124;")
    return f"| `{shown}` | {meaning} |"


def page(program: str) -> Iterator[str]:
    commands = read_help(program).sections["Subcommands"]
    yield from (HEAD, "| Command | What it does |", "|---|---|")
    for name, summary in commands:
        yield f"| [`{name}`](#quorra-{name}) | {sentence(summary)} |"
    for name, _ in commands:
        summary, usage, sections = read_help(program, name)
        yield f"\n## quorra {name}\n\n{sentence(summary)}\n\n```text\n{usage}\n```"
        plain = sections.pop("Positionals", []) + sections.pop("Options")
        earlier: set[str] = set()
        for title, entries in {"": plain, **sections}.items():
            if title:
                yield f"\n### {title}"
            yield "\n| Argument | Meaning |\n|---|---|"
            yield from (row(*entry, earlier) for entry in entries)


if __name__ == "__main__":
    print("\n".join(page(sys.argv[1])))
