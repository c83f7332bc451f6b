package io.tidemark.engine.cleanup;

import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.state.ReceiptKey;
import org.jspecify.annotations.Nullable;

/** Tells a file that was taken in place from another that has its path now. The path is a digest, since it may hold values. */
public record FileVersion(
        long path,
        @Nullable String etag,
        long size,
        int footerChecksum,
        @Nullable String digest) {

    public static final int UNREAD_FOOTER = 0;

    private static final long NO_SIZE = -1;

    public static FileVersion of(ParquetSource file) {
        return new FileVersion(pathOf(file.location()), file.etag(), file.size(), file.footerChecksum(), file.digest());
    }

    /** Its footer is not read, so any other ETag will leave it in doubt. */
    public static FileVersion asListed(ObjectInfo file) {
        return new FileVersion(pathOf(file.location()), file.etag(), file.size(), UNREAD_FOOTER, null);
    }

    /** Says that the rows of this path were given up, whatever other versions it has. */
    public static FileVersion givenUp(String location) {
        return new FileVersion(pathOf(location), null, NO_SIZE, UNREAD_FOOTER, null);
    }

    /** Whether it may be of another file than the table took. */
    public boolean wasOnlyListed() {
        return footerChecksum == UNREAD_FOOTER;
    }

    public boolean marksALoss() {
        return size == NO_SIZE;
    }

    public static long pathOf(String location) {
        return ReceiptKey.of(location).high();
    }
}
