package io.tidemark.engine.settling;

import io.tidemark.core.Since;
import io.tidemark.engine.liveness.Address;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Search;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.TableState;
import org.jspecify.annotations.Nullable;

/**
 * Which row each ordinal of a run names. That of a large run is too long to send with every task, so workers keep it.
 *
 * @param ids {@link Run#DROPPED} for a file that no write can apply to any more
 * @param starts each file's first ordinal, and then the run's rows
 * @param origins null unless the table is a followed one
 */
@SuppressWarnings("ArrayRecordComponent")
record RunFiles(
        long[] ids, long[] starts, @Since(6) @Nullable FileOrigins origins) {
    static final long NO_ROW = -1;

    static RunFiles of(Run run, TableState state) {
        long[] starts = new long[run.fileRows().length + 1];
        for (int file = 0; file < run.fileRows().length; file++) {
            starts[file + 1] = starts[file] + run.fileRows()[file];
        }
        return new RunFiles(
                run.fileIds(), starts, state.following() == null ? null : FileOrigins.of(state, run.fileIds()));
    }

    /** The place of the file that has it. */
    int fileOf(long ordinal) {
        return Search.first(0, ids.length, next -> starts[next + 1] > ordinal);
    }

    @Nullable
    Provenance originOf(int file) {
        return origins == null ? null : origins.at(file);
    }

    long addressOf(int file, long ordinal) {
        return ids[file] == Run.DROPPED ? NO_ROW : Address.of(ids[file], (int) (ordinal - starts[file]));
    }

    long memoryBytes() {
        return 2L * Long.BYTES * starts.length + (origins == null ? 0 : origins.memoryBytes());
    }
}
