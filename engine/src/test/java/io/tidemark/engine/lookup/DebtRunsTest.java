package io.tidemark.engine.lookup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.ColumnAdded;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DebtRunsTest {
    private final HandDrivenTable table = new HandDrivenTable();

    @AfterEach
    void stop() {
        table.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aValueThatCannotBeReadFailsLookupsOnlyWhileItsRowIsLive(boolean covering) {
        List<Column> grown = new ArrayList<>(table.schema.columns());
        grown.add(new Column(4, "price", new Type.Decimal(3, 0), false));
        table.apply(new ColumnAdded(new Schema(grown, table.schema.key())));
        table.createIndex("by_price", "price", covering ? new String[] {"postcode"} : new String[0]);
        List<Column> stored = new ArrayList<>(table.schema.columns());
        stored.add(new Column(4, "price", new Type.Decimal(9, 0), false));
        table.upsertStoredAs(
                stored,
                List.of(
                        new Object[] {"a", "A", 1L, BigDecimal.ONE},
                        new Object[] {"b", "B", 1L, BigDecimal.TEN.pow(5)},
                        new Object[] {"c", "C", 1L, BigDecimal.ONE},
                        new Object[] {"d", "D", 1L, BigDecimal.TWO}));
        String file =
                table.fresh().retainedFiles().findFirst().orElseThrow().source().location();
        assertThat(idsWith(table.reader, "by_price", BigDecimal.ONE)).containsExactlyInAnyOrder("a", "c");
        assertThatThrownBy(() -> idsWith(table.reader, "by_price", BigDecimal.valueOf(999)))
                .hasMessageContaining(file);

        table.upsertStoredAs(stored, List.<Object[]>of(new Object[] {"b", "B", 1L, BigDecimal.ONE}));

        assertThat(idsWith(table.reader, "by_price", BigDecimal.ONE)).containsExactlyInAnyOrder("a", "b", "c");
        assertThat(idsWith(table.reader, "by_price", BigDecimal.valueOf(999))).isEmpty();
    }

    @Test
    void moreLookupsThanThereAreTurnsCanScanALargeFile() {
        int lookups = 2 * Runtime.getRuntime().availableProcessors() + 1;
        table.upsertStoredAs(
                table.schema.columns(),
                IntStream.range(0, 300_000)
                        .mapToObj(i -> new Object[] {"k" + i, i == 7 ? "B" : "A", 1L})
                        .toList());
        String file =
                table.fresh().retainedFiles().findFirst().orElseThrow().source().location();
        AtomicReference<CountDownLatch> allReading = new AtomicReference<>(new CountDownLatch(0));
        ObjectStore store = new ForwardingStore(table.store) {
            @Override
            public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
                if (slice.location().equals(file)) {
                    allReading.get().countDown();
                    Awaitility.await()
                            .dontCatchUncaughtExceptions()
                            .atMost(Duration.ofMinutes(1))
                            .until(() -> allReading.get().getCount() == 0);
                }
                super.read(slice, etag, target, targetOffset);
            }
        };
        TableReader reader = new TableReader(table.contextWithCache(16 << 20).with(table.scheduler, store), table);
        assertThat(idsWith(reader, "by_postcode", "B")).containsExactly("k7");
        allReading.set(new CountDownLatch(lookups));

        assertThat(table.scheduler.map(
                        Collections.nCopies(lookups, "B"),
                        lookups,
                        value -> table.scheduler.inTurn(() -> idsWith(reader, "by_postcode", value))))
                .containsOnly(List.of("k7"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileInDebtIsReadOnceHoweverManyLookupsNeedIt(boolean covering) {
        table.createIndex("by_version", "version", covering ? new String[] {"postcode"} : new String[0]);
        int rows = 300_000;
        table.upsertStoredAs(
                table.schema.columns(),
                IntStream.range(0, rows)
                        .mapToObj(i -> new Object[] {"k" + i, "A", (long) (i % (rows / 2))})
                        .toList());
        String file =
                table.fresh().retainedFiles().findFirst().orElseThrow().source().location();
        table.settle();
        AtomicInteger reads = new AtomicInteger();
        ObjectStore store = new ForwardingStore(table.store) {
            @Override
            public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
                reads.addAndGet(slice.location().equals(file) ? 1 : 0);
                super.read(slice, etag, target, targetOffset);
            }
        };
        TableReader reader = new TableReader(table.contextWithCache(256 << 20).with(table.scheduler, store), table);
        assertThat(positionsOf(reader, 0)).containsExactly(0L, rows / 2L);
        assertThat(reads.getAndSet(0)).isPositive();

        for (long value : List.of(1L, 77_777L, rows / 2L - 1)) {
            assertThat(positionsOf(reader, value)).containsExactly(value, value + rows / 2);
        }
        assertThat(positionsOf(reader, rows)).isEmpty();
        assertThat(reads).hasValue(0);
    }

    private static List<Object> positionsOf(TableReader reader, long version) {
        List<Object> positions = new ArrayList<>();
        try (Answer rows =
                reader.lookup("by_version", _ -> Condition.equalTo(version), ReadOptions.LATEST.withAddresses())) {
            rows.forEachRemaining(row -> positions.add(row[1]));
        }
        return positions;
    }

    @Test
    void aLookupInAShardThatIsBeingRebuiltScansTheRunsFiles() {
        table.rebuildsShards = true;
        table.upsert(new Object[] {"a", "A", 1L}, new Object[] {"b", "B", 1L});
        table.upsert(new Object[] {"c", "B", 1L});
        table.mergeRuns();
        table.fresh().findIndex("by_postcode").orElseThrow().coverage().runs().values().stream()
                .flatMap(stored -> stored.run().shards().stream())
                .forEach(shard -> table.store.delete(List.of(shard.slice().location())));

        assertThat(idsWith(table.reader, "by_postcode", "B")).containsExactly("b", "c");
        assertThat(idsWith(table.reader, "by_postcode", "A")).containsExactly("a");
    }

    private static List<Object> idsWith(TableReader reader, String index, Object value) {
        List<Object> ids = new ArrayList<>();
        try (Answer rows =
                reader.lookup(index, _ -> Condition.equalTo(value), ReadOptions.LATEST.withColumns(List.of("id")))) {
            rows.forEachRemaining(row -> ids.add(row[0]));
        }
        return ids;
    }
}
