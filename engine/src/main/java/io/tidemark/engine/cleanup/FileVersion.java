package io.tidemark.engine.cleanup;

import io.tidemark.core.Since;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.timeline.state.ReceiptKey;
import org.jspecify.annotations.Nullable;

/** Tells a file that was taken in place from another that has its path now. The path is a digest, since it may hold values. */
@Since(FileVersion.FEATURE_LEVEL)
public record FileVersion(
        long path,
        @Nullable String etag,
        long size,
        int footerChecksum,
        @Nullable String digest) {
    static final int FEATURE_LEVEL = 5;

    public static FileVersion of(ParquetSource file) {
        return new FileVersion(pathOf(file.location()), file.etag(), file.size(), file.footerChecksum(), file.digest());
    }

    public static long pathOf(String location) {
        return ReceiptKey.of(location).high();
    }
}
