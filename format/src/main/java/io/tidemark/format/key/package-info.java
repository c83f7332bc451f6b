/** The order-preserving byte encoding of keys, which every path shares. */
package io.tidemark.format.key;
