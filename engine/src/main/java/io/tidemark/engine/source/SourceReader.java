package io.tidemark.engine.source;

import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.SourceSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reads one source's lists of files, and the files. It believes no count that a writer gives. It throws {@code invalid} for
 * what cannot be honoured. A listing is that of a {@link SourceSnapshot}.
 */
public interface SourceReader extends DeleteRule {
    /** What one snapshot changed from any other. Empty if that may be more than {@code most} entries, or cannot be told. */
    Optional<Difference> changes(SourceSnapshot from, SourceSnapshot to, int most);

    /** Together they hold every data file and delete file of the snapshot. */
    List<SourcePart> parts(String listing);

    /** Up to so many parts that have this one's files in its order, and are only for {@link #files}. */
    default List<SourcePart> divide(SourcePart part, int pieces) {
        return List.of(part);
    }

    /** By location, the number of the commit that added each of a snapshot's data files after this one, as far as the source tells. */
    default Map<String, Long> addedAfter(long sequence, String listing) {
        return Map.of();
    }

    /** It stops after the first file that fails the test. */
    List<SourceFile> files(SourcePart part, Predicate<SourceFile> goesOn);

    /** One share of the snapshot's data files. It checks the methods above, so it takes nothing from them or from a cache. */
    Census census(String listing, int share, int shares);

    /** Reads the footer of a file of rows or of equality deletes, and binds its fields. */
    ParquetSource inspect(SourceFile file, Schema schema);

    /** What a file of position deletes holds, by the {@linkplain Provenance#nameOf name} of the data file. */
    Map<String, RoaringBitmap> positions(SourceFile deletes);

    /** Also those that the source has dropped, since equality deletes on them still apply. */
    List<Column> columns(List<Integer> ids);
}
