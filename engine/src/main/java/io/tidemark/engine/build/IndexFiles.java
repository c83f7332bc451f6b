package io.tidemark.engine.build;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.parquet.FooterPacks;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.RunUse;
import io.tidemark.format.run.RunWriter;
import io.tidemark.store.Slice;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the entries of some files.
 *
 * @param riders other builds that get their entries from the same pass. One that fails is left out of the result.
 * @param footerPacks where some of the files' footers may be
 */
public record IndexFiles(
        IndexSpec index,
        List<ParquetSource> files,
        Purpose purpose,
        Output output,
        @Nullable List<Rider> riders,
        @Nullable List<String> footerPacks)
        implements WritingTask<Shards>, StoresByField {
    private static final Logger LOG = LoggerFactory.getLogger(IndexFiles.class);

    /** Counts rows when their task starts, so the excess over a build's rows is what it did twice. */
    public static final String BACKFILL_ROWS = "tidemark.backfill.rows";

    /** What the entries are for. */
    public enum Purpose {
        /** An input for a backfill's merge. */
        PIECE,
        /** The same for a large backfill. */
        PIECE_OF_MANY,
        /** All of a backfill's segment, which needs no merge. */
        SEGMENT,
        /** A run for files that came after the plan. */
        LATER_FILES
    }

    public record Rider(IndexSpec index, Purpose purpose, Output output) {}

    public IndexFiles(IndexSpec index, List<ParquetSource> files, Purpose purpose, Output output) {
        this(index, files, purpose, output, null, null);
    }

    @Override
    public Shards run(NodeContext node) {
        Map<IndexSpec, Rider> all = new LinkedHashMap<>(Map.of(index, new Rider(index, purpose, output)));
        Objects.requireNonNullElse(riders, List.<Rider>of()).forEach(rider -> all.put(rider.index, rider));
        if (purpose == Purpose.PIECE_OF_MANY) {
            PieceExchange.greetKeepers(node);
        }
        Map<Long, Shards> written = new TreeMap<>();
        try (RunWriter.Pass pass = node.runWriter()
                .pass(
                        files,
                        footerPacks == null ? FooterPacks.NONE : new FooterPacks(footerPacks),
                        List.copyOf(all.keySet()))) {
            Map<Long, CompletableFuture<Shards>> storing = new TreeMap<>();
            for (IndexSpec next : pass.order()) {
                storing.put(next.id(), write(node, pass, Objects.requireNonNull(all.get(next))));
            }
            storing.forEach((id, shards) -> {
                try {
                    written.put(id, node.scheduler().await(shards));
                } catch (TidemarkException e) {
                    if (id == index.id()) {
                        throw e;
                    }
                    LOG.debug("Index {} leaves a shared pass: {}", id, e.getMessage());
                }
            });
        }
        Shards own = Objects.requireNonNull(written.remove(index.id()));
        return new Shards(own.list(), own.keeper(), written.isEmpty() ? null : written);
    }

    private CompletableFuture<Shards> write(NodeContext node, RunWriter.Pass pass, Rider wanted) {
        if (wanted.purpose != Purpose.LATER_FILES) {
            node.metrics()
                    .counter(BACKFILL_ROWS)
                    .increment(files.stream().mapToLong(ParquetSource::rows).sum());
        }
        RunUse use = switch (wanted.purpose) {
            case PIECE -> RunUse.PIECE;
            case PIECE_OF_MANY -> RunUse.PIECE_OF_MANY;
            case SEGMENT, LATER_FILES -> RunUse.FINAL;
        };
        return pass.index(wanted.index, use, wanted.output.names(node, "run"))
                .thenApply(shards -> new Shards(
                        shards, use == RunUse.FINAL ? null : node.pieces().url()));
    }

    @Override
    public Stream<Slice> outputsIn(Shards written) {
        return written.slices();
    }

    @Override
    public String subject() {
        return "IndexFiles for index " + index.id();
    }

    @Override
    public Class<Shards> resultType() {
        return Shards.class;
    }
}
