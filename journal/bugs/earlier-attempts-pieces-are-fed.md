# Pieces of an earlier attempt were fed as this one's

**How it showed.** A slow rank's old pieces were still in the folder, and were sent before it had replaced them.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** Any file that was older than the solver was taken for an input, and was neither awaited nor stamped.

**Fix.** A piece is never an input, nor is an array that is to be sent, unless several steps show it. The feed waits for
a new one, and refuses the run if none comes. Age is judged by the time of the last change, on the disk's own clock.

**Test.** `test_pieces_of_an_earlier_attempt_are_not_taken_for_this_ones`, in `tests/system/test_feed_mistakes.py`.
`tests/system/test_feed_formats.py` has the other cases.
