/** Which table has each name, as one log for all names. */
package io.tidemark.timeline.catalog;
