package io.tidemark.engine.query;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.lookup.Sieve;
import io.tidemark.engine.lookup.UnreadableValues;
import io.tidemark.engine.plan.Filter;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.schema.Column;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/** A filter as a test of a whole file. It takes each term's keys in batches, straight from the pages, and makes no row. */
final class FileTest implements Sieve {
    /** Each decodes its column again, so more are quicker on rows. */
    private static final int MOST_COMPARISONS = 16;

    private static final int ROWS_PER_STEP = 4096;

    private final Filter filter;
    private final Scheduler scheduler;
    private final Map<Filter.Comparison, TermTest> tests = new IdentityHashMap<>();

    FileTest(Filter filter, Scheduler scheduler) {
        this.filter = filter;
        this.scheduler = scheduler;
        filter.comparisons().limit(MOST_COMPARISONS + 1).forEach(one -> tests.put(one, new TermTest(one)));
    }

    @Override
    public RoaringBitmap wantedOf(ParquetReader file, int rows, RoaringBitmap dead, ReadRoom room) {
        RoaringBitmap live = RoaringBitmap.flip(dead, 0L, rows);
        try {
            if (filter.comparisons().skip(MOST_COMPARISONS).findAny().isEmpty()) {
                return where(true, filter, live, file, room);
            }
        } catch (DamagedObjectException damage) {
            if (!UnreadableValues.mayExplain(damage)) {
                throw damage;
            }
        }
        List<Column> columns = Columns.of(filter);
        RoaringBitmap wanted = new RoaringBitmap();
        try (ReadRoom keys = room.part()) {
            Predicate<Object[]> test = RowTest.of(filter, columns, new QueryKeys(keys));
            UnreadableValues.readOnly(live, file, columns, room, (row, position) -> {
                if (position % ROWS_PER_STEP == 0) {
                    scheduler.betweenSteps();
                }
                if (test.test(row)) {
                    wanted.add(position);
                }
            });
        }
        return wanted;
    }

    /** Those among some rows for which the filter has that outcome. */
    private RoaringBitmap where(boolean outcome, Filter part, RoaringBitmap among, ParquetReader file, ReadRoom room) {
        return switch (part) {
            case Filter _ when among.isEmpty() -> among;
            case Filter.Not not -> where(!outcome, not.negated(), among, file, room);
            case Filter.AllOf all -> joined(outcome, outcome, all.terms(), among, file, room);
            case Filter.AnyOf any -> joined(!outcome, outcome, any.alternatives(), among, file, room);
            case Filter.Comparison one ->
                RoaringBitmap.and(among, compared(outcome, one, among.last() + 1, file, room));
        };
    }

    private RoaringBitmap joined(
            boolean all, boolean outcome, List<Filter> parts, RoaringBitmap among, ParquetReader file, ReadRoom room) {
        RoaringBitmap open = among;
        for (Filter part : parts) {
            RoaringBitmap found = where(outcome, part, open, file, room);
            open = all ? found : RoaringBitmap.andNot(open, found);
        }
        return all ? open : RoaringBitmap.andNot(among, open);
    }

    private RoaringBitmap compared(
            boolean outcome, Filter.Comparison comparison, int rows, ParquetReader file, ReadRoom room) {
        TermTest test = Objects.requireNonNull(tests.get(comparison));
        if (!outcome && !test.isFalse(false)) {
            return new RoaringBitmap();
        }
        boolean withNulls = !outcome && !test.isFalse(true);
        BitSet marked = new BitSet();
        KeyVisitor marking = (position, bytes, start, end) -> {
            if ((withNulls && start == end) || test.matches(bytes, start, end)) {
                marked.set(position);
            }
        };
        try (ReadRoom pages = room.part()) {
            int[] rowsDone = {0};
            comparison
                    .term()
                    .scan(file, List.of())
                    .seeking(test::matches)
                    .countedIn(pages)
                    .run(keys -> {
                        scheduler.betweenSteps();
                        keys.forEach(rowsDone[0], marking);
                        rowsDone[0] += keys.rows();
                    });
        }
        RoaringBitmap found = BitSetUtil.bitmapOf(marked);
        return outcome ? found : RoaringBitmap.flip(found, 0L, rows);
    }
}
