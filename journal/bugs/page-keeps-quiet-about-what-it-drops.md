# The page kept quiet about what it could not show

**Found by.** A model-run test of the page in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| With the servers stopped, one cell's figures stayed under another's id. | Only a new frame changed the panel. | A frame that fails empties it, if it is another cell's. |
| A link dropped *Hold* and *Since*, and so did the reload after an edit. | Epochs expire, so the address left them out. | It has them. The page already says when one has expired. |
| A frozen standby vanished from the servers. | The status lists only living coordinators. | The page lists one that it has seen as absent. |
| *Save runs* did nothing while disconnected. | Nothing caught the error. | It says why. |
| Colours from 2 to 1 became 2 to 4. | Each end was checked alone. | The second is refused. |

**Cost.** A coordinator that was removed on purpose stays listed until the page is reloaded.

**Tests.** `tests/reported/test_live_page.py`.
