# A nameless library got the latest snapshot

**Found by** reading, and then shown by `caveats/99`. A gateway removed PyIceberg's cookies and both headers that name it. Its plan then had rows that came after its handle was loaded.

**Cause.** Its request was that of a plain HTTP client, for which the protocol means the latest snapshot.

| Option | Verdict |
| --- | --- |
| Refuse every such request | It breaks the protocol for a client that has no handle. |
| Offer a nameless client no plans | A nameless PyIceberg would plan for itself, and meet its own faults. |
| A header from the configuration | That gateway removes it too. |
| **A word in the prefix** | Chosen. Only a library reads the configuration, and no gateway drops a part of the path. |

**Fix.** From level 7 a client that does not name itself gets the word `unnamed` in its prefix. Its plan is refused if it has neither a snapshot nor a cookie.

**Cost.** The paths of every such client change, also of those that never ask for a plan.

**Test.** `IcebergCatalogTest.aLibraryWithNoNameAndNoCookie…`, and the script.
