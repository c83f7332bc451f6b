package io.tidemark.engine.job;

import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/** Joins sequences that are each in order. */
public final class SortedStreams {
    private SortedStreams() {}

    public static <T> Stream<T> merged(List<Iterator<T>> inputs, Comparator<T> order) {
        PriorityQueue<Map.Entry<T, Iterator<T>>> heads = new PriorityQueue<>(Map.Entry.comparingByKey(order));
        inputs.stream().filter(Iterator::hasNext).forEach(input -> heads.add(Map.entry(input.next(), input)));
        return Stream.generate(heads::poll).takeWhile(Objects::nonNull).map(head -> {
            if (head.getValue().hasNext()) {
                heads.add(Map.entry(head.getValue().next(), head.getValue()));
            }
            return head.getKey();
        });
    }
}
