# A pin beyond the 256th was not renewed in full

**How it showed.** A snapshot gave 410 less than `pin_seconds` after it was last read, if 256 other pins would have outlasted it at that time.

**Found by.** A developer, reading [the last mend](pins-beyond-256-are-dropped.md), and then a test.

**Cause.** The leader remembered when an unlisted pin would end, but not its lifetime. So a read renewed it only for the short time that any read gets.

**Fix.** It remembers the lifetime too, until the pin ends.

**Cost.** About 64 bytes of the leader's memory for each such pin.

**Test.** `Reading.ReadRenewsAPinInFullHoweverManyOthersThereAre`.
