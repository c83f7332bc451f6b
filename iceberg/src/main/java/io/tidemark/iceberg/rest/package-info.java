/** The routes and errors of the REST catalog protocol. */
package io.tidemark.iceberg.rest;
