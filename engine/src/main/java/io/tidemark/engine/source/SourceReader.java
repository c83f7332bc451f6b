package io.tidemark.engine.source;

import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** Reads one source's manifests and files. Throws {@code invalid} for what cannot be honoured. */
public interface SourceReader {
    List<SourceManifest> manifests(String listing);

    /** The live entries that have rows. */
    List<SourceFile> files(SourceManifest manifest);

    /** Those that the manifest's own snapshot added. Writers list them first, so it seldom decodes the rest. */
    List<SourceFile> addedFiles(SourceManifest manifest);

    /** Reads the footer of a file of rows or of equality deletes, and binds its fields. */
    ParquetSource inspect(SourceFile file, Schema schema);

    /** What a file of position deletes holds, by the location of the data file. */
    Map<String, RoaringBitmap> positions(SourceFile deletes);

    /** Also those that the source has dropped, since equality deletes on them still apply. */
    List<Column> columns(List<Integer> ids);
}
