package io.tidemark.engine.job;

import io.tidemark.core.Scheduler;
import io.tidemark.timeline.state.DataFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Cuts lists into consecutive groups, and orders those. */
public final class Groups {
    private Groups() {}

    /** Each group is the longest whose weights add up to at most 1, but has at least one item. */
    public static <T> List<List<T>> packed(List<T> items, ToDoubleFunction<T> weight) {
        List<List<T>> groups = new ArrayList<>();
        for (int start = 0; start < items.size(); start += groups.getLast().size()) {
            groups.add(first(items.subList(start, items.size()), weight));
        }
        return groups;
    }

    /** Where the groups of {@link #packed} would begin, if each also had at most so many items. It keeps no others. */
    public static <T> List<T> firstOfEach(Stream<T> items, ToDoubleFunction<T> weight, int mostItems) {
        List<T> firsts = new ArrayList<>();
        double sum = 0;
        int count = 0;
        for (Iterator<T> all = items.iterator(); all.hasNext(); count++) {
            T item = all.next();
            sum += weight.applyAsDouble(item);
            if (count == 0 || count == mostItems || sum > 1) {
                firsts.add(item);
                sum = weight.applyAsDouble(item);
                count = 0;
            }
        }
        return firsts;
    }

    public static List<List<DataFile>> ofRows(List<DataFile> files, long rows, int mostFiles) {
        return packed(files, weight(DataFile::rows, rows, mostFiles));
    }

    /** The first group of {@link #ofRows}, or no files if there are none. */
    public static <T> List<T> firstOfRows(List<T> files, ToIntFunction<T> rowsOf, long rows, int mostFiles) {
        return first(files, weight(rowsOf, rows, mostFiles));
    }

    /** Opening a file takes a few requests, so tiny files count as more rows than they have. */
    private static <T> ToDoubleFunction<T> weight(ToIntFunction<T> rowsOf, long rows, int mostFiles) {
        return file -> Math.max((double) rowsOf.applyAsInt(file) / rows, 1.0 / mostFiles);
    }

    private static <T> List<T> first(List<T> items, ToDoubleFunction<T> weight) {
        double sum = 0;
        for (int i = 0; i < items.size(); i++) {
            sum += weight.applyAsDouble(items.get(i));
            if (i > 0 && sum > 1) {
                return items.subList(0, i);
            }
        }
        return items;
    }

    /** The same items, with the marked ones spread evenly from the start on. Each kind keeps its order. */
    public static <T> List<T> spread(List<T> items, Predicate<T> isMarked) {
        List<T> marked = items.stream().filter(isMarked).toList();
        List<T> all = new ArrayList<>(items.stream().filter(isMarked.negate()).toList());
        for (int i = 0; i < marked.size(); i++) {
            all.add((int) ((long) i * items.size() / marked.size()), marked.get(i));
        }
        return all;
    }

    /**
     * As {@link Scheduler#map}, for work on files in their order. Neighbours share a prefix, and S3 limits the requests to each, so
     * the work that runs at once is {@linkplain #interleaved spread} over all of them.
     */
    public static <T, R> List<R> mapInterleaved(Scheduler scheduler, List<T> items, int atOnce, Function<T, R> work) {
        List<Integer> places =
                interleaved(IntStream.range(0, items.size()).boxed().toList(), atOnce);
        return scheduler.map(places, atOnce, place -> Map.entry(place, work.apply(items.get(place)))).stream()
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
    }

    /** Cuts the items into so many consecutive stretches, and takes from those by turns. */
    public static <T> List<T> interleaved(List<T> items, int stretches) {
        int length = Math.max(1, Math.ceilDiv(items.size(), stretches));
        return IntStream.range(0, items.size())
                .boxed()
                .sorted(Comparator.comparingInt(place -> place % length))
                .map(items::get)
                .toList();
    }

    /** The same items, in an order in which any few in a row lie evenly over the list, and neighbours come far apart. */
    public static <T> List<T> scattered(List<T> items) {
        return IntStream.range(0, items.size())
                .boxed()
                .sorted(Comparator.comparing(Integer::reverse, Integer::compareUnsigned))
                .map(items::get)
                .toList();
    }

    public static <T> List<List<T>> ofSize(List<T> items, int size) {
        return items.stream().gather(Gatherers.windowFixed(size)).toList();
    }
}
