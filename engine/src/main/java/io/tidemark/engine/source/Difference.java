package io.tidemark.engine.source;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * What a snapshot changed, in data files and delete files alike.
 *
 * @param standing delete files that were there before, and may apply to the added data files
 * @param byName the source knows a file by its name alone, and keeps all its deleted rows in one vector. So a removal need not have the
 *     file's provenance, and a file that is already there may be added again.
 */
public record Difference(List<SourceFile> added, List<SourceFile> removed, List<SourceFile> standing, boolean byName) {
    public Difference(List<SourceFile> added, List<SourceFile> removed, List<SourceFile> standing) {
        this(added, removed, standing, false);
    }

    public Difference adding(List<SourceFile> files) {
        return new Difference(files, removed, standing, byName);
    }

    public int size() {
        return added.size() + removed.size() + standing.size();
    }

    /** How many more data files there are afterwards. */
    public long growth() {
        return added.stream().filter(SourceFile::holdsRows).count()
                - removed.stream().filter(SourceFile::holdsRows).count();
    }

    /** Each item of {@code taken} cancels one of {@code all}, since a table may list a file twice. */
    public static <A, B> List<A> minus(List<A> all, Function<A, ?> key, List<B> taken, Function<B, ?> takenKey) {
        Map<Object, Integer> counts = new HashMap<>();
        taken.forEach(item -> counts.merge(takenKey.apply(item), 1, Integer::sum));
        List<A> left = new ArrayList<>();
        for (A item : all) {
            if (counts.merge(key.apply(item), -1, Integer::sum) < 0) {
                left.add(item);
            }
        }
        return left;
    }

    public static <T> List<T> minus(List<T> all, List<T> taken, Function<T, ?> key) {
        return minus(all, key, taken, key);
    }
}
