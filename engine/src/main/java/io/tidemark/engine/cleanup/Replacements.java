package io.tidemark.engine.cleanup;

import io.tidemark.engine.NodeContext;
import io.tidemark.store.WholeObjects;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the inputs of a compaction for as long as its output is not whole, since they are then the only copy of its rows.
 * The output may have been lost since its record, or an older release may have recorded it unseen.
 */
record Replacements(NodeContext node, TableState state) {
    private static final Logger LOG = LoggerFactory.getLogger(Replacements.class);
    private static final int PARALLEL_LOOKS = 32;

    /** The furthest horizon, up to the wanted one, that passes no such compaction. */
    long limit(long wanted) {
        // An output that has left the table again was read by a later compaction, or has been given up.
        List<DataFile> outputs = state.history().headMap(wanted, true).values().stream()
                .filter(event -> event.kind() == Event.Kind.COMPACT && event.instant() > state.horizon())
                .flatMap(event -> state.files().addedAt(event.instant()).stream())
                .filter(file -> !file.removed())
                .toList();
        return node.scheduler().map(outputs, PARALLEL_LOOKS, this::lastInstantBeforeIfFlawed).stream()
                .flatMap(Optional::stream)
                .reduce(wanted, Math::min);
    }

    private Optional<Long> lastInstantBeforeIfFlawed(DataFile output) {
        return WholeObjects.flaw(
                        node.store(),
                        output.source().location(),
                        output.source().size())
                .map(flaw -> {
                    long before = output.addedAt() - 1;
                    LOG.warn(
                            "Table {} keeps instant {} and the files that a compaction then replaced, since its output {}. Read the rows at that instant, and run `tidemark repair`.",
                            state.name(),
                            before,
                            flaw);
                    return before;
                });
    }
}
