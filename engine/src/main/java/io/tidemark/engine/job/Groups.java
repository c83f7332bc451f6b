package io.tidemark.engine.job;

import io.tidemark.timeline.state.DataFile;
import java.util.ArrayList;
import java.util.List;

/** Cuts lists into consecutive groups. */
final class Groups {
    private Groups() {}

    /** Each group is the longest whose weights add up to at most 1, but has at least one item. */
    static <T> List<List<T>> packed(List<T> items, java.util.function.ToDoubleFunction<T> weight) {
        List<List<T>> groups = new ArrayList<>();
        int start = 0;
        double sum = 0;
        for (int i = 0; i < items.size(); i++) {
            double next = weight.applyAsDouble(items.get(i));
            if (i > start && sum + next > 1) {
                groups.add(items.subList(start, i));
                start = i;
                sum = 0;
            }
            sum += next;
        }
        if (start < items.size()) {
            groups.add(items.subList(start, items.size()));
        }
        return groups;
    }

    /** Opening a file takes a few requests, so tiny files count as more rows than they have. */
    static List<List<DataFile>> ofRows(List<DataFile> files, long rows, int mostFiles) {
        return packed(files, file -> Math.max((double) file.rows() / rows, 1.0 / mostFiles));
    }

    static <T> List<List<T>> ofSize(List<T> items, int size) {
        return items.stream()
                .gather(java.util.stream.Gatherers.windowFixed(size))
                .toList();
    }
}
