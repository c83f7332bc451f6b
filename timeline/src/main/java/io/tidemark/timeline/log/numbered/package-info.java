/**
 * The log of release 0.5.0, in which rival sequencers put the same names. A table keeps it until it reaches feature level 6.
 * Nothing else needs this package, so it can go once no supported upgrade begins below that level.
 */
package io.tidemark.timeline.log.numbered;
