# Naming a manifest instead of sending it

At 100,000 runs, one cell's answer was 589 kB, of which about 250 bytes were not the manifest. For each request the leader
copied the list several times, on its own loop too, and then made a JSON node for each run.

## What each change gained

One stored study of 100,000 runs, resumed with the old servers and the new in turn, three times, on a busy machine. The figures are the
range of the leader's CPU time for a request, in ms. They include its connection, and the confirmation that it leads, which together take about 1.

| Request | Before | After | The change |
|---|---|---|---|
| One cell, as scripts ask today | 6.6-9.6 | 2.6-2.7 | Manifests share one list, which is printed without a tree. |
| One cell, with `manifest=digest` | | 1.1-1.5 | 256 bytes for 590 kB. |
| Renewing a pin | 8.6-8.8 | 1.0-1.1 | The same. Each open dataset does it every 5 s. |
| `/v1/runs?state=running`, which the page polls | 13-20 | 1.4-1.8 | A byte for each run says which cannot match. |
| `/v1/status` | 1.4-1.6 | 0.9-1.2 | None, so this is the noise. |
| `/v1/study` | 0.2-0.3 | 0.1-0.3 | It is made once for each revision. That spares a digest of the table; this study had none. |
| `quorra.open`, in seconds: first; again | 1.2-1.7; 1.1-1.7 | 0.2-0.3; 0.1 | Parameters come as columns, and only those of new runs. |

We had expected the manifest to be the page's main cost, but its list of running runs took twice as much, to say that there were none.
With runs arriving, ten viewers who each ask about ten times a second take 0.24 of a core (`scripts/bench long-manifest`, once).

## Choices

- **The new runs have a route of their own.** A map could have carried them, given how many the reader has. But readers differ in that,
  so they could no longer have shared one large answer. The price is one more round trip for each epoch.
- **A digest, and not only the epoch.** After a restore, the same epoch has other runs. A reader that checks the digest starts again by itself.
  CRC-32 can be continued from any length, and Python has it.
- **`manifest=false` still needs an epoch,** so that no request changes its meaning.

## What is left

The page now asks for the convergence curve only once the runs have grown by 5%, a minute has passed, or none is running. That was not measured.
A gauge's answer still sorts every run's values. The page still redraws a square for every run.

A tester who had not written it restored a study, and then began another in its directory, under an open page and one Python process. Each `quorra.open` had the
right runs, parameters and maps. The older datasets raised errors, and the page said that it was disconnected.
