/** Which writes to a key take effect. See journal/decisions/late-rows-are-ignored-at-their-commit.md. */
package io.tidemark.engine.merge;
