package io.tidemark.engine;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** The ids of a run's files as a set, so that a question about a large run need not go through them. */
public final class RunIds {
    private static final int MOST_FILES_OF_A_SMALL_RUN = 256;

    /** By the identity of a run's array, and for as long as any state has that. */
    private static final Cache<long[], RunIds> KNOWN =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private final Roaring64NavigableMap ids = newSet();
    private final long first;
    private final long last;
    private final long droppedRows;
    private final long rows;

    private record Departed(long files, long rows) {}

    /** Files never come back, so two states that lack as many lack the same. */
    private volatile Departed departed = new Departed(0, 0);

    private RunIds(Run run) {
        long least = Long.MAX_VALUE;
        long most = Run.DROPPED;
        long dropped = 0;
        long[] listed = run.fileIds();
        for (int from = 0, to = 1; from < listed.length; from = to++) {
            if (listed[from] == Run.DROPPED) {
                dropped += run.fileRows()[from];
                continue;
            }
            while (to < listed.length && listed[to] == listed[to - 1] + 1) {
                to++;
            }
            add(ids, listed[from], listed[to - 1] + 1);
            least = Math.min(least, listed[from]);
            most = Math.max(most, listed[to - 1]);
        }
        ids.runOptimize();
        first = Math.min(least, most + 1);
        last = most;
        droppedRows = dropped;
        rows = run.rows();
    }

    public static long rowsOf(Run run) {
        return isSmall(run) ? run.rows() : of(run).rows;
    }

    /** Or {@link Run#DROPPED} if all are. */
    public static long lastOf(Run run) {
        return isSmall(run) ? Arrays.stream(run.fileIds()).max().orElseThrow() : of(run).last;
    }

    /** Those of its files that match, in no stated order. */
    public static Stream<DataFile> filesOf(Run run, TableState state, FileQuery query) {
        if (isSmall(run)) {
            return Arrays.stream(run.fileIds())
                    .mapToObj(state::file)
                    .filter(Objects::nonNull)
                    .filter(query.test());
        }
        RunIds set = of(run);
        return state.files()
                .between(set.first, set.last + 1, query.and(FileQuery.withId(set.ids::contains)))
                .map(file -> Objects.requireNonNull(state.file(file.id())));
    }

    /** The rows of its files that are dropped or no longer retained. It may have files that the state has not heard of yet. */
    public static long deadRows(TableState state, Run run) {
        if (isSmall(run)) {
            return rowsWhere(run, id -> id < state.files().nextId() && !state.retains(id));
        }
        RunIds set = of(run);
        Roaring64NavigableMap gone = set.expiredIn(state.files());
        state.files().idsRemovedThrough(state.horizon()).stream()
                .filter(set.ids::contains)
                .forEach(gone::addLong);
        Departed known = set.departed;
        if (known.files != gone.getLongCardinality()) {
            known = new Departed(gone.getLongCardinality(), rowsWhere(run, gone::contains));
            set.departed = known;
        }
        return set.droppedRows + known.rows;
    }

    /** Some of its ids, among which are the first to come and the last to leave, both of all and of those that are not upserted. */
    public static long[] extremesOf(Run run, TableState state) {
        FileQuery live = FileQuery.without(FileTrait.REMOVED);
        if (isSmall(run) || !(filesOf(run, state, live).findFirst().orElse(null) instanceof DataFile stays)) {
            return run.fileIds();
        }
        RunIds set = of(run);
        FileQuery plain = FileQuery.with(FileTrait.NOT_UPSERTED);
        Stream<DataFile> lastPlain = filesOf(run, state, plain.and(live))
                .findFirst()
                .map(Stream::of)
                .orElseGet(() -> filesOf(run, state, plain));
        boolean lacksSome = set.droppedRows > 0 || !set.expiredIn(state.files()).isEmpty();
        return LongStream.concat(
                        LongStream.of(lacksSome ? Run.DROPPED : set.first, stays.id()),
                        lastPlain.mapToLong(DataFile::id))
                .toArray();
    }

    private Roaring64NavigableMap expiredIn(FileSet files) {
        Roaring64NavigableMap gaps = newSet();
        files.forEachGap(first, Math.min(last + 1, files.nextId()), (from, to) -> add(gaps, from, to));
        gaps.and(ids);
        return gaps;
    }

    private static long rowsWhere(Run run, LongPredicate test) {
        return IntStream.range(0, run.fileIds().length)
                .filter(file -> test.test(run.fileIds()[file]))
                .mapToLong(file -> run.fileRows()[file])
                .sum();
    }

    private static boolean isSmall(Run run) {
        return run.fileIds().length <= MOST_FILES_OF_A_SMALL_RUN;
    }

    private static RunIds of(Run run) {
        return KNOWN.get(run.fileIds(), _ -> new RunIds(run));
    }

    /** With no cache of counts, so that threads can share it. */
    private static Roaring64NavigableMap newSet() {
        return new Roaring64NavigableMap(true, false);
    }

    private static void add(Roaring64NavigableMap set, long from, long to) {
        if (to == from + 1) {
            set.addLong(from);
        } else {
            set.addRange(from, to);
        }
    }
}
