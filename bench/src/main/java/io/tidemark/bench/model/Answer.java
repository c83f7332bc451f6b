package io.tidemark.bench.model;

import io.tidemark.bench.workload.Workload;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * The rows that a lookup returned.
 *
 * @param limited the lookup's limit was reached, so other rows may match too
 */
@SuppressWarnings("ArrayRecordComponent")
public record Answer(Question question, long instant, long[] serials, boolean limited) implements Claim {
    @Override
    public long rows() {
        return serials.length;
    }

    @Override
    public Optional<String> fault(TableModel model) {
        long[] sorted = serials.clone();
        Arrays.sort(sorted);
        for (int i = 0; i < sorted.length; i++) {
            if (i > 0 && sorted[i] == sorted[i - 1]) {
                return Optional.of(describe(model, sorted[i], "was returned twice"));
            }
            if (!question.matches(model.workload(), sorted[i])) {
                return Optional.of(describe(model, sorted[i], "does not match"));
            }
            if (!model.isLive(sorted[i])) {
                return Optional.of(describe(model, sorted[i], "is not live"));
            }
        }
        if (limited) {
            return Optional.empty();
        }
        LongStream.Builder missing = LongStream.builder();
        question.forEachLive(model, serial -> {
            if (Arrays.binarySearch(sorted, serial) < 0) {
                missing.add(serial);
            }
        });
        return missing.build()
                .mapToObj(serial -> describe(model, serial, "is missing"))
                .findFirst();
    }

    private String describe(TableModel model, long serial, String fault) {
        Workload workload = model.workload();
        String origin = serial < workload.shape().rows() ? "the import" : "batch " + workload.batchOf(serial);
        return question.condition(workload) + " at instant " + instant + " gave " + serials.length + " rows: row "
                + serial + " of " + origin + " (key " + workload.keyOf(serial) + ") " + fault;
    }
}
