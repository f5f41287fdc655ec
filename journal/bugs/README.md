# Bugs

One page for each bug: how it showed, what caused it, how it was mended, and which test shows it.
