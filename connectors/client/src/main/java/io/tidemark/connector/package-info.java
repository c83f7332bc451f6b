/** What the connectors of query engines share: asking which indexes a table has, and where the rows of a filter are. */
package io.tidemark.connector;
