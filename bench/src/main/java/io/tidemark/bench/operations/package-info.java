/** Times what users call, through Java, HTTP and the command line. */
package io.tidemark.bench.operations;
