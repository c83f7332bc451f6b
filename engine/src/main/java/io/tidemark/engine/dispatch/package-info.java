/** Leasing tasks to workers. */
package io.tidemark.engine.dispatch;
