package io.tidemark.engine.lookup;

import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.task.Task;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.store.MemoryStore;
import java.io.ByteArrayOutputStream;
import java.util.Iterator;
import java.util.List;

/** Reads rows by their positions, for a large lookup. They come back in the order of the pieces. */
public record FetchRows(List<Column> columns, List<Piece> pieces) implements Task<FetchRows.Fetched> {
    @SuppressWarnings("ArrayRecordComponent")
    public record Piece(ParquetSource file, int[] positions) {}

    /** The rows as a Parquet file, which is never stored. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Fetched(ParquetSource file, byte[] bytes) {
        Iterator<Object[]> rows(Scheduler scheduler, List<Column> columns) {
            MemoryStore memory = new MemoryStore();
            memory.put(file.location(), bytes);
            return new ParquetFiles(memory, scheduler, new ReadCache(scheduler, 0))
                    .open(file)
                    .rows(columns);
        }
    }

    @Override
    public Fetched run(NodeContext node) {
        ParquetFiles files = node.parquet();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(columns, bytes);
        node.scheduler()
                .map(
                        pieces,
                        ReadWorkers.parallelism(node.store()),
                        piece -> files.fetch(piece.file(), columns, piece.positions()))
                .forEach(rows -> rows.forEach(writer::write));
        return new Fetched(writer.finish("fetched.parquet"), bytes.toByteArray());
    }

    @Override
    public Class<Fetched> resultType() {
        return Fetched.class;
    }
}
