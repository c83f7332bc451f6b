/** Old receipts of files, which lie on the store so that no heap grows with them. */
package io.tidemark.engine.receipts;
