/** Brings what earlier releases have stored up to date. The engine knows it only as its {@code Migrations}. */
package io.tidemark.migrate;
