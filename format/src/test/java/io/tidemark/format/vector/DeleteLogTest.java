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
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeleteLogTest {
    private record Delete(long address, long instant, KeyDigest doubt) {}

    private final SystemScheduler scheduler = new SystemScheduler();
    private final MemoryStore store = new MemoryStore();
    private final CountingStore counted = new CountingStore(store);
    private final DeleteLogReader reader = new DeleteLogReader(counted, scheduler, new ReadCache(scheduler, 1 << 26));
    private long chargedBytes;

    private DigestRows deletesOf(List<DeleteLogShard> shards, long[] addresses) {
        return reader.of(shards, addresses, bytes -> chargedBytes += bytes);
    }

    @AfterEach
    void stop() {
        scheduler.close();
    }

    /** The sizes give a shard whose head is all of it, its blocks, and its directory alone. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3_000, 60_000, 300_000})
    void rowsAndRangesGiveTheEarliestDeleteByEachKey(int count) {
        Random random = new Random(count);
        List<Delete> written = Stream.generate(() -> new Delete(
                        random.nextInt(8) == 0 ? 5L << 31 : (long) random.nextInt(40) << 31 | random.nextInt(count),
                        1 + random.nextInt(100_000),
                        random.nextBoolean() ? KeyDigest.NONE : new KeyDigest(random.nextInt(900), 1)))
                .limit(count)
                .toList();
        Collection<Delete> earliest = written.stream()
                .collect(Collectors.toMap(
                        delete -> List.of(delete.address(), delete.doubt()),
                        delete -> delete,
                        (one, other) -> one.instant() < other.instant() ? one : other))
                .values();
        List<DeleteLogShard> shards = write(written);
        Set<Long> asked = written.stream()
                .limit(300)
                .flatMap(delete -> Stream.of(delete.address(), delete.address() + 1))
                .collect(Collectors.toCollection(TreeSet::new));
        AddressRanges ranges =
                new AddressRanges(new long[] {0, 5L << 31, 30L << 31}, new long[] {1L << 31, 7L << 31, 90L << 31});

        assertThat(deletes(deletesOf(
                        shards, asked.stream().mapToLong(Long::longValue).toArray())))
                .isEqualTo(earliest.stream()
                        .filter(delete -> asked.contains(delete.address()))
                        .collect(Collectors.toSet()));
        List<DigestRows> stretches = reader.inStretches(shards, ranges, 2_000).stream()
                .map(Supplier::get)
                .toList();
        assertThat(DigestRows.join(stretches).size())
                .isEqualTo(reader.in(shards, ranges).size());
        assertThat(stretches).allMatch(stretch -> stretch.size() < 2_000 + 2 * 256 + 901);
        assertThat(deletes(DigestRows.join(stretches))).isEqualTo(deletes(reader.in(shards, ranges)));
        assertThat(deletes(reader.in(shards, ranges)))
                .isEqualTo(earliest.stream()
                        .filter(delete -> ranges.touch(delete.address(), delete.address()))
                        .collect(Collectors.toSet()));
    }

    @Test
    void aLiveRowCostsNoReadOfDigests() {
        List<DeleteLogShard> shards = write(LongStream.range(0, 60_000)
                .mapToObj(row -> new Delete(2 * row, 1, new KeyDigest(row, 1)))
                .toList());

        assertThat(deletesOf(shards, new long[] {1, 50_001}).size()).isZero();
        assertThat(counted.count(RequestKind.READ).requests()).isEqualTo(1);
        assertThat(deletesOf(shards, new long[] {50_000}).digest(0)).isEqualTo(new KeyDigest(25_000, 1));
        assertThat(chargedBytes).isEqualTo(DeleteLogReader.BYTES_PER_DOUBT);
        assertThat(counted.count(RequestKind.READ).requests()).isEqualTo(2);
    }

    @Test
    void rowsFromAllOverLeaveAFilterThatSparesLaterSearchesTheirBlocks() {
        List<DeleteLogShard> shards = write(LongStream.range(0, 600_000)
                .mapToObj(row -> new Delete(2 * row, 1, KeyDigest.NONE))
                .toList());
        long[] live = LongStream.range(0, 2_000).map(row -> 600 * row + 1).toArray();
        long stored = shards.stream().mapToLong(shard -> shard.slice().length()).sum();

        assertThat(deletesOf(shards, new long[] {1}).size()).isZero();
        assertThat(counted.count(RequestKind.READ).bytes()).isLessThan(stored / 10);
        assertThat(deletesOf(shards, live).size()).isZero();
        long before = counted.count(RequestKind.READ).bytes();
        long[] others = LongStream.range(0, 20).map(row -> 60_000 * row + 3).toArray();

        assertThat(deletesOf(shards, others).size()).isZero();
        assertThat(counted.count(RequestKind.READ).bytes()).isEqualTo(before);
        assertThat(deletes(deletesOf(shards, new long[] {4_501, 4_502})))
                .containsExactly(new Delete(4_502, 1, KeyDigest.NONE));
    }

    @Test
    void everyChangedByteIsNoticed() {
        DeleteLogShard whole = write(List.of(new Delete(3, 4, KeyDigest.NONE), new Delete(9, 2, new KeyDigest(7, 8))))
                .get(0);
        for (int i = 0; i < whole.slice().length(); i++) {
            byte[] bytes = store.get(whole.slice().location()).clone();
            bytes[i] ^= 4;
            store.put("changed-" + i, bytes);
            DeleteLogShard changed = new DeleteLogShard(
                    new Slice("changed-" + i, 0, bytes.length), whole.headLength(), 2, whole.samples());

            assertThatThrownBy(() -> reader.in(List.of(changed), AddressRanges.of(0, 10)))
                    .isInstanceOf(DamagedObjectException.class)
                    .hasMessageContaining("changed-" + i);
        }
    }

    private List<DeleteLogShard> write(List<Delete> deletes) {
        DeleteLogWriter writer = new DeleteLogWriter(store, scheduler::uniqueName);
        deletes.forEach(delete -> writer.add(delete.address(), delete.instant(), delete.doubt()));
        return writer.finish();
    }

    private static Set<Delete> deletes(DigestRows rows) {
        Set<Delete> deletes = IntStream.range(0, rows.size())
                .mapToObj(i -> new Delete(rows.key(i), rows.value(i), rows.digest(i)))
                .collect(Collectors.toSet());
        assertThat(deletes).hasSize(rows.size());
        return deletes;
    }
}
