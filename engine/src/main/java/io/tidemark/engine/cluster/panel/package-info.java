/** How servers learn where a log ends from each other, with no request to the store. See docs/architecture.md. */
package io.tidemark.engine.cluster.panel;
