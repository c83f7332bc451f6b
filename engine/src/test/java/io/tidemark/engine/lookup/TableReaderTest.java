package io.tidemark.engine.lookup;

import static io.tidemark.engine.lookup.ReadOptions.LATEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.lookup.HandDrivenTable.Batch;
import io.tidemark.engine.verify.DuplicateKeys;
import io.tidemark.engine.verify.Verification;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class TableReaderTest {
    private final HandDrivenTable table = new HandDrivenTable();
    private final TableReader reader = table.reader;
    private long version;

    @AfterEach
    void stop() {
        table.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void readsEqualTheModelAtEveryRetainedInstant(long seed) {
        Random random = new Random(seed);
        for (int step = 0; step < 60; step++) {
            switch (random.nextInt(10)) {
                case 0, 1 -> table.settle();
                case 2 ->
                    table.compact(() -> {
                        commitSomething(random);
                        if (random.nextBoolean()) {
                            table.settle();
                        }
                    });
                case 3 -> table.mergeRuns();
                case 4 -> table.clean(randomInstant(random));
                default -> commitSomething(random);
            }
            checkAgainstModel(table.fresh().instant(), random);
            checkAgainstModel(randomInstant(random), random);
        }
    }

    @Test
    void aWarmUpEndsWithItsLeisureOrItsRows() {
        table.upsert(rows(0, 5, "A"));
        AtomicInteger rounds = new AtomicInteger();

        table.reader.warmUp(() -> rounds.incrementAndGet() < 0);
        assertThat(rounds.getAndSet(0)).isOne();

        table.reader.warmUp(() -> rounds.incrementAndGet() > 0);
        assertThat(rounds).hasValueBetween(1, 5);
    }

    @Test
    void pagesStayOnOneInstantWhileTheTableChanges() {
        long instant = table.upsert(rows(0, 100, "A"));
        List<List<Object>> seen = new ArrayList<>();
        ReadOptions page = LATEST.withLimit(25);
        for (int pages = 1; ; pages++) {
            Answer answer = postcode("A", page);
            seen.addAll(drain(answer));
            assertThat(answer.instant()).isEqualTo(instant);
            if (answer.nextPage().isEmpty()) {
                assertThat(pages).isEqualTo(4);
                break;
            }
            page = page.withAfter(answer.nextPage().get());
            table.upsert(rows(50, 150, "A"));
            table.settle();
            table.compact(table::mergeRuns);
        }
        assertThat(seen).containsExactlyInAnyOrderElementsOf(table.modelAt(instant));
        ReadOptions lastPage = page;
        assertFails(ErrorCode.INVALID, () -> postcode("B", lastPage));
        assertFails(ErrorCode.INVALID, () -> postcode("A", LATEST.withAfter("nonsense")));
    }

    @Test
    void aLargeAnswerGoesOnWhenCleanupTakesItsRunsAndKeys() {
        for (int file = 0; file < 4; file++) {
            table.upsert(rows(file * 40_000, file * 40_000 + 50_000, "A"));
        }
        Answer answer = postcode("A", LATEST);
        Set<List<Object>> seen = new HashSet<>(List.of(Arrays.asList(answer.next())));
        table.settle();
        table.mergeRuns();
        table.clean(answer.instant());
        answer.forEachRemaining(row -> assertThat(seen.add(Arrays.asList(row))).isTrue());
        assertThat(seen.equals(new HashSet<>(table.modelAt(answer.instant())))).isTrue();
        assertThat(reader.count("by_postcode", columns -> Condition.equalTo("A"), LATEST)
                        .count())
                .isEqualTo(170_000);
    }

    @Test
    void anAnswerThatLosesItsInstantEndsAsExpired() {
        table.upsert(rows(0, 10, "A"));
        Answer answer = reader.scan(LATEST.withAt(table.fresh().instant()));
        table.settle();
        table.compact(() -> {});
        table.clean(table.fresh().instant());
        assertFails(ErrorCode.EXPIRED, answer::hasNext);
        assertFails(ErrorCode.EXPIRED, answer::hasNext);
    }

    @Test
    void aLostRunIsReportedAndItsFileScannedAsDebt() {
        table.upsert(rows(0, 10, "A"));
        String run = table.fresh()
                .index("by_postcode")
                .coverage()
                .runs()
                .get(0L)
                .run()
                .shards()
                .getFirst()
                .slice()
                .location();
        table.store.delete(List.of(run));
        Answer first = postcode("A", LATEST);
        assertThat(drain(first)).hasSize(10).usingRecursiveComparison().isEqualTo(drain(reader.scan(LATEST)));
        assertThat(first.stats().filesScanned()).isEqualTo(1);
        assertThat(table.fresh().index("by_postcode").coverage().runs()).isEmpty();
        Answer again = postcode("A", LATEST);
        assertThat(drain(again)).hasSize(10);
        assertThat(again.stats().filesScanned()).isEqualTo(1);
    }

    @Test
    void aLostDataFileIsNeverReadAsEmpty() {
        table.upsert(rows(0, 10, "A"));
        String file = table.fresh().file(0).source().location();
        table.store.delete(List.of(file));
        assertThatThrownBy(() -> drain(postcode("A", LATEST))).hasMessageContaining(file);
        assertThatThrownBy(() -> drain(reader.scan(LATEST))).hasMessageContaining(file);
    }

    @Test
    void refusesWhatItCannotAnswer() {
        table.apply(new IndexPlanned("r", "building", List.of("version"), null, 0));
        table.clean(3);
        assertFails(ErrorCode.NOT_READY, () -> reader.lookup("building", columns -> Condition.equalTo(1L), LATEST));
        assertFails(ErrorCode.NOT_FOUND, () -> reader.lookup("absent", columns -> Condition.equalTo(1L), LATEST));
        assertFails(ErrorCode.INVALID, () -> reader.lookup("by_id", columns -> new Condition.IsNull(), LATEST));
        assertFails(
                ErrorCode.INVALID,
                () -> postcode("A", LATEST.withAt(table.fresh().instant() + 1)));
        assertFails(ErrorCode.INVALID, () -> postcode("A", LATEST.withColumns(List.of("nope"))));
        assertFails(ErrorCode.EXPIRED, () -> postcode("A", LATEST.withAt(2)));
    }

    @Test
    void anotherKeyWithTheSameHashIsNotAMatch() {
        table.firstImport(List.<Object[]>of(row("stored", "A")), List.<Object[]>of(row("asked", "A")));
        Answer answer = reader.lookup("by_id", columns -> Condition.equalTo("asked"), LATEST.withAddresses());
        assertThat(drain(answer)).isEmpty();
        assertThat(answer.stats().dataReads()).isEqualTo(1);
    }

    @Test
    void aHotKeyCostsTheSameReadsHoweverManyVersionsItHad() {
        for (int i = 0; i < 50; i++) {
            table.upsert(row("hot", "A"), row("other", "A"), row("hot", "B"));
        }
        for (int settled = 0; settled < 2; settled++) {
            Answer answer = reader.lookup("by_id", columns -> Condition.equalTo("hot"), LATEST);
            assertThat(drain(answer)).containsExactly(List.of("hot", "B", version - 1));
            assertThat(answer.stats().dataReads()).isLessThanOrEqualTo(2);
            table.settle();
        }
    }

    @Test
    void aLaterKeyWithTheSameHashHidesNothing() {
        table.upsert(row("asked", "A"));
        table.upsertIndexedAs(row("stored", "B"), row("asked", "B"));
        table.settle();
        assertThat(drain(reader.lookup("by_id", columns -> Condition.equalTo("asked"), LATEST)))
                .containsExactly(List.of("asked", "A", 0L));
    }

    @Test
    void aRecordKeyLookupReadsNoRunOrDebtOfUnsettledCommits() {
        table.upsert(row("old", "A"));
        table.settle();
        table.upsert(row("new", "A"));
        table.commit(List.of(new Batch(List.<Object[]>of(row("straggler", "A")), false)), false);

        Answer answer = reader.lookup("by_id", columns -> Condition.equalTo("old"), LATEST.withExplain());

        assertThat(drain(answer)).containsExactly(List.of("old", "A", 0L));
        assertThat(answer.stats().filesScanned()).isZero();
        assertThat(answer.explain())
                .filteredOn(line -> line.startsWith("Run "))
                .singleElement()
                .asString()
                .startsWith("Run 0 ");
    }

    @Test
    void aRunThatIsOftenAskedIsReadOnlyForTheKeysThatItHas() {
        table.upsert(row("a", "A"), row("b", "A"), row("c", "A"), row("d", "A"));
        table.upsert(row("e", "A"), row("f", "A"), row("g", "A"), row("h", "A"));
        table.settle();
        List<String> keys = List.of("a", "b", "c", "d", "e", "f", "g", "h");
        TableReader caching = new TableReader(table.contextWithCache(1 << 20), table);

        long reads = Long.MAX_VALUE;
        // Filters are made in the background.
        for (int round = 0; round < 10_000 && reads > keys.size(); round++) {
            reads = 0;
            for (String key : keys) {
                Count count = caching.count("by_id", columns -> Condition.equalTo(key), LATEST);
                assertThat(count.count()).isEqualTo(1);
                reads += count.stats().indexReads();
            }
        }

        assertThat(reads).isEqualTo(keys.size());
    }

    @Test
    void aKeysLiveRowSparesTheRunsOfUpserts() {
        List<Object[]> imported = List.of(row("twice", "A"), row("twice", "B"), row("changed", "A"));
        table.firstImport(imported, imported);
        for (int commit = 0; commit < 8; commit++) {
            table.upsert(row("changed", "C" + commit), row("new" + commit, "A"));
        }
        table.settle();

        Answer old = reader.lookup("by_id", columns -> Condition.equalTo("twice"), LATEST);
        assertThat(drain(old)).extracting(row -> row.get(1)).containsExactly("A", "B");
        assertThat(old.stats().indexReads()).isOne();
        assertThat(drain(reader.lookup("by_id", columns -> Condition.equalTo("changed"), LATEST)))
                .extracting(row -> row.get(1))
                .containsExactly("C7");
    }

    @Test
    void aLookupReadsOnlyTheRunsOfItsInstant() {
        long first = table.upsert(rows(0, 10, "A"));
        table.upsert(rows(10, 20, "A"));
        long last = table.upsert(rows(20, 30, "A"));
        table.settle();
        table.compact(() -> {});

        for (long[] instantRunsRows :
                new long[][] {{first, 1, 10}, {last, 3, 30}, {table.fresh().instant(), 1, 30}}) {
            Answer answer = postcode("A", LATEST.withAt(instantRunsRows[0]));
            assertThat(drain(answer)).hasSize((int) instantRunsRows[2]);
            assertThat(answer.stats().indexReads()).isEqualTo(instantRunsRows[1]);
        }
    }

    @Test
    void aHeadStartOnAStaleStateLeavesTheAnswerFresh() {
        TableState empty = table.fresh();
        table.upsert(row("changed", "A"), row("same", "A"));
        table.settle();
        TableState stale = table.fresh();
        table.upsert(row("changed", "B"));

        for (TableState known : List.of(empty, stale, table.fresh())) {
            TableReader distant = withHeadStartsOn(known);
            assertThat(drain(distant.lookup("by_id", columns -> Condition.equalTo("changed"), LATEST)))
                    .containsExactly(List.of("changed", "B", 2L));
            assertThat(drain(distant.lookup("by_id", columns -> Condition.equalTo("same"), LATEST)))
                    .containsExactly(List.of("same", "A", 1L));
        }
    }

    @Test
    void aHeadStartOnTheLatestStateIsTheAnswer() {
        table.upsert(row("a", "A"));

        Answer answer = withHeadStartsOn(table.fresh()).lookup("by_id", columns -> Condition.equalTo("a"), LATEST);

        assertThat(answer.stats().dataReads()).isEqualTo(1);
        assertThat(drain(answer)).containsExactly(List.of("a", "A", 0L));
    }

    private TableReader withHeadStartsOn(TableState known) {
        return new TableReader(table.context, new TableSource() {
            @Override
            public TableState fresh() {
                return table.fresh();
            }

            @Override
            public TableState fresh(Runnable meanwhile) {
                meanwhile.run();
                return fresh();
            }

            @Override
            public TableState known() {
                return known;
            }

            @Override
            public void reportDamagedRun(long indexId, String location) {}
        });
    }

    @Test
    void workersThatComeDuringAVerificationTakeTheRestOfIt() {
        List<Object[]> imported = List.of(row("a", "A"), row("b", "B"));
        table.firstImport(imported, imported);
        table.hasWorkers = true;
        table.looksBeforeWorkersCome.set(3);

        Verification byId = reader.verify("by_id", null);
        assertThat(byId.exact()).isTrue();
        assertThat(byId.rows()).isEqualTo(2);
        assertThat(table.surveysOnWorkers)
                .as("the entries twice, but not the file")
                .hasValue(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyWithVeryManyDeadVersionsIsNoDuplicate(boolean onWorkers) {
        table.hasWorkers = onWorkers;
        List<Object[]> imported = List.of(row("a", "A"), row("a", "A"));
        table.firstImport(imported, imported);
        table.upsert(Stream.generate(() -> row("hot", "B"))
                .limit(DuplicateKeys.MAX_COUNTED + 10)
                .toArray(Object[][]::new));

        Verification byId = reader.verify("by_id", null);
        assertThat(byId.exact()).isTrue();
        assertThat(byId.rows()).isEqualTo(3);
        assertThat(byId.duplicateKeys()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void verifyFindsWrongEntriesAndDuplicateKeys(boolean onWorkers) {
        table.hasWorkers = onWorkers;
        table.firstImport(
                List.of(row("a", "A"), row("a", "A"), row("b", "B"), row("b", "B")),
                List.of(row("a", "A"), row("a", "A"), row("b", "B"), row("b", "wrong")));
        table.upsert(row("b", "C"));
        Verification byId = reader.verify("by_id", null);
        assertThat(byId.exact()).isTrue();
        assertThat(byId.rows()).isEqualTo(3);
        assertThat(byId.duplicateKeys()).isEqualTo(1);
        assertThat(byId.problems()).singleElement().asString().contains("(a)");
        Verification byPostcode = reader.verify("by_postcode", null);
        assertThat(byPostcode.exact()).isFalse();
        assertThat(byPostcode.problems())
                .singleElement()
                .asString()
                .contains(table.fresh().file(0).source().location());
    }

    private void checkAgainstModel(long instant, Random random) {
        ReadOptions at = LATEST.withAt(instant);
        List<List<Object>> expected = table.modelAt(instant);
        assertThat(drain(reader.scan(at))).containsExactlyInAnyOrderElementsOf(expected);
        List<String> ids = Stream.generate(() -> "id" + random.nextInt(40))
                .limit(1 + random.nextInt(6))
                .toList();
        check(
                "by_id",
                new Condition.In(ids.stream().map(id -> new Object[] {id}).toList()),
                at,
                row -> ids.contains(row.get(0)));
        check("by_id", Condition.equalTo("id0"), at, row -> row.get(0).equals("id0"));
        check("by_postcode", Condition.equalTo("P1"), at, row -> "P1".equals(row.get(1)));
        check(
                "by_postcode",
                new Condition.Prefix(new Object[] {"P1"}),
                at,
                row -> row.get(1) instanceof String text && text.startsWith("P1"));
        check(
                "by_postcode",
                new Condition.Range(null, new Object[] {"P3"}),
                at,
                row -> row.get(1) instanceof String text && text.compareTo("P3") < 0);
        check("by_postcode", new Condition.IsNull(), at, row -> row.get(1) == null);
        for (String index : List.of("by_id", "by_postcode")) {
            assertThat(reader.verify(index, instant))
                    .isEqualTo(new Verification(true, instant, expected.size(), 0, 0, 0, List.of()));
        }
    }

    private void check(String index, Condition condition, ReadOptions at, Predicate<List<Object>> matches) {
        List<List<Object>> expected =
                table.modelAt(at.at()).stream().filter(matches).toList();
        Answer answer = reader.lookup(index, columns -> condition, at);
        assertThat(drain(answer)).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(answer.stats().filesScanned())
                .isLessThanOrEqualTo(
                        table.fresh().index(index).coverage().debt().size());
        assertThat(drain(reader.lookup(index, columns -> condition, at.withColumns(List.of("version")))))
                .containsExactlyInAnyOrderElementsOf(
                        expected.stream().map(row -> row.subList(2, 3)).toList());
        assertThat(reader.count(index, columns -> condition, at).count()).isEqualTo(expected.size());
    }

    private void commitSomething(Random random) {
        Supplier<Object[]> row = () -> row(
                "id" + random.nextInt(1 + random.nextInt(40)),
                random.nextInt(8) == 0 ? null : "P" + random.nextInt(14));
        Supplier<Batch> batch = () ->
                new Batch(Stream.generate(row).limit(1 + random.nextInt(12)).toList(), random.nextInt(4) == 0);
        table.commit(Stream.generate(batch).limit(1 + random.nextInt(3)).toList(), random.nextInt(5) > 0);
    }

    private long randomInstant(Random random) {
        return random.nextLong(table.fresh().horizon(), table.fresh().instant() + 1);
    }

    private Answer postcode(String value, ReadOptions options) {
        return reader.lookup("by_postcode", columns -> Condition.equalTo(value), options);
    }

    private Object[] row(String id, String postcode) {
        return new Object[] {id, postcode, version++};
    }

    private Object[][] rows(int from, int to, String postcode) {
        return IntStream.range(from, to).mapToObj(i -> row("id" + i, postcode)).toArray(Object[][]::new);
    }

    private static List<List<Object>> drain(Answer answer) {
        List<List<Object>> rows = new ArrayList<>();
        answer.forEachRemaining(row -> rows.add(Arrays.asList(row)));
        return rows;
    }

    private static void assertFails(ErrorCode code, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        TidemarkException.class,
                        error -> assertThat(error.code()).isEqualTo(code));
    }
}
