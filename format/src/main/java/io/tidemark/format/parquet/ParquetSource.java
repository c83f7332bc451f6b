package io.tidemark.format.parquet;

import org.jspecify.annotations.Nullable;

/**
 * Everything needed to read one Parquet file and to notice that it changed.
 *
 * @param etag set for files taken in place, which others could overwrite
 * @param footerLength the bytes from the start of the footer to the end of the file
 */
public record ParquetSource(
        String location,
        long size,
        @Nullable String etag,
        int footerLength,
        int footerChecksum,
        int rows,
        Binding binding) {}
