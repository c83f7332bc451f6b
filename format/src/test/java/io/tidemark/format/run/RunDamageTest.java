package io.tidemark.format.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.format.sort.Strides;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class RunDamageTest {
    private final Random random = new Random(5);

    private static RunLimits limits(int wholeShardBytes) {
        return new RunLimits(1 << 20, 1 << 20, 40, 1000, wholeShardBytes, 1000);
    }

    @ParameterizedTest
    @CsvSource({"HASH,0", "HASH,100000", "SORTED,0", "SORTED,100000"})
    void aFlipInAnyByteIsReportedWithTheObjectsName(Layout layout, int wholeShardBytes) {
        try (RunFixture fixture = new RunFixture(layout, limits(wholeShardBytes))) {
            List<byte[]> keys = KeyShape.SKEWED.keys(random, 100);
            for (Run run : List.of(fixture.index(List.of(keys), false), fixture.write(keys))) {
                byte[] good = fixture.store.get(location(run));
                for (int at = 0; at < good.length; at++) {
                    byte[] bad = good.clone();
                    bad[at] ^= (byte) (1 << random.nextInt(8));
                    replace(fixture, run, bad);
                    assertDamaged(fixture, run);
                }
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void anUnsortedShardThatAnotherReplacedIsReported(Layout layout) {
        try (RunFixture fixture = new RunFixture(layout, RunLimits.DEFAULT)) {
            Run run = fixture.write(List.of(new byte[] {1}));
            replace(fixture, run, fixture.store.get(location(fixture.write(List.of(new byte[] {2})))));

            assertDamaged(fixture, run);
        }
    }

    @ParameterizedTest
    @CsvSource({"HASH,0", "HASH,100000", "SORTED,0", "SORTED,100000"})
    void aTruncatedMissingOrReplacedShardIsReported(Layout layout, int wholeShardBytes) {
        try (RunFixture fixture = new RunFixture(layout, limits(wholeShardBytes))) {
            Run run = fixture.index(List.of(List.of(new byte[] {1})), false);
            Run other = fixture.index(List.of(List.of(new byte[] {2})), false);
            byte[] good = fixture.store.get(location(run));
            assertThat(other.bytes()).isEqualTo(run.bytes());

            replace(fixture, run, fixture.store.get(location(other)));
            assertDamaged(fixture, run);
            replace(fixture, run, Arrays.copyOf(good, good.length - 1));
            assertDamaged(fixture, run);
            fixture.store.delete(List.of(location(run)));
            assertDamaged(fixture, run);
        }
    }

    @ParameterizedTest
    @EnumSource
    void anEntryBeyondTheRunsRowsIsDamage(Layout layout) {
        try (RunFixture fixture = new RunFixture(layout, RunLimits.DEFAULT)) {
            Run run = fixture.index(List.of(KeyShape.SKEWED.keys(random, 100)), false);
            assertDamaged(fixture, new Run(run.fileIds(), new int[] {99}, run.shards()));
        }
    }

    /** Checksums are made to match, so that the parsers themselves meet the garbage. */
    @ParameterizedTest
    @EnumSource
    void parsersTurnGarbageIntoDamageAndNothingElse(Layout layout) {
        int refused = 0;
        try (RunFixture fixture = new RunFixture(layout, RunLimits.DEFAULT)) {
            for (int round = 0; round < 4000; round++) {
                byte[] bytes = fuzzedShard(layout, round % 2 == 0);
                String location = "fuzzed/" + round;
                fixture.store.put(location, bytes);
                try {
                    Shard shard = new EncodedShard(bytes).at(location, 0);
                    assertThat(fixture.scan(new Run(new long[] {1}, new int[] {100}, List.of(shard))))
                            .hasSizeLessThanOrEqualTo(shard.entries());
                } catch (DamagedObjectException e) {
                    assertThat(e.location()).isEqualTo(location);
                    refused++;
                }
            }
        }
        assertThat(refused).isGreaterThan(400);
    }

    private byte[] fuzzedShard(Layout layout, boolean inBlock) {
        ByteArrayOutputStream shard = new ByteArrayOutputStream();
        DirectoryBuilder directory = new DirectoryBuilder(layout, false);
        BlockSink sink = (bytes, length, entries, floor, last) -> {
            if (inBlock) {
                scramble(bytes, length);
            }
            shard.write(bytes, 0, length);
            directory.add(bytes, length, entries, floor, last);
        };
        EntrySorter sorter = EntrySorter.of(layout, Strides.UNBROKEN);
        BlockEncoder encoder = BlockEncoder.of(layout, sink, RunLimits.DEFAULT, false);
        KeyShape shape = random.nextBoolean() ? KeyShape.SKEWED : KeyShape.SMALL_ALPHABET;
        sorter.add(RunFixture.batch(shape.keys(random, 100)), 0, 100, 0);
        sorter.drainTo(encoder);
        encoder.finish();
        byte[] sealed = directory.seal();
        byte[] body = Arrays.copyOfRange(sealed, Envelope.HEADER_BYTES, sealed.length - Integer.BYTES);
        if (!inBlock) {
            scramble(body, body.length);
        }
        shard.writeBytes(Directory.NARROW.seal(body));
        return shard.toByteArray();
    }

    private void scramble(byte[] bytes, int length) {
        for (int i = random.nextInt(3); i >= 0; i--) {
            bytes[random.nextInt(length)] = (byte) random.nextInt();
        }
    }

    private static void assertDamaged(RunFixture fixture, Run run) {
        assertThatThrownBy(() -> fixture.scan(run))
                .isInstanceOf(DamagedObjectException.class)
                .hasMessageContaining(location(run));
        assertThatThrownBy(() -> fixture.merge(List.of(run), 1))
                .isInstanceOf(DamagedObjectException.class)
                .hasMessageContaining(location(run));
    }

    private static void replace(RunFixture fixture, Run run, byte[] bytes) {
        fixture.store.delete(List.of(location(run)));
        fixture.store.put(location(run), bytes);
    }

    private static String location(Run run) {
        return run.shards().get(0).slice().location();
    }
}
