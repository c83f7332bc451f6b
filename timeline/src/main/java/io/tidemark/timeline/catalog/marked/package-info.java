/** The catalog as release 0.5.0 keeps it, in markers. All of this goes once no node can meet one of that release. */
package io.tidemark.timeline.catalog.marked;
