/** Self-contained work for workers. */
package io.tidemark.engine.task;
