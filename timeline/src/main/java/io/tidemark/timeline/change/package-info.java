/** The pure state machine: one file for each kind of record, with no clock, thread or I/O. */
package io.tidemark.timeline.change;
