package io.tidemark.engine.repair;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapGate;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.compaction.Compactor;
import io.tidemark.engine.job.Term;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.health.Standing;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats the compactions whose outputs were lost with a retired store, as long as their inputs are retained. */
public record LostOutputs(Term term) {

    private static final Logger LOG = LoggerFactory.getLogger(LostOutputs.class);

    /** The oldest come first, since an output may be a later one's input. */
    public void remake() {
        ObjectStore store = term.node().store();
        if (!store.health().standings().contains(Standing.RETIRED)) {
            return;
        }
        TableState state = term.confirmedState();
        new TreeMap<>(SoundInputs.byCompaction(state))
                .forEach((instant, inputs) -> state.files().addedAt(instant).stream()
                        .filter(output ->
                                store.health().standingOf(output.source().location()) == Standing.RETIRED
                                        && store.stat(output.source().location())
                                                .isEmpty())
                        .forEach(output -> remake(output, state, state.filesOf(inputs))));
    }

    /** Newest first. A compaction wrote the columns of its time, and an own table only appends others. */
    private static Stream<Schema> recentSchemas(TableState state) {
        Schema now = state.schema();
        int columns = now.columns().size();
        int mostAdded = state.history().values().stream()
                .filter(event -> event.kind() == Event.Kind.ADD_COLUMN)
                .mapToInt(event -> event.detail().split(", ", -1).length)
                .sum();
        return IntStream.rangeClosed(0, Math.min(mostAdded, columns - 1))
                .mapToObj(added -> now.withColumns(now.columns().subList(0, columns - added)));
    }

    private void remake(DataFile lost, TableState state, List<DataFile> inputs) {
        ParquetSource output = lost.source();
        long survivors =
                Objects.requireNonNull(state.history().get(lost.addedAt())).rows();
        try {
            if (HeapGate.during(
                    term.scheduler(),
                    Math.min(2 * output.size(), ParquetWriter.GROUP_BYTES),
                    output.location(),
                    () -> recentSchemas(state)
                            .anyMatch(
                                    schema -> new Compactor(term.node()).rewriteAs(lost, survivors, schema, inputs)))) {
                LOG.warn("{} was lost, and has been written again from its inputs", output.location());
            }
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.UNAVAILABLE) {
                throw e;
            }
            LOG.warn("Cannot write {} again. {}", output.location(), e.getMessage());
        }
    }
}
