/** What the commands share: finding the cluster, the terminal, and output for people and scripts. */
package io.tidemark.cli.common;
