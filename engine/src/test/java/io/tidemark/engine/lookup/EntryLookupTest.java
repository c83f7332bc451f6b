package io.tidemark.engine.lookup;

import static io.tidemark.engine.lookup.ReadOptions.LATEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.engine.verify.Verification;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers that come from an index's entries or in their order, at sizes that take many blocks and windows. */
@Tag("slow")
class EntryLookupTest {
    private static final ReadOptions IN_ORDER = LATEST.withOrder(ReadOptions.Order.INDEX);
    private static final ReadOptions DESCENDING = LATEST.withOrder(ReadOptions.Order.DESCENDING);
    private static final Condition ALL = new Condition.Range(null, null);

    private final HandDrivenTable table = new HandDrivenTable();
    private final TableReader reader = table.reader;

    @AfterEach
    void stop() {
        table.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"by_postcode", "covering"})
    void aLargeAnswerKeepsItsOrderWhenCleanupTakesItsRuns(String index) {
        table.createIndex("covering", "postcode", "version");
        for (int file = 0; file < 3; file++) {
            table.upsert(rows(file * 60_000, file * 60_000 + 70_000, file));
        }
        Answer answer = reader.lookup(index, _ -> ALL, IN_ORDER);
        List<List<Object>> seen = new ArrayList<>(List.of(Arrays.asList(answer.next())));
        table.settle();
        table.mergeRuns();
        table.clean(answer.instant());
        seen.addAll(drain(answer));

        List<String> postcodes = seen.stream().map(row -> (String) row.get(1)).toList();
        assertThat(postcodes.equals(postcodes.stream().sorted().toList())).isTrue();
        assertThat(byId(seen).equals(byId(table.modelAt(answer.instant())))).isTrue();
        assertThat(answer.stats().dataReads() == 0).isEqualTo(index.equals("covering"));
    }

    @Test
    void aLatePageOfOneFrequentValueDoesNotReadTheEarlierOnesAgain() {
        table.firstImport(List.of(frequent()), _ -> frequent());
        Condition value = Condition.equalTo(new Object[] {"P"});
        Answer most = reader.lookup("by_postcode", _ -> value, IN_ORDER.withLimit(299_990));
        assertThat(drain(most)).hasSize(299_990);

        Answer rest = reader.lookup(
                "by_postcode", _ -> value, IN_ORDER.withAfter(most.nextPage().orElseThrow()));
        assertThat(drain(rest).stream().map(List::getLast))
                .isEqualTo(LongStream.range(299_990, 300_000).boxed().toList());
        assertThat(rest.stats().indexReads()).isLessThanOrEqualTo(2);
    }

    @Test
    void aDescendingPageOfOneFrequentValueDoesNotReadItAll() {
        table.firstImport(List.of(frequent()), _ -> frequent());
        Condition value = Condition.equalTo(new Object[] {"P"});
        Answer all = reader.lookup("by_postcode", _ -> value, IN_ORDER.withLimit(3));
        drain(all);
        Answer last = reader.lookup("by_postcode", _ -> value, DESCENDING.withLimit(3));
        assertThat(drain(last)).map(List::getLast).containsExactly(299_999L, 299_998L, 299_997L);
        assertThat(last.stats().indexReads()).isLessThanOrEqualTo(all.stats().indexReads() + 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"by_postcode", "covering", "by_key"})
    void descendingPagesAreTheIndexsOrderBackwards(String index) {
        table.createIndex("covering", "postcode", "version");
        table.createIndex("by_key", "id", "version");
        table.upsert(rows(0, 90_000, 0));
        table.settle();
        table.upsert(rows(80_000, 95_000, 1));
        table.commit(List.of(new HandDrivenTable.Batch(List.of(rows(94_000, 96_000, 2)), false)), false);
        int column = index.equals("by_key") ? 0 : 1;
        Object[][] all = rows(0, 96_000, 0);
        Condition some = new Condition.In(IntStream.range(0, 96)
                .mapToObj(i -> new Object[] {all[i * 1001][column]})
                .toList());

        for (Condition condition : List.of(ALL, some)) {
            List<List<Object>> expected =
                    drain(reader.lookup(index, _ -> condition, IN_ORDER)).reversed();
            ReadOptions options = DESCENDING.withLimit(expected.size() / 7);
            Answer page = reader.lookup(index, _ -> condition, options);
            List<List<Object>> seen = drain(page);
            String second = page.nextPage().orElseThrow();
            while (page.nextPage().isPresent()) {
                page = reader.lookup(
                        index, _ -> condition, options.withAfter(page.nextPage().get()));
                seen.addAll(drain(page));
            }
            assertThat(seen.equals(expected)).isTrue();
            assertThatThrownBy(() -> reader.lookup(index, _ -> condition, IN_ORDER.withAfter(second)))
                    .hasMessageContaining("order");
        }
        Answer top = reader.lookup(index, _ -> ALL, DESCENDING.withLimit(1));
        assertThat(drain(top)).hasSize(1);
        assertThat(top.stats().indexReads()).isLessThan(8);
    }

    private static List<Object[]> frequent() {
        return LongStream.range(0, 300_000)
                .mapToObj(i -> new Object[] {"id" + i, "P", i})
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {3_000, 90_000})
    void aCoveredLookupInAddressOrderReadsDataOnlyIfItIsLarge(int count) {
        table.createIndex("covering", "postcode", "version");
        table.upsert(rows(0, count, 0));
        table.upsert(rows(10, 20, 1));
        ReadOptions byAddress = LATEST.withOrder(ReadOptions.Order.ADDRESS);

        Answer first = reader.lookup("covering", _ -> ALL, byAddress.withLimit(100));
        List<List<Object>> seen = drain(first);
        Answer rest = reader.lookup(
                "covering", _ -> ALL, byAddress.withAfter(first.nextPage().orElseThrow()));
        seen.addAll(drain(rest));

        assertThat(seen.equals(drain(reader.scan(LATEST)))).isTrue();
        assertThat(first.stats().dataReads() + rest.stats().dataReads() == 0).isEqualTo(count == 3_000);
    }

    @Test
    void aCoveredLookupOfScatteredValuesInAddressOrderReadsNoData() {
        table.createIndex("covering", "id", "version");
        // About 30 of these fill a block.
        IntFunction<String> idOf = i -> i + "-".repeat(1000);
        table.upsert(IntStream.range(0, 45_000)
                .mapToObj(i -> new Object[] {idOf.apply(i), "P", 0L})
                .toArray(Object[][]::new));
        List<String> ids =
                IntStream.range(0, 1800).mapToObj(i -> idOf.apply(i * 25)).toList();
        Condition scattered =
                new Condition.In(ids.stream().map(id -> new Object[] {id}).toList());

        Answer answer = reader.lookup(
                "covering", _ -> scattered, LATEST.withColumns(List.of("id")).withOrder(ReadOptions.Order.ADDRESS));

        assertThat(drain(answer)).map(List::getFirst).containsExactlyElementsOf(ids);
        assertThat(answer.stats().dataReads()).isZero();
    }

    @Test
    void aFirstPageReadsFewBlocks() {
        table.createIndex("covering", "postcode", "version");
        table.upsert(rows(0, 100_000, 0));

        Answer page = reader.lookup("covering", _ -> ALL, LATEST.withLimit(10));

        assertThat(drain(page)).hasSize(10);
        assertThat(page.stats().indexReads()).isLessThan(5);
    }

    @Test
    void aFileInDebtIsReadOnceForAllLookups() {
        table.createIndex("covering", "postcode", "version");
        table.commit(List.of(new HandDrivenTable.Batch(List.of(rows(0, 2_000, 7)), false)), false);
        TableReader cached = new TableReader(table.contextWithCache(64 << 20), table);
        assertThat(drain(cached.lookup("covering", _ -> ALL, LATEST))).hasSize(2_000);

        table.store.delete(List.of(
                table.fresh().retainedFiles().findFirst().orElseThrow().source().location()));

        assertThat(drain(cached.lookup("covering", _ -> Condition.equalTo(new Object[] {"P3"}), LATEST)))
                .containsExactly(List.of("id3", "P3", 7L));
    }

    @Test
    void aShortScanFetchesOnlyWhatItNeeds() {
        table.upsert(rows(0, 20_000, 0));
        table.upsert(rows(0, 5, 1));

        Answer page = reader.scan(LATEST.withLimit(10));

        assertThat(drain(page).stream().map(List::getFirst))
                .isEqualTo(IntStream.range(5, 15).mapToObj(i -> "id" + i).toList());
        assertThat(page.stats().dataReads()).isBetween(1L, 3L);
        assertThat(reader.scan(LATEST.withLimit(1).withAfter(page.nextPage().orElseThrow()))
                        .next()[0])
                .isEqualTo("id15");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void verifyChecksIncludedValuesAndSeesDuplicateKeysBehindThem(boolean onWorkers) {
        table.hasWorkers = onWorkers;
        table.createIndex("covering", "id", "version");
        table.firstImport(
                List.of(new Object[] {"a", "A", 1L}, new Object[] {"a", "A", 2L}, new Object[] {"b", "B", 3L}),
                List.of(new Object[] {"a", "A", 1L}, new Object[] {"a", "A", 2L}, new Object[] {"b", "B", 4L}));

        Verification found = reader.verify("covering", null);

        assertThat(found.exact()).isFalse();
        assertThat(found.duplicateKeys()).isEqualTo(1);
        assertThat(reader.verify("by_id", null).exact()).isTrue();
    }

    /** Half of them have one postcode, which is more than a window holds. */
    private static Object[][] rows(int from, int to, long version) {
        return IntStream.range(from, to)
                .mapToObj(i -> new Object[] {"id" + i, i % 2 == 0 ? "P5" : "P" + i % 1001, version})
                .toArray(Object[][]::new);
    }

    private static List<List<Object>> byId(List<List<Object>> rows) {
        return rows.stream()
                .sorted(Comparator.comparing(row -> (String) row.getFirst()))
                .toList();
    }

    private static List<List<Object>> drain(Answer answer) {
        List<List<Object>> rows = new ArrayList<>();
        answer.forEachRemaining(row -> rows.add(Arrays.asList(row)));
        return rows;
    }
}
