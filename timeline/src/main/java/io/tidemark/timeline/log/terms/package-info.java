/** The log in which each sequencer's term has names of its own. docs/architecture.md explains it, and journal/models checks it. */
package io.tidemark.timeline.log.terms;
