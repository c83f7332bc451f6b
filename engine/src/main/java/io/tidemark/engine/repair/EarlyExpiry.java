package io.tidemark.engine.repair;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cleanup.Replacements;
import io.tidemark.engine.job.Term;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.change.FilesWithdrawn;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;

/** Expires instants for a repair, but never the one that holds the only sound copy of a compaction's rows. */
record EarlyExpiry(Term term) {
    /** @param proof of the lost deletes, without which no earlier instant can be read */
    void toLastEvent(LossInquiry.Proof proof) {
        NavigableMap<Long, Event> events = term.confirmedState().history();
        if (!events.isEmpty()) {
            requireSoundOutputs(events.lastKey(), Set.of());
            term.record(new Cleaned(events.lastKey(), 0, List.of(), List.of()));
        }
    }

    void giveUp(List<DataFile> files, LossInquiry.Proof proof) {
        withdraw(
                files.stream()
                        .filter(file -> proof.covers(file.source().location()))
                        .toList(),
                Map.of());
    }

    /** No row is lost, since each file comes back as it is now. */
    void renew(TableState state, Map<Long, ParquetSource> successors) {
        withdraw(
                successors.keySet().stream()
                        .map(id -> Objects.requireNonNull(state.file(id)))
                        .toList(),
                successors);
    }

    private void withdraw(List<DataFile> files, Map<Long, ParquetSource> successors) {
        List<Long> ids = files.stream().map(DataFile::id).toList();
        files.stream()
                .mapToLong(DataFile::removedAt)
                .max()
                .ifPresent(horizon -> requireSoundOutputs(horizon, Set.copyOf(ids)));
        term.record(new FilesWithdrawn(ids, successors));
    }

    /** Throws if cleanup keeps the oldest instant for this reason. */
    void requireSoundFirstOutput() {
        if (term.state().history().higherKey(term.state().horizon()) instanceof Long next) {
            requireSoundOutputs(next, Set.of());
        }
    }

    void requireSoundOutputs(long horizon, Set<Long> givenUp) {
        TableState state = term.confirmedState();
        try {
            new Replacements(term.node(), state)
                    .firstFlawed(horizon, output -> !givenUp.contains(output.id()))
                    .ifPresent(output -> {
                        throw ErrorCode.DAMAGED.error("The compacted file "
                                + output.source().location()
                                + " cannot be read, and its rows are sound only at instant " + (output.addedAt() - 1)
                                + ", which a repair would expire. Export them at that instant. Then restore the file,"
                                + " or give it up with `--give-up FILE`.");
                    });
        } catch (TidemarkException e) {
            throw term.readFaults().explained(e, state);
        }
    }
}
