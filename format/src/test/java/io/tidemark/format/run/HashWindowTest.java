package io.tidemark.format.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.sort.RecordSort;
import io.tidemark.format.sort.Strides;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HashWindowTest {
    private record Entry(long hash, long ordinal) {}

    @ParameterizedTest
    @CsvSource({
        "1, 48, 0",
        "100, 48, 16",
        "100, 48, 17",
        "8191, 48, 48",
        "8192, 48, 48",
        "200000, 31, 35",
        "200000, 48, 48",
        "200000, 2, 35",
        "200000, 0, 48"
    })
    void ordersByHashAndThenOrdinal(int count, int spanBits, int ordinalBits) {
        check(count, spanBits, ordinalBits, false);
        // Then the hashes crowd into the last partition.
        check(count, spanBits, ordinalBits, true);
    }

    private static void check(int count, int spanBits, int ordinalBits, boolean fromTheStart) {
        Random random = new Random(count);
        long lowest = (1L << 48) - (1L << spanBits);
        HashBlock given = new HashBlock();
        given.hashes = random.longs(count, lowest, 1L << 48).toArray();
        given.ordinals = random.longs(count, 0, 1L << ordinalBits).sorted().toArray();
        given.size = count;
        HashWindow window = new HashWindow(new RecordSort(Strides.UNBROKEN));
        List<Entry> expected = entriesOf(given).stream()
                .sorted(Comparator.comparingLong(Entry::hash))
                .toList();
        window.expect(new Window(HashCuts.cut(fromTheStart ? 0 : lowest, 0), null, count, 1L << ordinalBits));
        window.add(given, 0, count / 3);
        window.add(given, count / 3, count);

        List<Entry> written = new ArrayList<>();
        HashEncoder encoder = new HashEncoder(
                (bytes, length, entries, floor, last) -> {
                    HashBlock block = new HashBlock();
                    block.decode(bytes, 0, entries, Cut.START, null);
                    written.addAll(entriesOf(block));
                },
                RunLimits.DEFAULT);
        window.drainTo(encoder);
        encoder.finish();

        assertThat(written).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100, 20_000})
    void hashesGiveTheSameRunAsTheirKeys(int count) {
        KeyBatch keys = RunFixture.batch(KeyShape.SKEWED.keys(new Random(count), count));
        RunBuilder ofKeys = new RunBuilder(Layout.HASH);
        ofKeys.add(keys);
        RunBuilder ofHashes = new RunBuilder(Layout.HASH);
        ofHashes.addHashes(KeyHash.ofAll(keys));

        assertThat(ofHashes.finish().bytes()).isEqualTo(ofKeys.finish().bytes());
    }

    private static List<Entry> entriesOf(HashBlock block) {
        return IntStream.range(0, block.size)
                .mapToObj(i -> new Entry(block.hashes[i], block.ordinals[i]))
                .toList();
    }
}
