package io.tidemark.engine.lookup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.engine.verify.Verification;
import io.tidemark.store.Twins;
import io.tidemark.timeline.change.DeletesLogged;
import io.tidemark.timeline.change.PinTaken;
import io.tidemark.timeline.state.Pin;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A low {@code task_rows} gives a few files the bundles, stripes, pages and batches of a huge table. */
@Tag("slow")
class LargeVerificationTest {
    private final HandDrivenTable table = new HandDrivenTable();

    @BeforeEach
    void addWorkers() {
        table.hasWorkers = true;
        table.taskRows = 64;
    }

    @AfterEach
    void close() {
        table.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 64, 4096})
    void duplicatesAreCountedExactlyAcrossPagesAndDeletes(int taskRows) {
        table.taskRows = taskRows;
        Random random = new Random(taskRows);
        List<List<Object[]>> files = files(40, 10, _ -> "id" + (random.nextInt(4) == 0 ? 0 : random.nextInt(300)));
        table.firstImport(files, files::get);
        Set<Object> rewritten = Set.of("id1", "id2", "id3", "id4", "id5", "id6", "id7", "id8");
        rewritten.forEach(id -> table.upsert(new Object[] {id, "new", 1L}));
        List<Object> left = files.stream()
                .flatMap(List::stream)
                .map(row -> row[0])
                .filter(id -> !rewritten.contains(id))
                .toList();
        long expected = left.size() - Set.copyOf(left).size();

        for (Runnable step :
                List.<Runnable>of(() -> {}, table::settle, table::mergeRuns, () -> table.compact(() -> {}))) {
            step.run();
            Verification found = table.reader.verify("by_id", null);
            assertThat(found.exact()).isTrue();
            assertThat(found.rows()).isEqualTo(left.size() + rewritten.size());
            assertThat(found.duplicateKeys()).isEqualTo(expected);
        }
    }

    @Test
    void equalHashesOfOtherKeysAreNoDuplicates() {
        List<List<Object[]>> files = files(2, 1, List.of("a1071rl4qey", "aocumfvbiz")::get);
        table.firstImport(files, files::get);

        assertThat(table.reader.verify("by_id", null).duplicateKeys()).isZero();
        assertThat(table.surveysOnWorkers)
                .as("files, entries, suspects and their keys")
                .hasValue(4);
    }

    @Test
    void twoFilesOfOneBundleThatSwappedTheirEntriesAreNamed() {
        List<List<Object[]>> files = files(70, 3, row -> "id" + row);
        table.firstImport(files, file -> files.get(file == 40 ? 41 : file == 41 ? 40 : file));

        Verification found = table.reader.verify("by_id", null);

        assertThat(found.exact()).isFalse();
        assertThat(found.missing()).isEqualTo(2);
        assertThat(found.problems()).hasSize(2);
        assertThat(found.problems().get(0))
                .contains(table.fresh().file(40).source().location());
        assertThat(found.problems().get(1))
                .contains(table.fresh().file(41).source().location());
    }

    @Test
    void settlingThatOutlastsTheRetentionMovesTheVerificationToALaterInstant() {
        List<List<Object[]>> files = files(1, 50, row -> "id" + row);
        table.firstImport(files, files::get);
        table.upsert(new Object[] {"new", "code", 1L});
        table.onRequestToSettle = () -> {
            table.onRequestToSettle = table::settle;
            table.settle();
            table.clean(table.upsert(new Object[] {"newer", "code", 1L}));
        };

        Verification found = table.reader.verify("by_id", null);

        assertThat(found.exact()).isTrue();
        assertThat(found.rows()).isEqualTo(52);
    }

    @Test
    void keysThatWereWrittenAgainTakeSurveysByThePageAndOnlyUntilTheyAreCompacted() {
        int suspectsOfAPage = 32;
        table.taskRows = 256 * suspectsOfAPage;
        List<List<Object[]>> files = files(1, 10 * suspectsOfAPage, row -> "id" + row);
        table.firstImport(files, files::get);
        table.upsert(files.getFirst().toArray(Object[][]::new));
        table.settle();

        // Both versions of each key are suspects. One survey finds a page of them, and another reads their keys.
        assertThat(surveysForDuplicates()).isLessThanOrEqualTo(2 * 20 + 2);

        table.compact(() -> {});
        assertThat(surveysForDuplicates()).isLessThanOrEqualTo(2);
    }

    private int surveysForDuplicates() {
        table.surveysOnWorkers.set(0);
        table.reader.verify("by_postcode", null);
        int ofComparing = table.surveysOnWorkers.getAndSet(0);
        assertThat(table.reader.verify("by_id", null).duplicateKeys()).isZero();
        return table.surveysOnWorkers.get() - ofComparing;
    }

    @Test
    void deletesThatTakeSeveralStretchesCountNoFileTwice() {
        table.hasWorkers = false;
        List<Object[]> rows = files(1, 600_000, row -> "id" + row).getFirst();
        table.firstImport(rows, rows);
        table.commit(List.of(new HandDrivenTable.Batch(rows.subList(1, rows.size()), true)), true);
        table.settle();

        Verification found = table.reader.verify("by_postcode", null);

        assertThat(found.problems()).isEmpty();
        assertThat(found.rows()).isOne();
    }

    @Test
    void aCacheDoesNotStandInForALostDeleteLog() {
        table.hasWorkers = false;
        table.upsert(new Object[] {"a", "old", 1L});
        table.upsert(new Object[] {"a", "new", 2L});
        table.settle();
        TableReader warm = new TableReader(table.contextWithCache(16 << 20), table);
        assertThat(warm.verify("by_postcode", null).rows()).isOne();
        warm.lookup("by_postcode", _ -> Condition.equalTo("old"), ReadOptions.LATEST)
                .forEachRemaining(_ -> {});
        String shard = table.fresh().tail().log().shards().getFirst().slice().location();

        table.store.delete(List.of(shard));
        assertThat(warm.verify("by_postcode", null).rows()).isOne();
        table.store.delete(List.of(Twins.of(shard)));

        assertThatThrownBy(() -> warm.verify("by_postcode", null)).hasMessageContaining(shard);
    }

    @Test
    void aDuplicateAmongUpsertedRowsIsCounted() {
        table.upsert(new Object[] {"twice", "old", 1L}, new Object[] {"replaced", "old", 1L});
        table.upsert(new Object[] {"replaced", "new", 2L});
        table.settle();
        assertThat(table.reader.verify("by_id", null).duplicateKeys()).isZero();

        table.upsert(new Object[] {"twice", "new", 2L});
        long pin = table.apply(new PinTaken(Pin.Kind.LOG));
        table.apply(new DeletesLogged(pin, pin, List.of(), List.of()));

        assertThat(table.reader.verify("by_id", null).duplicateKeys()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"by_id", "by_postcode"})
    void aCacheDoesNotStandInForALostRun(String index) {
        table.hasWorkers = false;
        table.upsert(new Object[] {"a", "code", 1L});
        TableReader warm = new TableReader(table.contextWithCache(16 << 20), table);
        assertThat(warm.verify(index, null).exact()).isTrue();
        List<String> shards = table.fresh().indexes().values().stream()
                .filter(candidate -> candidate.name().equals(index))
                .flatMap(found -> found.coverage().runs().values().stream())
                .flatMap(stored -> stored.run().shards().stream())
                .map(shard -> shard.slice().location())
                .toList();

        table.store.delete(shards);

        assertThatThrownBy(() -> warm.verify(index, null)).hasMessageContaining(shards.getFirst());
    }

    @Test
    void tasksAndResultsGrowWithTheFilesAndNotWithTheirSquare() {
        assertThat(bytesFor(400)).isLessThan(5 * bytesFor(100));
    }

    private static long bytesFor(int fileCount) {
        try (HandDrivenTable large = new HandDrivenTable()) {
            large.hasWorkers = true;
            large.taskRows = 64;
            List<List<Object[]>> files = files(fileCount, 8, row -> "id" + row);
            large.firstImport(files, files::get);
            large.mergeRuns(fileCount / 4);
            assertThat(large.reader.verify("by_id", null).exact()).isTrue();
            assertThat(large.surveysOnWorkers).hasValueGreaterThan(fileCount / 4);
            return large.surveyBytes.get();
        }
    }

    private static List<List<Object[]>> files(int count, int rows, IntFunction<String> idOfRow) {
        return IntStream.range(0, count)
                .mapToObj(file -> IntStream.range(file * rows, (file + 1) * rows)
                        .mapToObj(row -> new Object[] {idOfRow.apply(row), "P" + row % 7, 0L})
                        .toList())
                .toList();
    }
}
