"""Rewrites lists from a Git forge's Markdown to that of MkDocs, which is stricter about them."""

import re
import textwrap

FENCE_OR_ITEM = re.compile(
    r"^```(?s:.*?)^```|^(?P<marker>[-*] |\d+\. )(?P<first>.*\n)(?P<rest>(?:\n*  .*\n)*)",
    re.MULTILINE,
)


def for_mkdocs(markdown: str) -> str:
    """A list needs a blank line before it, and the later lines of its items need four spaces."""

    def rewrite(match: re.Match) -> str:
        if not match["marker"]:
            return match[0]
        rest = textwrap.indent(for_mkdocs(textwrap.dedent(match["rest"])), "    ")
        return f"\n{match['marker']}{match['first']}{rest}"

    return FENCE_OR_ITEM.sub(rewrite, markdown)
