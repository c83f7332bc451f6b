package io.tidemark.format.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.format.key.KeyRange;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How large runs, ranges, records and lookups are. */
class RunSizeTest {
    private final Random random = new Random(3);

    @ParameterizedTest
    @CsvSource({"SORTED,ONE_VALUE", "HASH,ONE_VALUE", "SORTED,SKEWED", "HASH,INTEGERS", "SORTED,INTEGERS"})
    void rangesAreEvenAlsoWhenOneValueHasAllTheRows(Layout layout, KeyShape shape) {
        try (RunFixture fixture = new RunFixture(layout, new RunLimits(1 << 20, 1 << 20, 16, 10_000, 0, 1000))) {
            List<Run> pieces = Stream.generate(() -> fixture.index(List.of(shape.keys(random, 200)), true))
                    .limit(400)
                    .toList();
            assertThat(fixture.mergeRanges(pieces, 4))
                    .hasSize(4)
                    .allSatisfy(shards -> assertThat(
                                    shards.stream().mapToInt(Shard::entries).sum())
                            .isBetween(14_000, 26_000));
        }
    }

    @Test
    void aHashEntryTakesUnderSevenBytesAndALookupReadsOneBlock() {
        try (RunFixture fixture = new RunFixture(Layout.HASH, RunLimits.DEFAULT)) {
            List<byte[]> keys = IntStream.range(0, 300_000)
                    .mapToObj(i -> ("PW-2027-" + i).getBytes(StandardCharsets.UTF_8))
                    .toList();
            Run run = fixture.index(List.of(keys), false);
            assertThat(run.bytes()).isLessThan(7L * keys.size());

            List<Integer> hits = new ArrayList<>();
            int blocks = fixture.coldReader()
                    .find(Layout.HASH, run, List.of(KeyRange.exactly(keys.get(77))), (file, row) -> hits.add(row));
            assertThat(hits).containsExactly(77);
            assertThat(blocks).isEqualTo(1);
        }
    }

    @Test
    void keysWithALongSharedPrefixStillSplitIntoRanges() {
        try (RunFixture fixture =
                new RunFixture(Layout.SORTED, new RunLimits(1 << 26, 1 << 20, 4096, 10_000, 0, 1000))) {
            Supplier<byte[]> key = () -> ("/".repeat(2000) + random.nextInt()).getBytes(StandardCharsets.UTF_8);
            List<Run> pieces = Stream.generate(() -> fixture.index(
                            List.of(Stream.generate(key).limit(600).toList()), true))
                    .limit(20)
                    .toList();
            List<List<Shard>> ranges = fixture.mergeRanges(pieces, 3);
            assertThat(ranges)
                    .hasSize(3)
                    .allSatisfy(shards -> assertThat(
                                    shards.stream().mapToInt(Shard::entries).sum())
                            .isLessThan(8000));
            Run merged =
                    Run.merged(pieces, ranges.stream().flatMap(List::stream).toList());
            assertThat(fixture.scan(merged)).isEqualTo(fixture.expectedScan(merged));
        }
    }

    @ParameterizedTest
    @CsvSource({"1000000,390625", "200000000,390625", "30000000000,58593750"})
    void aMergedShardHasA512thOfItsRunButIsNeverTiny(long runRows, int most) {
        try (RunFixture fixture = new RunFixture(Layout.HASH, RunLimits.DEFAULT)) {
            int entries = 900_000;
            Shard piece = fixture.index(List.of(KeyShape.INTEGERS.keys(random, entries)), false)
                    .shards()
                    .get(0);

            List<Shard> merged = fixture.merge(RangeMerge.ofShard(piece, runRows));

            assertThat(merged)
                    .hasSize(1 + entries / most)
                    .allMatch(shard -> shard.entries() < most + Block.MAX_ENTRIES);
            assertThat(merged.stream().mapToInt(Shard::entries).sum()).isEqualTo(entries);
        }
    }

    @Test
    void longKeysDoNotMakeLongRecords() {
        try (RunFixture fixture = new RunFixture(Layout.SORTED, RunLimits.DEFAULT)) {
            Shard shard = fixture.build(List.of(new byte[100_000])).shards().get(0);
            assertThat(Stream.concat(Stream.of(shard.first(), shard.last()), shard.samples().stream()))
                    .allSatisfy(cut -> assertThat(cut.key()).hasSize(128));
        }
    }

    @Test
    void partsOfAnOverflowingSortAreDeleted() {
        try (RunFixture fixture = new RunFixture(Layout.SORTED, new RunLimits(2000, 1 << 20, 64, 1000, 0, 1000))) {
            Run run = fixture.index(List.of(KeyShape.INTEGERS.keys(random, 1000)), false);
            assertThat(fixture.store.list("runs/", 100)).hasSize(1).hasSameSizeAs(run.shards());
        }
    }

    @Test
    void aHashIndexRefusesRanges() {
        try (RunFixture fixture = new RunFixture(Layout.HASH, RunLimits.DEFAULT)) {
            Run run = fixture.build(List.of(new byte[] {1}));
            assertThatThrownBy(() -> fixture.find(fixture.coldReader(), run, List.of(new KeyRange(new byte[0], null))))
                    .hasMessageContaining("Cannot look up a range in a hash index");
        }
    }
}
