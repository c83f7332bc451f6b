package io.tidemark.engine.lookup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.StoreFault;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.FileCheck;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyFilter;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.parquet.read.KeyScan;
import io.tidemark.format.parquet.value.LegacyTimes;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.roaringbitmap.RoaringBitmap;

/** Lets a search of a file pass over the rows that it does not need, whose values may be unreadable. */
public final class UnreadableValues {
    private static final int ROWS_CHECKED_AT_ONCE = 1 << 16;

    private UnreadableValues() {}

    public static boolean mayExplain(DamagedObjectException damage) {
        return damage.getCause() != null && StoreFault.behind(damage).isEmpty();
    }

    /** @param scanning runs a scan of the terms with those options */
    public static RoaringBitmap rowsThatMayMatch(
            int rowCount, IndexTerms terms, KeyRanges ranges, BiConsumer<UnaryOperator<KeyScan>, KeyVisitor> scanning) {
        KeyEncoder encoder = terms.encoder();
        KeyFilter near = (bytes, start, end) -> ranges.contains(bytes, start, end)
                || encoder.gapsAfter(Arrays.copyOfRange(bytes, start, end)).stream()
                        .anyMatch(gap -> ranges.contains(gap, 0, gap.length));
        return byRoundedKeys(terms, near, ranges::overlap, scanning)
                .orElseGet(() -> RoaringBitmap.bitmapOfRange(0, rowCount));
    }

    /** Some of those that match however their values were rounded. */
    public static RoaringBitmap rowsThatSurelyMatch(
            IndexTerms terms, KeyRanges ranges, BiConsumer<UnaryOperator<KeyScan>, KeyVisitor> scanning) {
        return byRoundedKeys(terms, ranges::surround, ranges::enclose, scanning).orElseGet(RoaringBitmap::new);
    }

    /** Empty if some value has no rounded key. */
    private static Optional<RoaringBitmap> byRoundedKeys(
            IndexTerms terms,
            KeyFilter ofKey,
            Predicate<KeyRange> ofSpan,
            BiConsumer<UnaryOperator<KeyScan>, KeyVisitor> scanning) {
        List<Column> columns = terms.values();
        KeyFilter test = (bytes, start, end) -> LegacyTimes.spanOf(Arrays.copyOfRange(bytes, start, end), columns)
                .map(ofSpan::test)
                .orElseGet(() -> ofKey.passes(bytes, start, end));
        RoaringBitmap rows = new RoaringBitmap();
        try {
            scanning.accept(scan -> scan.seeking(test).rounding(), (position, bytes, start, end) -> {
                if (test.passes(bytes, start, end)) {
                    rows.add(position);
                }
            });
            return Optional.of(rows);
        } catch (DamagedObjectException unknown) {
            return Optional.empty();
        }
    }

    /** It reads nothing of the rows but their record keys. */
    static RoaringBitmap liveAmong(RoaringBitmap rows, TableView view, DataFile file, ReadRoom room) {
        List<Column> key = view.state().schema().keyColumns();
        RoaringBitmap live = new RoaringBitmap();
        for (long first = 0; first < file.rows(); first += ROWS_CHECKED_AT_ONCE) {
            int[] positions =
                    rows.selectRange(first, first + ROWS_CHECKED_AT_ONCE).toArray();
            if (positions.length == 0) {
                continue;
            }
            long[] addresses = Arrays.stream(positions)
                    .mapToLong(position -> Address.of(file.id(), position))
                    .toArray();
            FileCheck check = view.liveness().check(List.of(file), addresses).getFirst();
            int[] doubted = Arrays.stream(positions)
                    .filter(position -> !check.kills(position) && check.needsKey(position))
                    .toArray();
            if (doubted.length > 0) {
                try (ReadRoom part = room.part()) {
                    KeyBatchBuilder keys = IndexTerms.of(key).keysOfRows(key, new KeyBuffer());
                    view.readers()
                            .parquet()
                            .fetch(file.source(), key, doubted, part)
                            .forEach(keys::add);
                    view.liveness().offer(Collections.nCopies(doubted.length, check), i -> doubted[i], keys.batch());
                }
            }
            view.liveness().confirm(List.of(check));
            Arrays.stream(positions).filter(position -> !check.kills(position)).forEach(live::add);
        }
        return live;
    }

    public static void readOnly(
            RoaringBitmap needed,
            ParquetReader file,
            List<Column> columns,
            ReadRoom room,
            ObjIntConsumer<Object[]> use) {
        Iterator<Object[]> rows = file.rowsSkipping(columns, position -> !needed.contains(position), room);
        for (int position = 0; !needed.isEmpty() && position <= needed.last(); position++) {
            Object[] row = rows.next();
            if (needed.contains(position)) {
                use.accept(row, position);
            }
        }
    }
}
