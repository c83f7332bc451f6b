package io.tidemark.engine.plan;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapGate;
import io.tidemark.engine.Storage;
import io.tidemark.engine.lookup.TableSource;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.Upload;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Copies a data file's live rows with our own writer, for readers that would get wrong rows from the file itself. A copy
 * has field ids and every column, and lasts as long as some instant may have just those rows of the file.
 */
public record FileCopies(Storage context, TableSource source, TableState state) {
    private static final long GROUP_BYTES = 16 << 20;

    public record Copy(String location, long size, int rows) {}

    /** Only the first call for these rows writes, whichever server makes it. */
    public Copy of(DataFile file, RoaringBitmap dead) {
        String location = PlanObjects.inAStoreInUse(context, PlanObjects.copy(state, file, dead));
        long size = context.store().stat(location).map(ObjectInfo::size).orElseGet(() -> write(file, dead, location));
        return new Copy(location, size, file.rows() - dead.getCardinality());
    }

    private long write(DataFile file, RoaringBitmap dead, String location) {
        List<Column> columns = state.schema().columns();
        long heap = 2 * Math.min(file.source().size(), GROUP_BYTES) + ParquetWriter.pageBytes(columns, file.rows());
        long size = HeapGate.during(
                context.scheduler(), heap, "a copy of " + file.source().location(), () -> {
                    try (Upload upload = context.store().upload(location)) {
                        ParquetWriter writer = new ParquetWriter(columns, upload, GROUP_BYTES);
                        context.parquet()
                                .open(file.source())
                                .rowsSkipping(columns, dead::contains)
                                .forEachRemaining(row -> {
                                    // A dead row comes with no values.
                                    if (row.length > 0) {
                                        writer.write(row);
                                    }
                                });
                        ParquetSource written = writer.finish(location);
                        upload.finish();
                        return written.size();
                    }
                });
        if (!PlanObjects.keepIfCurrent(context, source, List.of(location))) {
            throw ErrorCode.EXPIRED.error("The rows of " + file.source().location() + " have expired");
        }
        return size;
    }
}
