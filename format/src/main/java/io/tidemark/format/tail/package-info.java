/** The record keys that commits carry, and the merged index of those that are not yet settled. */
package io.tidemark.format.tail;
