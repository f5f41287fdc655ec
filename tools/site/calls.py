"""The reference for the C, C++ and Python calls, made from their declarations and comments."""

import ast
import re
import subprocess
import textwrap
from typing import Callable, Iterator

from clang.cindex import Cursor, CursorKind, Diagnostic, Index, TranslationUnit

from tree import ROOT

FOLDER = "docs/reference/calls"
# The rest of quorra_mpi.h is there only because these two are compiled with the solver.
PUBLIC_IN_MPI_HEADER = "quorra_mpi_group", "quorra_attach_mpi"
TYPES = CursorKind.STRUCT_DECL, CursorKind.ENUM_DECL, CursorKind.CLASS_DECL
FUNCTIONS = CursorKind.FUNCTION_DECL, CursorKind.CXX_METHOD, CursorKind.CONSTRUCTOR
FUNCTIONS += (CursorKind.FUNCTION_TEMPLATE,)
MEMBERS = CursorKind.FIELD_DECL, CursorKind.ENUM_CONSTANT_DECL

Warn = Callable[[str], None]


def pages(warn: Warn) -> dict[str, str]:
    def page(title: str, *parts: str) -> str:
        guide = "[The solver's API](../api.md) explains how these are used together."
        return "\n\n".join([f"# {title}", guide, *parts]) + "\n"

    c = Header("quorra.h", "c", warn).markdown()
    mpi = Header("quorra_mpi.h", "c", warn).markdown(only=PUBLIC_IN_MPI_HEADER)
    cpp = Header("quorra.hpp", "c++", warn).markdown()
    return {
        f"{FOLDER}/c.md": page("The C calls", c, mpi),
        f"{FOLDER}/cpp.md": page("The C++ calls", cpp),
        f"{FOLDER}/python.md": page("The Python calls", *python_directives()),
    }


def python_directives() -> Iterator[str]:
    """Asks mkdocstrings for each name that the package imports, which are those that it exports."""
    package = ast.parse((ROOT / "bindings/python/quorra/__init__.py").read_text())
    imports = [node for node in package.body if isinstance(node, ast.ImportFrom)]
    for node in reversed(imports):  # the errors last
        yield from (f"::: {node.module}.{alias.name}" for alias in node.names)


def prose(comment: str | None) -> str:
    """A comment without its markers."""
    text = re.sub(r"^ *(/\*|\*(?!/)|//) ?| *\*/$", "", comment or "", flags=re.MULTILINE)
    parts = re.sub(r"^  (?=\S)", "    ", text, flags=re.MULTILINE).split("`")
    parts[::2] = [re.sub(r"\B\*(?=\w)", r"\\*", part) for part in parts[::2]]  # as in *run
    return "`".join(parts)


class Header:
    def __init__(self, name: str, language: str, warn: Warn):
        self._name, self._language, self._warn = name, language, warn
        self._path = ROOT / "include" / "quorra" / name
        self._text = self._path.read_bytes()
        mpi = subprocess.check_output(["pkg-config", "--cflags", "mpi-c"], text=True).split()
        self._unit = Index.create().parse(
            self._path,
            ["-x", language, "-fparse-all-comments", f"-I{ROOT}/include", *mpi],
            options=TranslationUnit.PARSE_DETAILED_PROCESSING_RECORD,
        )
        for diagnostic in self._unit.diagnostics:
            if diagnostic.severity >= Diagnostic.Error:
                warn(f"{name} cannot be read: {diagnostic}")

    def markdown(self, only: tuple[str, ...] = ()) -> str:
        opening = re.split(r"^#", self._text.decode(), maxsplit=1, flags=re.MULTILINE)[0]
        parts = [f"## `quorra/{self._name}`", prose(opening.strip())]
        for declaration in self._declarations(self._unit.cursor):
            if not only or declaration.spelling in only:
                parts += self._describe(declaration, depth=3)
        return "\n\n".join(parts)

    def _declarations(self, parent: Cursor) -> Iterator[Cursor]:
        for child in sorted(parent.get_children(), key=lambda child: child.location.offset):
            if str(child.location.file) != str(self._path):
                continue
            if child.kind == CursorKind.NAMESPACE:
                yield from self._declarations(child)
            elif child.access_specifier.name != "PRIVATE":
                yield child

    def _describe(self, declaration: Cursor, depth: int) -> Iterator[str]:
        kind, name = declaration.kind, declaration.spelling
        heading, comment = f"{'#' * depth} `{name}`", prose(declaration.raw_comment)
        if kind in FUNCTIONS:
            if not comment:
                self._warn(f"{name}, in {self._name}, has no comment for the reference to show.")
            yield from (heading, self._code(self._signature(declaration)), comment)
        elif kind in TYPES:
            yield from (heading, comment or self._comment_before(declaration, "typedef "))
            for member in self._declarations(declaration):
                yield from self._describe(member, depth + 1)
        elif kind in MEMBERS:
            yield f"- `{' '.join(self._source(declaration).split())}`"
            yield textwrap.indent(comment, "    ")
        elif kind == CursorKind.MACRO_DEFINITION:
            if comment := self._comment_before(declaration, "#define "):
                yield from (heading, self._code(f"#define {self._source(declaration)}"), comment)

    def _comment_before(self, declaration: Cursor, keyword: str) -> str:
        """Clang attaches no comment to a macro, or to a structure that is never defined."""
        before = self._text[: declaration.extent.start.offset].decode().removesuffix(keyword)
        return prose(before[before.rindex("/*") :]) if before.endswith("*/\n") else ""

    def _source(self, declaration: Cursor) -> str:
        return self._text[declaration.extent.start.offset : declaration.extent.end.offset].decode()

    def _signature(self, function: Cursor) -> str:
        """One parameter on each line, if they do not all fit on one."""
        text = re.split(r"\{|\s:\s", self._source(function))[0].removeprefix("QUORRA_API")
        text = " ".join(text.split()) + ";"
        return text if len(text) < 80 else re.sub(r"(\(|,) ?", "\\1\n    ", text)

    def _code(self, text: str) -> str:
        return f"```{self._language}\n{text}\n```"
