package io.tidemark.engine.repair;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapGate;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.compaction.Compactor;
import io.tidemark.engine.job.Term;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.health.Standing;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.TreeMap;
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
                        .map(DataFile::source)
                        .filter(output -> store.health().standingOf(output.location()) == Standing.RETIRED
                                && store.stat(output.location()).isEmpty())
                        .forEach(output -> remake(output, state, state.filesOf(inputs))));
    }

    private void remake(ParquetSource output, TableState state, List<DataFile> inputs) {
        try {
            if (HeapGate.during(
                    term.scheduler(),
                    Math.min(2 * output.size(), ParquetWriter.GROUP_BYTES),
                    output.location(),
                    () -> new Compactor(term.node()).rewriteAs(output, state.schema(), inputs))) {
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
