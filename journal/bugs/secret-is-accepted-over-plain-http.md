# A coordinator accepted the study's secret over plain HTTP

**How it showed.** Found by reading. A script that sent the secret over plain HTTP worked, until a coordinator stopped
and another user took its port. The script then gave that user control of the study.

**Found by.** The first finder was not recorded. The independent review of 0.3.0 listed it among the known defects.

**Cause.** The documents advised HTTPS, but nothing required it, and the status gives a URL that begins with `http:`.

**Fix.** The secret gets 403 over plain HTTP, with the remedy. So such a script fails at its first try, and is mended
before it is left to run. The viewer token works as before, and so does the page.

Every host's supervisor now writes `authority.pem`, which a host with no other node could lack.

**Cost.** A script that sent the secret over plain HTTP must use HTTPS, or the viewer token. The tests' own clients were
such scripts.

**Test.** `test_the_secret_is_accepted_only_over_https`.
