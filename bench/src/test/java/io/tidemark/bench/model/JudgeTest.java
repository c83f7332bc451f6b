package io.tidemark.bench.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.workload.Postcodes;
import io.tidemark.bench.workload.TableShape;
import io.tidemark.bench.workload.Traffic;
import io.tidemark.bench.workload.Workload;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class JudgeTest {
    private static final int BASE_ROWS = 5_000;
    private static final int BATCHES = 40;

    private static Workload workload(TableShape.Key key) {
        return new Workload(
                new TableShape(7, BASE_ROWS, 1_000, TableShape.Width.NARROW, key, TableShape.Ids.UUID),
                new Traffic(20, 300, Duration.ofSeconds(1), false, 5, Duration.ZERO));
    }

    @ParameterizedTest
    @EnumSource
    void modelAgreesWithAFullCopyOfTheTableWhateverTheCommitOrder(TableShape.Key key) {
        Workload workload = workload(key);
        int keyWidth = workload.shape().keyColumns().size();
        Function<Object[], List<Object>> identity = row -> Arrays.asList(row).subList(0, keyWidth == 0 ? 7 : keyWidth);
        Map<List<Object>, Object[]> copy = new HashMap<>();
        LongStream.range(0, BASE_ROWS).mapToObj(workload::row).forEach(row -> copy.put(identity.apply(row), row));
        List<Integer> order =
                new ArrayList<>(IntStream.range(0, BATCHES).boxed().toList());
        Collections.shuffle(order, new Random(1));
        TableModel model = new TableModel(workload);

        for (int batch : order) {
            workload.upserts(batch).mapToObj(workload::row).forEach(row -> copy.put(identity.apply(row), row));
            workload.deletes(batch)
                    .forEach(serial -> copy.remove(List.of(workload.rows().keyValues(workload.keyOf(serial)))));
            model.apply(batch);

            assertThat(model.liveRows()).isEqualTo(copy.size());
            assertThat(LongStream.range(0, model.endSerial())
                            .filter(model::isLive)
                            .toArray())
                    .isEqualTo(serials(workload, copy, row -> true));
        }
        for (long serial = 0; serial < model.endSerial(); serial += 97) {
            Object[] sample = workload.row(serial);
            int postcode = workload.rows().postcodes().of(serial);
            assertThat(live(model, new Question.Postcode(postcode)))
                    .isEqualTo(serials(workload, copy, row -> Objects.equals(row[2], sample[2])));
            assertThat(live(model, new Question.Key(workload.keyOf(serial))))
                    .isEqualTo(serials(
                            workload,
                            copy,
                            row -> row[0].equals(sample[0]) && (keyWidth < 2 || row[1].equals(sample[1]))));
            int sector = Math.max(0, postcode) / Postcodes.PER_SECTOR;
            assertThat(live(model, new Question.Sector(sector)))
                    .isEqualTo(serials(
                            workload,
                            copy,
                            row -> row[2] instanceof String text && text.startsWith(Postcodes.sectorText(sector))));
        }
    }

    @Test
    void findsMissingStaleRepeatedForeignAndFutureRows() {
        Workload workload = workload(TableShape.Key.SHIPMENT);
        Ledger ledger = new Ledger(1);
        ledger.add(0, 5);
        long update = workload.upserts(0).max().orElseThrow();
        long key = workload.keyOf(update);
        long added = workload.firstSerial(0);
        Judge judge = new Judge(fault -> {});
        judge.submit(new Answer(new Question.Key(key), 4, new long[] {key}, false));
        judge.submit(new Answer(new Question.Key(added), 5, new long[] {added}, false));
        judge.submit(new Answer(new Question.Key(added), 4, new long[] {added}, false));
        judge.submit(new Answer(new Question.Key(key), 5, new long[] {key}, true));
        judge.submit(new Answer(new Question.Key(added), 6, new long[] {}, false));
        judge.submit(new Answer(new Question.Key(added), 7, new long[] {added, added}, false));
        judge.submit(new Answer(new Question.Key(added), 8, new long[] {added, added + 1}, false));

        assertThat(judge.judge(workload, ledger, List.of()).firstFaults())
                .map(fault -> fault.substring(fault.lastIndexOf(") ") + 2))
                .containsExactly("is not live", "is not live", "is missing", "was returned twice", "does not match");
    }

    @Test
    void failedLookupsDoNotHideAWrongAnswer() {
        List<String> logged = new ArrayList<>();
        Judge judge = new Judge(logged::add);
        IntStream.range(0, 50).forEach(i -> judge.lookupFailed(new IllegalStateException("cut short")));
        judge.fault("wrong");

        Judge.Verdict verdict = judge.judge(workload(TableShape.Key.SHIPMENT), new Ledger(1), List.of());
        assertThat(verdict.faults() - verdict.failedLookups()).isOne();
        assertThat(verdict.firstFaults()).contains("wrong");
        assertThat(logged).hasSize(51);
    }

    @Test
    void postcodesAreDistinctSkewedAndOnePercentNull() {
        assertThat(IntStream.range(0, Postcodes.COUNT)
                        .mapToObj(Postcodes::text)
                        .distinct()
                        .count())
                .isEqualTo(1_800_000);
        Postcodes postcodes = workload(TableShape.Key.NONE).rows().postcodes();
        Map<Integer, Long> counts = LongStream.range(0, 1_000_000)
                .mapToObj(postcodes::of)
                .collect(Collectors.groupingBy(postcode -> postcode, Collectors.counting()));
        assertThat(counts.remove(Postcodes.NULL)).isBetween(9_500L, 10_500L);
        assertThat(Collections.max(counts.values())).isBetween(11_000L, 13_500L);
    }

    private static long[] serials(Workload workload, Map<List<Object>, Object[]> copy, Predicate<Object[]> filter) {
        return copy.values().stream()
                .filter(filter)
                .mapToLong(row -> workload.rows().serialOf((Instant) row[4]))
                .sorted()
                .toArray();
    }

    private static long[] live(TableModel model, Question question) {
        LongStream.Builder serials = LongStream.builder();
        question.forEachLive(model, serials);
        return serials.build().sorted().toArray();
    }
}
