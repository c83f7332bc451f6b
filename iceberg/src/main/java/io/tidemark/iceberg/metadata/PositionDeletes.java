package io.tidemark.iceberg.metadata;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.store.ObjectInfo;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.roaringbitmap.RoaringBitmap;

/** Iceberg's position delete files, and the deletion vectors of its third format version. */
public final class PositionDeletes {
    private static final List<Column> COLUMNS = IcebergSchemas.columnsOf(
            new org.apache.iceberg.Schema(MetadataColumns.DELETE_FILE_PATH, MetadataColumns.DELETE_FILE_POS));

    private PositionDeletes() {}

    public static byte[] encode(String dataPath, RoaringBitmap positions) {
        return encode(new TreeMap<>(Map.of(dataPath, positions)));
    }

    /** The positions by data file path. */
    static byte[] encode(SortedMap<String, RoaringBitmap> deleted) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(COLUMNS, bytes);
        deleted.forEach((path, positions) ->
                positions.forEach((int position) -> writer.write(new Object[] {path, (long) position})));
        writer.finish(deleted.firstKey());
        return bytes.toByteArray();
    }

    /** The deleted positions by data file path. */
    public static Map<String, RoaringBitmap> read(DeleteFile file, StoreFileIO io, ParquetFiles parquet) {
        if (file.content() != FileContent.POSITION_DELETES) {
            throw unreadable(file, "it holds equality deletes. Apply them first, as with Spark's rewrite_data_files");
        }
        Map<String, RoaringBitmap> deleted = new HashMap<>();
        BiConsumer<String, Long> add = (path, position) ->
                deleted.computeIfAbsent(path, _ -> new RoaringBitmap()).add(Math.toIntExact(position));
        switch (file.format()) {
            case PUFFIN ->
                PositionDeleteIndex.deserialize(
                                io.read(file.location(), file.contentOffset(), file.contentSizeInBytes()), file)
                        .forEach(position -> add.accept(file.referencedDataFile(), position));
            case PARQUET ->
                parquet.open(parquet.inspectOwn(io.locate(file.location()), file.fileSizeInBytes()))
                        .rows(COLUMNS)
                        .forEachRemaining(row -> add.accept((String) row[0], (Long) row[1]));
            default -> throw unreadable(file, "only Parquet delete files are supported");
        }
        return deleted;
    }

    /** The data files that one of Tidemark's own delete files names. */
    static Set<String> pathsIn(ParquetFiles parquet, ObjectInfo file) {
        return pathsIn(parquet, parquet.inspectOwn(file.location(), file.size()));
    }

    public static Set<String> pathsIn(ParquetFiles parquet, ParquetSource file) {
        Set<String> paths = new HashSet<>();
        parquet.open(file).rows(COLUMNS.subList(0, 1)).forEachRemaining(row -> paths.add((String) row[0]));
        return paths;
    }

    private static TidemarkException unreadable(ContentFile<?> file, String reason) {
        return ErrorCode.INVALID.error("Cannot read " + file.location() + ": " + reason);
    }
}
