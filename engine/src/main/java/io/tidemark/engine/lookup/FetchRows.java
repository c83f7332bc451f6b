package io.tidemark.engine.lookup;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.ReadCache;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.Storage;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.store.MemoryStore;
import java.io.ByteArrayOutputStream;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads rows by their positions, for a large lookup. They come back in the order of the pieces. */
public record FetchRows(List<Column> columns, List<Piece> pieces) implements StorageTask<FetchRows.Fetched> {
    /** If the rows take more, the task fails, and the server finds out how many fit. */
    private static final long MOST_BYTES = 2 * Portions.MOST_BYTES;

    @SuppressWarnings("ArrayRecordComponent")
    public record Piece(
            ParquetSource file,
            int[] positions,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String map) {}

    /** The rows as a Parquet file, which is never stored. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Fetched(ParquetSource file, byte[] bytes) {
        Iterator<Object[]> rows(Scheduler scheduler, List<Column> columns, ReadRoom pages) {
            MemoryStore memory = new MemoryStore();
            memory.put(file.location(), bytes);
            return new ParquetFiles(memory, scheduler, new ReadCache(scheduler, 0))
                    .open(file)
                    .rows(columns.stream().map(Column::withoutPath).toList(), pages);
        }
    }

    @Override
    public Fetched run(Storage node) {
        try (ReadRoom task = ReadRoom.eagerIn(node.scheduler().heap())) {
            return fetch(node, task.part(MOST_BYTES));
        }
    }

    private Fetched fetch(Storage node, ReadRoom room) {
        ParquetFiles files = node.parquet();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(columns, bytes);
        node.scheduler()
                .map(
                        pieces,
                        ReadWorkers.parallelism(node.store()),
                        piece -> files.fetch(piece.file(), piece.map(), columns, piece.positions(), room))
                .forEach(rows -> rows.forEach(writer::write));
        return new Fetched(writer.finish("fetched.parquet"), bytes.toByteArray());
    }

    @Override
    public Class<Fetched> resultType() {
        return Fetched.class;
    }
}
