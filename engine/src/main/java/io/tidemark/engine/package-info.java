/** What servers and workers share. */
package io.tidemark.engine;
