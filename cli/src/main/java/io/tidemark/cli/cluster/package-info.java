/** The commands that start and stop a local cluster. */
package io.tidemark.cli.cluster;
