/** Rows in the forms that users send and receive: CSV, JSON, JSON Lines and Parquet. */
package io.tidemark.format.text;
