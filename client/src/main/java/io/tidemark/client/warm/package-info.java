/** Gets rarely run code compiled before it matters. */
package io.tidemark.client.warm;
