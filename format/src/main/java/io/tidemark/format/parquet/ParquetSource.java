package io.tidemark.format.parquet;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.Origin;
import io.tidemark.format.parquet.identity.BlockSums;
import io.tidemark.format.schema.Partition;
import io.tidemark.store.Locations;
import org.jspecify.annotations.Nullable;

/**
 * Everything needed to read one Parquet file and to notice that it changed.
 *
 * @param etag set for files taken in place, which others could overwrite
 * @param footerLength the bytes from the start of the footer to the end of the file
 * @param digest of all the bytes of a file taken in place, once something has read them
 * @param blockSums where the {@link BlockSums} of a large file are stored, or {@link #NEEDS_NO_SUMS}
 */
public record ParquetSource(
        String location,
        long size,
        @Nullable String etag,
        int footerLength,
        int footerChecksum,
        int rows,
        Binding binding,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String digest,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String blockSums)
        implements Origin {
    /** For a file whose pages have checksums, or that is small enough for its readers to take them. */
    public static final String NEEDS_NO_SUMS = "";

    private static final long BYTES_BESIDE_LOCATION = 240;

    public ParquetSource(
            String location,
            long size,
            @Nullable String etag,
            int footerLength,
            int footerChecksum,
            int rows,
            Binding binding,
            @Nullable String digest) {
        this(location, size, etag, footerLength, footerChecksum, rows, binding, digest, null);
    }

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
        return new ParquetSource(location, size, etag, footerLength, footerChecksum, rows, other, digest, blockSums);
    }

    public ParquetSource inPartition(@Nullable Partition ofAllRows) {
        return withBinding(binding.withPartition(ofAllRows));
    }

    public ParquetSource withIdentity(String newEtag, String newDigest) {
        String sums = newDigest.equals(digest) ? blockSums : null;
        return new ParquetSource(location, size, newEtag, footerLength, footerChecksum, rows, binding, newDigest, sums);
    }

    public ParquetSource withBlockSums(String sums) {
        return new ParquetSource(location, size, etag, footerLength, footerChecksum, rows, binding, digest, sums);
    }

    public @Nullable String storedSums() {
        return NEEDS_NO_SUMS.equals(blockSums) ? null : blockSums;
    }

    /** Each one that is decoded from a page of files has texts of its own. */
    @Override
    public long heapBytes() {
        return BYTES_BESIDE_LOCATION + location.length();
    }
}
