# The site, and the checks that a contributor meets

The documents were Markdown files whose links nobody checked, the C++ and JavaScript had no lint beyond their
format, and the only test command took nine minutes. All figures here are from a shared 32-core machine that was
busy with other work.

## The site

The documents link to each other, to the journal and to source files by relative paths, which a Git forge follows.
MkDocs expects everything under one folder, and Debian's version, 1.4, checks neither anchors nor links to folders.
Links could have been rewritten to a forge's address, but the project has none, and nothing would have checked them.
So a hook gives the site the tree's own layout, and makes a page of each source file that a document links to.
It builds in 4 to 10 s.

- **The reference for C and C++** comes from libclang. Doxygen was not tried: it needs its own comment markers in
  the public headers. The first build found 14 public calls with no comment, and such a call now fails the build.
- **MkDocs reads lists differently from a forge.** A code block inside a numbered step ended the list. The hook
  indents lists again, so that writers need know only one Markdown.
- **Mermaid, ESLint and Prettier come from npm.** Debian has no Mermaid script, and its ESLint 6 predates the `?.`
  and `??` that the page uses. ESLint found no bug in the page.

## clang-tidy

| Checks | Core-minutes for the 200 files of `src` | Findings |
|---|---|---|
| Most of `bugprone`, with `performance` and a few others | 32 | 84 |
| Those now in `.clang-tidy` | 20 | 9, since mended or marked |

Of the 84, 61 were about copies and `reserve`. One was a bug: a destructor in the solver's library allocated memory,
so that running out of it would have ended the solver. Seven were arithmetic in a narrower type than its result, none
of which could give a wrong answer. The static analyzer was not tried.

Most of the cost is not in our code. One file took 5 s with a single check and 19 s with the first set, because each
check walks the libraries' headers too. So `scripts/tidy` remembers the inputs that have passed. With nothing
changed, all of `scripts/lint` takes seconds. The cache helps less than was hoped after a change to a header that most
files include: three such changes cost 15 to 19 core-minutes each.

To pay for this, `scripts/test` now runs the lint, the unit tests and the fuzzers side by side. The system tests still
run alone, since they put real clusters under faults.

## Coverage

gcov writes a process's counts when it exits, and the system tests end many processes with SIGKILL. So the report uses
clang's continuous mode, in which a process counts straight into a mapped file. The estimator's kernels had not
compiled after seven minutes. The counters were blamed, wrongly: without them, clang was still optimising after four.
That file is now built without optimisation, as it is for the sanitizers.

So far it has been run on three system tests, with no unit tests. They reached 63.3% of the 22,443 lines of `src`,
including 82.0% of `rank`, which there runs only in the servers' processes, and 68% of the Python package. The whole
suite has not been measured.
