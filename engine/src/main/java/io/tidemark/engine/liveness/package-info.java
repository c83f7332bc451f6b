/** Which rows are live at an instant: the rule that scans, lookups and settling share. */
package io.tidemark.engine.liveness;
