# A lost layout was replaced by another

**Found by** an outside test that deleted single objects.

**How it showed.** With `layout/descriptor` gone, a node recorded a layout with no log store, served the cluster as empty, and from then on refused the real layout.

**Cause.** An absent descriptor was taken for a new cluster.

**Fix.** It is `damaged`, with its name, if the stores hold any of a cluster's own objects. A claim alone is still a first start that was cut short, and a user's own `tables/` folder is no sign. The main store of a cluster with
further stores always has a mark in `layout/marks/`, even when all else is elsewhere.

**Cost.** Five listings when a cluster is set up. A cluster with one store no longer mends this loss by itself, since it cannot know that it had only one.

**Tests.** `TenancyTest.aLostDescriptorIsDamageEvenIfTheMainStoreHoldsNoTable` and `aLostLayoutIsDamageButAUsersOwnFoldersAreNot`.
