/** How servers learn where a log ends from each other, with no request to the store. See docs/freshness.md. */
package io.tidemark.engine.cluster.panel;
