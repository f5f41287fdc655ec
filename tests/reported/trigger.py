"""Each test in this folder asserts the right outcome of a case that once went wrong, or still does.

With WITHOUT_TRIGGER=1, each leaves out the one step that brings on its bug, and must pass. That
shows that an expected failure is due to its bug, and not to a broken test.
"""

import os

WITHOUT_TRIGGER = os.environ.get("WITHOUT_TRIGGER") == "1"
TRIGGER = not WITHOUT_TRIGGER
