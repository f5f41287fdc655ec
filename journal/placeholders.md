# Placeholders and tables: what reaches the solver

## The problem

0.4.0 filled `{name}` and copied everything else. So `{inflw}`, `{inflow:.3f}`, `{{ inflow }}` and any template in UTF-16 reached the solver as they were.
A solver that reads with `atof` takes that for 0, and the map was all zeros, with no error. A table's rows of bare commas, or of units, became runs in the same way.

## Rules that were considered

None was measured. Each was tried on paper against the files that users have.

| Rule | Why not |
|---|---|
| Refuse every name in braces that is no parameter. | It refuses awk, C, LaTeX, f-strings and a solver's own `out_{time}.vtu`. |
| Refuse a parameter that has no placeholder. | It is the simplest, and catches every style at once. But tables have columns that are only labels, and a solver may look its row up by `QUORRA_RUN`. It also misses a misspelling when the parameter is used somewhere else. |
| Warn of such a parameter. | The map is still wrong. |
| Fill every form everywhere. | A Python script that converts `inflow` and writes `f"{inflow:.2f}"` would silently get the unconverted value. |

## The rule

Whatever is *meant for a parameter* is filled or refused. A name in braces is meant for one if it is its name, or nearly. While some numeric parameter has no
placeholder at all, so is any name in braces that stands where a value would, and that parameter's name in another program's marks, such as `@inflow@`.
Program source is exempt unless the parameter has no placeholder, since its compiler refuses a misspelt name. `design.not_placeholders` overrides a refusal.

`{{inflow}}` is refused outside program source. To Jinja it is the value, and to 0.4.0 it was the value in braces, which C and OpenFOAM both have a use for.

What is left: a parameter that is mentioned nowhere is accepted, and so is a wholly different name when every parameter has a placeholder.

A tester who had not written it got maps of zeros in two more ways, both now refused: a placeholder in a file that only a shell line names, and `{inflow:.2f}` in a job
script that has one line of Python with an f-string. The table's reader also refused lists such as `(1 0 0)`, which 0.4.0 passed on; they are words again.

## Tables

The ledger has a digest of the rows, so a reader that left out empty rows would have renumbered a stored study's runs. The old reader is therefore frozen, and reads
only stored text. A user's file is first rewritten as plain CSV, and that is what is stored. A 0.4.0 study whose stored table would now be read otherwise goes on reading its file the old way.

A row of units is refused and not dropped, because a wrong guess would shift every run. A word among numbers stays allowed, as "PMF" among return periods, unless it is
the column's only word and stands first. `1,200` is refused unless the separator is a semicolon or another value shows that commas are decimal.

Of 67 ways to save one table, 38 gave its rows, 17 were refused by line, and the rest had changed its contents. That trial found that `12.5-` passed as a word; it is now refused.
