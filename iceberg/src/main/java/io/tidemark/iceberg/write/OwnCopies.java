package io.tidemark.iceberg.write;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapGate;
import io.tidemark.engine.Storage;
import io.tidemark.format.parquet.GeoNotes;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.schema.Column;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Upload;
import io.tidemark.timeline.state.TableHeader;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.TableProperties;
import org.roaringbitmap.RoaringBitmap;

/**
 * Copies the files that a client wrote for a commit. A client deletes them if it takes its commit for failed, which a proxy's
 * error can make it do after the commit has landed. A file that some reader would get wrong is written anew.
 *
 * @param deletesAfter503 the client does that after a common error, and not only after a rare one
 */
record OwnCopies(Storage context, TableHeader table, boolean deletesAfter503) {
    private static final int PARALLEL_COPIES = 8;
    private static final int LONGEST_NAME = 100;
    private static final int READ_BYTES = 4 << 20;
    private static final long MOST_BYTES_IN_MEMORY = 64 << 20;
    private static final long GROUP_BYTES = Math.clamp(HeapGate.CAPACITY / 4, 1 << 20, ParquetWriter.GROUP_BYTES);
    /** The pages that are read, the row group that is written, and the upload's parts. */
    private static final int COPIES_OF_A_GROUP = 3;

    /**
     * The files to commit, in the same order.
     *
     * @param dropped by location, the rows to leave out
     */
    List<ParquetSource> inPlaceOf(List<ParquetSource> files, Map<String, RoaringBitmap> dropped) {
        return context.scheduler().map(files, PARALLEL_COPIES, file -> {
            RoaringBitmap rows = dropped.getOrDefault(file.location(), new RoaringBitmap());
            return atRisk(file) || !rows.isEmpty() ? copyOf(file, rows) : file;
        });
    }

    /** The fields that any of a keyed table's new files lacks, if its copy was written anew and has nulls in their place. */
    List<Column> filledIn(List<ParquetSource> files, List<ParquetSource> copies) {
        if (!table.schema().keyed()) {
            return List.of();
        }
        List<ParquetSource> rewritten = IntStream.range(0, files.size())
                .filter(i -> files.get(i).footerChecksum() != copies.get(i).footerChecksum())
                .mapToObj(files::get)
                .toList();
        return context.scheduler().map(rewritten, PARALLEL_COPIES, this::lackedBy).stream()
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    private List<Column> lackedBy(ParquetSource file) {
        return context.parquet().open(file).lacking(table.schema().columns());
    }

    /** Other files from outside the store were there before the commit, so its failure does not delete them. */
    private boolean atRisk(ParquetSource file) {
        return !file.outsideStore()
                || (table.properties().get(TableProperties.WRITE_DATA_LOCATION) instanceof String folder
                        && (deletesAfter503 || isBelow(folder, file)));
    }

    private static boolean isBelow(String folder, ParquetSource file) {
        return file.location().startsWith(IcebergPaths.toUri(folder).replaceFirst("/*$", "/"));
    }

    private ParquetSource copyOf(ParquetSource file, RoaringBitmap dropped) {
        // Cleanup treats it as it does the client's files, so it goes if it is never committed.
        String location = new TablePaths(table.id()).incoming() + "copies/"
                + context.scheduler().uniqueName() + "-" + nameOf(file);
        if (!dropped.isEmpty() || context.parquet().misleadsOthers(file)) {
            return rewrite(file, dropped, location);
        }
        ObjectInfo original = new ObjectInfo(file.location(), file.size(), Objects.requireNonNull(file.etag()));
        if (!context.store().copyWithin(original, location)) {
            inTurn(file, Math.min(2 * file.size(), MOST_BYTES_IN_MEMORY), () -> stream(file, location));
        }
        ObjectInfo copy = context.store()
                .stat(location)
                .filter(stored -> stored.size() == file.size())
                .orElseThrow(
                        () -> ErrorCode.UNAVAILABLE.error("The store did not keep the copy of " + file.location()));
        ParquetSource source = new ParquetSource(
                location,
                file.size(),
                copy.etag(),
                file.footerLength(),
                file.footerChecksum(),
                file.rows(),
                file.binding(),
                file.digest());
        context.parquet().noteCopy(file, source);
        return source;
    }

    /** The end of its name, in characters that every store takes. */
    private static String nameOf(ParquetSource file) {
        String name = file.location().substring(file.location().lastIndexOf('/') + 1);
        return name.substring(Math.max(0, name.length() - LONGEST_NAME)).replaceAll("[^A-Za-z0-9._-]", "_");
    }

    private ParquetSource rewrite(ParquetSource file, RoaringBitmap dropped, String location) {
        List<Column> columns = table.schema().columns();
        long bytes = COPIES_OF_A_GROUP * Math.min(2 * file.size(), GROUP_BYTES)
                + ParquetWriter.pageBytes(columns, file.rows());
        return inTurn(file, bytes, () -> {
            try (Upload upload = context.store().upload(location)) {
                ParquetWriter writer = new ParquetWriter(columns, upload, GROUP_BYTES);
                ParquetReader reader = context.parquet().openForCopy(file);
                Iterator<Object[]> rows = reader.rows(columns);
                for (int position = 0; rows.hasNext(); position++) {
                    Object[] row = rows.next();
                    if (!dropped.contains(position)) {
                        writer.write(row);
                    }
                }
                GeoNotes geometries = new GeoNotes(columns);
                geometries.add(reader);
                ParquetSource written = writer.finish(location, geometries.common());
                upload.finish();
                return written;
            }
        });
    }

    private boolean stream(ParquetSource file, String location) {
        ObjectStore store = context.store();
        try (Upload upload = store.upload(location)) {
            for (long offset = 0; offset < file.size(); offset += READ_BYTES) {
                byte[] bytes = store.read(
                        new Slice(file.location(), offset, Math.min(READ_BYTES, file.size() - offset)), file.etag());
                upload.write(bytes, 0, bytes.length);
            }
            upload.finish();
        }
        return true;
    }

    private <T> T inTurn(ParquetSource file, long bytes, Supplier<T> work) {
        return HeapGate.during(context.scheduler(), bytes, "a copy of " + file.location(), work);
    }
}
