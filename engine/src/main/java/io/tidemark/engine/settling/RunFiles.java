package io.tidemark.engine.settling;

import io.tidemark.engine.liveness.Address;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Search;

/**
 * Which row each ordinal of a run names. That of a large run is too long to send with every task, so workers keep it.
 *
 * @param ids {@link Run#DROPPED} for a file that no write can apply to any more
 * @param starts each file's first ordinal, and then the run's rows
 */
@SuppressWarnings("ArrayRecordComponent")
record RunFiles(long[] ids, long[] starts) {
    static final long NO_ROW = -1;

    static RunFiles of(Run run) {
        long[] starts = new long[run.fileRows().length + 1];
        for (int file = 0; file < run.fileRows().length; file++) {
            starts[file + 1] = starts[file] + run.fileRows()[file];
        }
        return new RunFiles(run.fileIds(), starts);
    }

    long addressOf(long ordinal) {
        int file = Search.first(0, ids.length, next -> starts[next + 1] > ordinal);
        return ids[file] == Run.DROPPED ? NO_ROW : Address.of(ids[file], (int) (ordinal - starts[file]));
    }

    long memoryBytes() {
        return 2L * Long.BYTES * starts.length;
    }
}
