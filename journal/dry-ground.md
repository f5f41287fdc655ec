# One rule for dry ground

## The problem

Tests of 0.6.0 found over twenty ways to [a wrong map](bugs/a-dry-mark-is-a-number.md) with one cause: a dry mark was an ordinary number, whose meaning each reader guessed again. Each earlier mend had added a guess.

## The options

| Option | Outcome |
|---|---|
| Mend each guess | Tried for one. The same function chose the layout of stored studies, and a rank deleted its log. |
| Refuse every expression over a marked field | Not tried. `max(level - bed, 0)` is the commonest expression there is. |
| Dry ground is no number, and has only a side | Chosen. |

Inside an expression, a side is held as an infinity, and no side as NaN, each with a flag that says "dry". IEEE arithmetic then does most of the work. The ranks store ±2¹²⁰, since the estimators need finite values. New studies use that for every mark, where 0.6.0 left a negative one at its own number.

A side comes from `low_is_worse`, or else from the arithmetic, or else from the field's [worse end](bugs/the-safe-end-is-taken-for-the-worst.md). For a field that is sent, a negative mark with units, or a derived peak, also shows that dry ground is below. Asking there too would have stopped most studies of a water level, to no purpose.

## Stored studies

A summary cannot be ranked again, so a study keeps the rule with which it began. To tell which of its fields that spoils, `differs_by_old_rule` works each expression out by both rules, on made-up values with dry ground among them. It may name a field that is right for the study's real values, such as one that finds its mark with `arrival < 0`. So the warning says "may".

## The feed

A file does not say on which side its arrays' dry ground is. Each gets the side that would leave it on the field's own side, and none if there is no such side. That goes only for the field's own mark. To treat masked values so too turned cells that have no value into depths of 0, so those stay missing.

## What it cost

The library's processor time for a total of seven operations was measured three times for each release, in turn, on a busy machine. With half of the cells dry, it took 55 to 70 ns a cell, against 55 to 72 for 0.6.0. With no mark, it took 4.4 to 5.7 ns, against 4.4 to 6.1.
