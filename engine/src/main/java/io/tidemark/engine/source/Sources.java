package io.tidemark.engine.source;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The catalogs that a node was started with, and the means to read their tables. It never writes to them. */
public interface Sources {
    /** The least mean gap between a node's looks at one table. However many reads there are, the catalog has others to serve. */
    Duration GAP_OF_LOOKS = Duration.ofMillis(20);

    /** Between two looks at a table that nobody writes or reads. */
    Duration GAP_WHILE_IDLE = Duration.ofSeconds(30);

    Sources NONE = new Sources() {
        @Override
        public SourceHead look(SourceName name) {
            throw unable();
        }

        @Override
        public SourceReader reader(String layout, ObjectStore store, Scheduler scheduler, ReadCache cache) {
            throw unable();
        }

        private TidemarkException unable() {
            return ErrorCode.UNAVAILABLE.error("This node cannot read Iceberg tables");
        }
    };

    /**
     * Sees every commit that the catalog acknowledged before this call. Throws {@code unavailable} if the catalog is
     * away, {@code not_found} if it has no such table, and {@code invalid} if the table cannot be followed.
     */
    SourceHead look(SourceName name);

    /** The {@linkplain SourceHead#mark mark} of a {@link #look}, for a source that seldom changes. Its metadata need not be in memory. */
    default String mark(SourceName name) {
        return look(name).mark();
    }

    /** What another node needs to {@link #recall} that mark. Empty if it is not the last one seen, or the catalog names no versions. */
    default Optional<String> versionWith(SourceName name, String mark) {
        return Optional.empty();
    }

    /** Lets {@link #mark} give this one for as long as the catalog shows that version. */
    default void recall(SourceName name, String mark, String version) {}

    /** Whether a {@link #look} would read the source's whole metadata where a {@link #mark} need not. It makes no request. */
    default boolean needsWholeLoad(SourceName name) {
        return false;
    }

    /** Needs no catalog, and makes no request. The layout is that of a {@link SourceHead}. */
    SourceReader reader(String layout, ObjectStore store, Scheduler scheduler, ReadCache cache);

    /** Looks for signs that a source has overwritten the lists of the snapshot that a table has. One thread at a time uses it. */
    interface OverwriteWatch {
        /** Makes a few requests, however large the table. */
        boolean findsASign(TableState table);

        /** A comparison has found no difference after a sign. */
        void noteFalseAlarm();
    }

    /** For one table. Empty if a look notices such a change anyway. */
    default Optional<OverwriteWatch> watch(SourceName name) {
        return Optional.empty();
    }

    /** As {@link SourceHead#mayHaveMisread}, as far as the table alone can tell. It makes no request. */
    default boolean mayHaveMisread(TableState table) {
        return false;
    }

    /** Whether a live file has a time from its partition that names no zone. It makes no request. */
    default boolean hasTimeWithNoZone(TableState table, DataFile file) {
        return false;
    }

    /** Of the catalogs, in order. */
    default List<String> names() {
        return List.of();
    }

    /** The part of these that reads Iceberg's catalogs. */
    default Sources catalogs() {
        return this;
    }

    /** Those of a table's own manifests and delete files that name a file outside the store which the state lacks. */
    default List<String> namingOtherFiles(List<ObjectInfo> metadata, TableState state, ParquetFiles parquet) {
        return List.of();
    }
}
