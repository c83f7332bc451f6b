package io.tidemark.format.parquet;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.Origin;
import io.tidemark.store.Locations;
import org.jspecify.annotations.Nullable;

/**
 * Everything needed to read one Parquet file and to notice that it changed.
 *
 * @param etag set for files taken in place, which others could overwrite
 * @param footerLength the bytes from the start of the footer to the end of the file
 * @param digest of all the bytes of a file taken in place, once something has read them
 */
public record ParquetSource(
        String location,
        long size,
        @Nullable String etag,
        int footerLength,
        int footerChecksum,
        int rows,
        Binding binding,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String digest)
        implements Origin {
    public ParquetSource(
            String location,
            long size,
            @Nullable String etag,
            int footerLength,
            int footerChecksum,
            int rows,
            Binding binding) {
        this(location, size, etag, footerLength, footerChecksum, rows, binding, null);
    }

    /** Whether the file lies among its owner's, where Tidemark changes and deletes nothing. */
    public boolean outsideStore() {
        return Locations.isUri(location);
    }

    public ParquetSource withBinding(Binding other) {
        return new ParquetSource(location, size, etag, footerLength, footerChecksum, rows, other, digest);
    }

    public ParquetSource withIdentity(String newEtag, String newDigest) {
        return new ParquetSource(location, size, newEtag, footerLength, footerChecksum, rows, binding, newDigest);
    }
}
