package io.tidemark.format.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.key.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded trees of builds, drops and merges, with tiny buffers, against an in-memory sort. */
@Tag("slow")
class RunPropertyTest {
    private static final int SEEDS = Integer.getInteger("tidemark.seeds", 3);

    static Stream<Arguments> cases() {
        return Arrays.stream(Layout.values())
                .flatMap(layout -> Arrays.stream(KeyShape.values())
                        .flatMap(shape ->
                                IntStream.range(0, SEEDS).mapToObj(seed -> Arguments.of(layout, shape, seed))));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void runsHoldExactlyTheRowsOfTheirFiles(Layout layout, KeyShape shape, int seed) {
        Random random =
                new Random(new SplittableRandom(31L * seed + shape.name().hashCode()).nextLong());
        try (RunFixture fixture = new RunFixture(layout, seed == 0 ? RunLimits.DEFAULT : tinyLimits(random))) {
            List<Run> merged = new ArrayList<>();
            for (int group = 0; group < 2; group++) {
                List<Run> inputs = new ArrayList<>();
                for (int i = random.nextInt(5); i >= 0; i--) {
                    inputs.add(someDropped(random, newRun(fixture, layout, shape, random)));
                }
                Run run = fixture.merge(inputs, 1 + random.nextInt(6));
                check(fixture, layout, shape, run, random);
                merged.add(someDropped(random, run));
            }
            check(fixture, layout, shape, merged.get(0), random);
            check(fixture, layout, shape, fixture.merge(merged, 1 + random.nextInt(20)), random);
        }
    }

    @ParameterizedTest
    @MethodSource("cases")
    void clippingsMergeAsWholeShardsDo(Layout layout, KeyShape shape, int seed) {
        Random random =
                new Random(new SplittableRandom(37L * seed + shape.name().hashCode()).nextLong());
        try (RunFixture fixture = new RunFixture(layout, tinyLimits(random), random.nextInt(2) * 20_000L)) {
            List<Run> pieces = new ArrayList<>();
            for (int i = random.nextInt(8); i >= 0; i--) {
                List<List<byte[]>> files = Stream.generate(() -> shape.keys(random, random.nextInt(400)))
                        .limit(random.nextInt(4))
                        .toList();
                pieces.add(someDropped(random, fixture.index(files, RunUse.PIECE_OF_MANY)));
            }
            check(fixture, layout, shape, fixture.mergeClippings(pieces, 1 + random.nextInt(30)), random);
        }
    }

    /** Enough rows for the paths that only large sorts take. */
    @ParameterizedTest
    @MethodSource("largeCases")
    void largeSortsAgreeToo(Layout layout, KeyShape shape) {
        Random random = new Random(shape.name().hashCode());
        try (RunFixture fixture = new RunFixture(layout, RunLimits.DEFAULT)) {
            Run built = fixture.build(shape.keys(random, 140_000));
            Run piece = fixture.index(List.of(shape.keys(random, 70_000)), true);
            Run merged = fixture.merge(List.of(built, piece), 3);
            assertThat(fixture.scan(merged)).isEqualTo(fixture.expectedScan(merged));
        }
    }

    @ParameterizedTest
    @EnumSource
    void manyPiecesMergeInManyWindows(Layout layout) {
        Random random = new Random(7);
        try (RunFixture fixture = new RunFixture(layout, new RunLimits(1 << 24, 1 << 20, 256, 10_000, 0, 1 << 14))) {
            List<Run> pieces = Stream.generate(() -> fixture.index(List.of(KeyShape.SKEWED.keys(random, 2000)), true))
                    .limit(150)
                    .toList();
            Run merged = fixture.merge(pieces, 2);
            assertThat(fixture.scan(merged)).isEqualTo(fixture.expectedScan(merged));
        }
    }

    /** Files that claim many rows and have no entries stand in for a table of that size. */
    @ParameterizedTest
    @EnumSource
    void ordinalsMayNeedMoreThan32Bits(Layout layout) {
        Random random = new Random(11);
        try (RunFixture fixture = new RunFixture(layout, new RunLimits(1 << 24, 1 << 20, 64, 20, 0, 1 << 14))) {
            List<Run> inputs = new ArrayList<>();
            for (int i = 0; i < 6; i++) {
                inputs.add(fixture.index(
                        List.of(KeyShape.FEW_VALUES.keys(random, 900), KeyShape.SKEWED.keys(random, 900)), true));
                long[] huge = fixture.index(List.of(List.of()), true).fileIds();
                inputs.add(new Run(huge, new int[] {Integer.MAX_VALUE}, List.of()));
            }
            Run wide = fixture.merge(inputs, 7);
            assertThat(wide.shards()).anyMatch(shard -> shard.last().ordinal() > 1L << 32);
            check(fixture, layout, KeyShape.SKEWED, wide, random);

            Run again = fixture.merge(
                    List.of(wide.retaining(id -> id != 1 && id != 5), fixture.build(KeyShape.SKEWED.keys(random, 50))),
                    5);
            check(fixture, layout, KeyShape.SKEWED, again, random);
        }
    }

    static Stream<Arguments> largeCases() {
        Stream<Arguments> hashed =
                Stream.of(KeyShape.RANDOM_BYTES, KeyShape.FEW_VALUES).map(shape -> Arguments.of(Layout.HASH, shape));
        return Stream.concat(
                hashed,
                Stream.of(
                                KeyShape.RANDOM_BYTES,
                                KeyShape.SMALL_ALPHABET,
                                KeyShape.ZEROS,
                                KeyShape.SKEWED,
                                KeyShape.INTEGERS,
                                KeyShape.RARELY_ODD,
                                KeyShape.RARELY_LONG)
                        .map(shape -> Arguments.of(Layout.SORTED, shape)));
    }

    private static RunLimits tinyLimits(Random random) {
        return new RunLimits(
                1000 << random.nextInt(10),
                100 << random.nextInt(10),
                2 + random.nextInt(2 << random.nextInt(9)),
                2 + random.nextInt(50),
                random.nextInt(2000),
                200 << random.nextInt(8),
                random.nextBoolean()
                        ? null
                        : new EntryShape(
                                random.ints(random.nextInt(4), 0, 6).boxed().toList()));
    }

    private static Run newRun(RunFixture fixture, Layout layout, KeyShape shape, Random random) {
        Supplier<List<byte[]>> file = () -> shape.keys(random, random.nextInt(4) == 0 ? 0 : random.nextInt(700));
        int kind = random.nextInt(4);
        Run run = switch (kind) {
            case 0 -> fixture.build(file.get());
            case 3 -> fixture.write(shape.keys(random, 1 + random.nextInt(700)));
            default ->
                fixture.index(Stream.generate(file).limit(random.nextInt(6)).toList(), kind == 1);
        };
        if (kind == 1) {
            assertThat(fixture.scan(run).stream().sorted())
                    .isEqualTo(fixture.expectedScan(run).stream().sorted().toList());
        } else {
            check(fixture, layout, shape, run, random);
        }
        return run;
    }

    private static Run someDropped(Random random, Run run) {
        return random.nextBoolean() ? run : run.retaining(id -> random.nextInt(3) > 0);
    }

    private static void check(RunFixture fixture, Layout layout, KeyShape shape, Run run, Random random) {
        assertThat(fixture.scan(run)).isEqualTo(fixture.expectedScan(run));
        List<RunFixture.Row> model = fixture.model(run);
        Supplier<byte[]> key = () -> model.isEmpty() || random.nextInt(4) == 0
                ? shape.keys(random, 1).get(0)
                : model.get(random.nextInt(model.size())).key();
        Supplier<KeyRange> range = () -> layout == Layout.HASH || random.nextInt(3) > 0
                ? KeyRange.exactly(key.get())
                : new KeyRange(key.get(), random.nextInt(5) == 0 ? null : key.get());
        RunReader reader = fixture.coldReader();
        for (int lookup = 0; lookup < 8; lookup++) {
            List<KeyRange> ranges = Stream.generate(range)
                    .limit(random.nextInt(2 << random.nextInt(5)))
                    .toList();
            List<String> expected = model.stream()
                    .filter(row -> ranges.stream().anyMatch(one -> one.contains(row.key(), 0, row.key().length)))
                    .map(RunFixture.Row::address)
                    .toList();
            assertThat(fixture.find(reader, run, ranges)).isEqualTo(expected);
        }
    }
}
