# One place for the feed's checks

**The problem.** The checks of units, times and place were each written for the plain case. `keep = false`, `@times` and most expressions each skipped one, so
[feet counted as metres](bugs/feet-are-mapped-as-metres.md), and [a fifth of a run as a whole one](bugs/a-run-fed-by-time-may-begin-anywhere.md).

Every array of every step now passes `Source._check`. Each check agrees, finds that the file says nothing, or refuses. Units that a file states, and the feed cannot read, are a refusal
if it can read the field's.

## Units through arithmetic

| Option | Why not, or why |
|---|---|
| Check the inputs only if the expression merely adds or chooses | `h * (h > 0.01)`, `q / h` and `sqrt(u^2 + v^2)` would stay unchecked. |
| Strict dimensional analysis | It refuses `h + v^2 / (2 * 9.81)`, `max(h, h * v)` and `h * 0.3048`, which engineers write. |
| **Follow each term, and let a number be either a plain factor or a conversion** | Chosen, and the only one built. |

A result is a set of terms. Each term that measures what the field does must be in its units, for some reading of its numbers. A term with a number in it may be of any other kind, as 9.81
is an acceleration. Its constant is then [taken to be in the field's units, or the arrays'](bugs/a-constant-with-units-hides-feet.md). `(a + b) * 0.1524` is refused until it is written with `0.5 * 0.3048`.

**A wrong guess.** Refusing all unreadable units would have refused real HEC-RAS files, which say `ft or m` and `fps or mps`. A survey of the labels in MDAL's public test files showed that.
Such a label now says nothing, and the file's system of units decides.

**Tests.** `tests/system/test_feed_every_way.py` sends twelve wrong files and a right one through seven ways of naming an array, with and without `@times`, and the wrong ones into four kinds of field.
