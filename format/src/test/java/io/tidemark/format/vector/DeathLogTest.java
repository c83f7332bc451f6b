package io.tidemark.format.vector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeathLogTest {
    private record Death(long address, long instant, KeyDigest doubt) {}

    private final SystemScheduler scheduler = new SystemScheduler();
    private final MemoryStore store = new MemoryStore();
    private final CountingStore counted = new CountingStore(store);
    private final DeathReader reader = new DeathReader(counted, scheduler, new ReadCache(scheduler, 1 << 26));

    @AfterEach
    void stop() {
        scheduler.close();
    }

    /** The sizes give a shard whose head is all of it, its blocks, and its directory alone. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3_000, 60_000, 300_000})
    void rowsAndRangesGiveTheEarliestDeathByEachKey(int count) {
        Random random = new Random(count);
        List<Death> written = Stream.generate(() -> new Death(
                        random.nextInt(8) == 0 ? 5L << 31 : (long) random.nextInt(40) << 31 | random.nextInt(count),
                        1 + random.nextInt(100_000),
                        random.nextBoolean() ? KeyDigest.NONE : new KeyDigest(random.nextInt(900), 1)))
                .limit(count)
                .toList();
        Collection<Death> earliest = written.stream()
                .collect(Collectors.toMap(
                        death -> List.of(death.address(), death.doubt()),
                        death -> death,
                        (one, other) -> one.instant() < other.instant() ? one : other))
                .values();
        List<DeathShard> shards = write(written);
        Set<Long> asked = written.stream()
                .limit(300)
                .flatMap(death -> Stream.of(death.address(), death.address() + 1))
                .collect(Collectors.toCollection(TreeSet::new));
        AddressRanges ranges =
                new AddressRanges(new long[] {0, 5L << 31, 30L << 31}, new long[] {1L << 31, 7L << 31, 90L << 31});

        assertThat(deaths(reader.of(
                        shards, asked.stream().mapToLong(Long::longValue).toArray())))
                .isEqualTo(earliest.stream()
                        .filter(death -> asked.contains(death.address()))
                        .collect(Collectors.toSet()));
        assertThat(deaths(reader.in(shards, ranges)))
                .isEqualTo(earliest.stream()
                        .filter(death -> ranges.touch(death.address(), death.address()))
                        .collect(Collectors.toSet()));
    }

    @Test
    void aLiveRowCostsNoReadOfDigests() {
        List<DeathShard> shards = write(LongStream.range(0, 60_000)
                .mapToObj(row -> new Death(2 * row, 1, new KeyDigest(row, 1)))
                .toList());

        assertThat(reader.of(shards, new long[] {1, 50_001}).size()).isZero();
        assertThat(counted.count(RequestKind.READ).requests()).isEqualTo(1);
        assertThat(reader.of(shards, new long[] {50_000}).digest(0)).isEqualTo(new KeyDigest(25_000, 1));
        assertThat(counted.count(RequestKind.READ).requests()).isEqualTo(2);
    }

    @Test
    void everyChangedByteIsNoticed() {
        DeathShard whole = write(List.of(new Death(3, 4, KeyDigest.NONE), new Death(9, 2, new KeyDigest(7, 8))))
                .get(0);
        for (int i = 0; i < whole.slice().length(); i++) {
            byte[] bytes = store.get(whole.slice().location()).clone();
            bytes[i] ^= 4;
            store.put("changed-" + i, bytes);
            DeathShard changed =
                    new DeathShard(new Slice("changed-" + i, 0, bytes.length), whole.headLength(), 2, whole.samples());

            assertThatThrownBy(() -> reader.in(List.of(changed), AddressRanges.of(0, 10)))
                    .isInstanceOf(DamagedObjectException.class)
                    .hasMessageContaining("changed-" + i);
        }
    }

    private List<DeathShard> write(List<Death> deaths) {
        DeathWriter writer = new DeathWriter(store, scheduler::uniqueName);
        deaths.forEach(death -> writer.add(death.address(), death.instant(), death.doubt()));
        return writer.finish();
    }

    private static Set<Death> deaths(DigestRows rows) {
        Set<Death> deaths = IntStream.range(0, rows.size())
                .mapToObj(i -> new Death(rows.key(i), rows.value(i), rows.digest(i)))
                .collect(Collectors.toSet());
        assertThat(deaths).hasSize(rows.size());
        return deaths;
    }
}
