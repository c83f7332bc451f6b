package io.tidemark.engine.index;

import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Some of a run's rows, each with a number of its own. The run's ordinals are cut into stretches, which a reader takes
 * for files, so its size follows the selection and not the run's files.
 *
 * @param firstNumbers that of each stretch's first row, or {@link Run#DROPPED} if its rows are not selected
 */
@SuppressWarnings("ArrayRecordComponent")
public record RowSelection(long[] firstNumbers, int[] rows) {
    /** An entry's file id plus its position is then its row's number. */
    Run asRunOf(Shard shard) {
        return new Run(firstNumbers, rows, List.of(shard));
    }

    static final class Builder {
        private final LongStream.Builder firstNumbers = LongStream.builder();
        private final IntStream.Builder rows = IntStream.builder();
        private long end;

        /** In the order of the ordinals. */
        void add(long ordinal, int count, long firstNumber) {
            skipTo(ordinal);
            firstNumbers.add(firstNumber);
            rows.add(count);
            end += count;
        }

        RowSelection among(long runRows) {
            skipTo(runRows);
            return new RowSelection(firstNumbers.build().toArray(), rows.build().toArray());
        }

        private void skipTo(long ordinal) {
            while (end < ordinal) {
                int skipped = (int) Math.min(ordinal - end, Integer.MAX_VALUE);
                firstNumbers.add(Run.DROPPED);
                rows.add(skipped);
                end += skipped;
            }
        }
    }
}
