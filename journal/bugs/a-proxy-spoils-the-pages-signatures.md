# A proxy spoilt the page's signatures

**How it showed.** Behind a proxy that passes `%2C` on as a comma, the page showed no map, and said that its link was for another study.

**Found by.** A model-run trial of the [signed requests](a-stranger-on-a-port-gets-the-pages-token.md) through a small proxy.

**Cause.** The signature covered the query as it was spelt.

**Fix.** It covers the decoded parameters, in the order of their names.

**Cost.** None.

**Test.** `test_the_page_works_behind_a_proxy_that_respells_its_queries`, in `tests/reported/test_live_page.py`.
