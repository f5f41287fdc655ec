# A text in a condition was read as the parameter of that name

**How it showed.** A study had the scenarios `base` and `levee`, and each set the key `levee`. `--where "scenario != 'levee'"` gave the maps of all 117 runs, and not of the baseline's 59.
`--where 'mode > 3'` also gave every run, although `mode` was text.

**Cause.** In an expression, quotes make a name of anything, such as `'FREE SURFACE'`. A condition looked each name up among the parameters first, and among their texts last.
Each text stood for a large number, which could then be compared with any other number.

**Mend.** A quoted name is a text if it is compared with a parameter that has that text. A parameter that is text can only be compared with another text, and any other use is refused.
The parser is unchanged, because stored studies hold its programs.

**Test.** `test_a_text_may_also_be_the_name_of_something_else` and two cases of `test_a_mistake_is_named`, in `tests/system/test_questions.py`.
