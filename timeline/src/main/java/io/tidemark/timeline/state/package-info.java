/** A table's immutable state. */
package io.tidemark.timeline.state;
