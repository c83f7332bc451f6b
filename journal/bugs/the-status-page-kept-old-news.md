# The status page kept old news

**Found by** an outside test of the page in Chromium.

**How it showed.** After a build's limit was lowered, the page promised 3 minutes where 35 were left. Its bar said 22% where the command said 29%. Banners with nodes' names stayed after the token was revoked,
and a dead server's page went on calling nodes "up".

**Cause.** The rate was an average over readings from before the limit, as in the command's own bar. The page's bar mixed in a guess at the merge. Only the main part of the page was hidden or dimmed.

**Fix.** A new limit discards the readings, caps the rate and is shown. The bar shows the rows that its label counts. The banners hide with the rest, a node's state becomes "not known"
when a refresh fails or hangs, and the warning stays in view.

**Cost.** None.

**Test.** `StatusPageTest` and `ProgressBarTest`.
