/** How long this process has known things, by its own clock alone. */
package io.tidemark.engine.ages;
