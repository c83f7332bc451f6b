# The simulation took any pin for a build's cut

**Found by** a review of the final check. The product was right, but two of its rules could have been broken unnoticed.

**Cause.** The record does not name its cut, so `Readiness` accepted the pin of any merge, fold or payment since the backfill. And no seed comes near the bound of 1,024 files, so nothing could show that the bound was kept.

**Fix.** The sequencer logs the start of each closing payment at debug level, and the check accepts only the last of them. The mutations of the bound lower it in the product and in the check, and then take it out of the product.

We first tried to tell the pin from the records under it. A closing payment has none if there was no debt or if another payment came first. Storing the cut would have changed a format for the sake of a test.

**Cost.** One debug line for each closing payment. `MutationsTest` now compiles the groundwork of each mutation too, which it had left out.

**Tests.** The mutations `final-own-cut`, `final-files` and `final-rows`, each caught within 25 seeds.
