/** The routes of the public API, which turn requests into calls on the engine. */
package io.tidemark.node.api;
