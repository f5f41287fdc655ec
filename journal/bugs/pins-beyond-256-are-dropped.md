# The 257th pin ended the first

**How it showed.** A pinned epoch gave 410 within its lifetime, once 256 later epochs had been pinned.

**Found by.** A tester, reading, and then a test.

**Cause.** The leader kept 256 pins, to bound its directives, and forgot the rest.

**Fix.** It still lists 256, and gives the rest as one span of epochs. A rank keeps what it can rebuild of that span,
within its two checkpoints for pins.

**Cost.** A directive has 8 more bytes. With over 256 pins, a rank may keep epochs between two that are pinned.

**Test.** `Reading.PinIsKeptHoweverManyOthersThereAre`.
