package io.tidemark.format.tail;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.sort.Strides;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TailSearchTest {
    private final SystemScheduler scheduler = new SystemScheduler();
    private final MemoryStore store = new MemoryStore();
    private final KeySetReader keySets = new KeySetReader(store, new ReadCache(scheduler, 1 << 20));
    private final TailLoader loader = new TailLoader(keySets, scheduler);
    private final List<PartKeys> parts = new ArrayList<>();
    private final Map<String, TreeSet<WriteOrder>> model = new HashMap<>();

    @AfterEach
    void stop() {
        scheduler.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000, 1_000_000})
    void aRollingTailFindsTheSameWritesAsAModel(long heapKeys) {
        Random random = new Random(1);
        RollingTail rolling = rolling(heapKeys, Scratch.IN_HEAP);
        for (long instant = 1; instant <= 200; instant++) {
            for (int part = 0; part < 1 + instant % 2; part++) {
                write(
                        instant,
                        part,
                        IntStream.range(0, random.nextInt(700))
                                .mapToObj(i -> randomKey(random))
                                .toList());
            }
            long settled = instant / 50 * 40;
            long through = random.nextLong(settled, instant + 1);
            TailIndex tail = rolling.covering(settled, through, this::between);
            for (int probe = 0; probe < 50; probe++) {
                WriteOrder after = new WriteOrder(
                        random.nextLong(settled + 1, instant + 2), random.nextInt(2), random.nextInt(700));
                check(probe == 0 ? tail.withFilter(Strides.UNBROKEN) : tail, randomKey(random), after, through);
            }
        }
    }

    @Test
    void anExpectedKeySetIsReadOnceAndOneThatNeverCommitsIsLeftOut() {
        write(1, 0, List.of("committed"));
        write(2, 0, List.of("lost"));
        CountingStore counted = new CountingStore(store);
        TailLoader expecting = new TailLoader(new KeySetReader(counted, new ReadCache(scheduler, 0)), scheduler);
        parts.forEach(part -> expecting.expect(part.keys()));
        while (counted.count(RequestKind.READ).requests() < parts.size()) {
            Thread.yield();
        }

        TailIndex tail = expecting.load(between(0, 1));

        assertThat(counted.count(RequestKind.READ).requests()).isEqualTo(parts.size());
        check(tail, "committed", WriteOrder.endOf(0), 1);
        assertThat(new TailSearch(tail, 2, keySets, scheduler).last("lost".getBytes(UTF_8), WriteOrder.endOf(0)))
                .isNull();
    }

    @Test
    void aSpilledTailLeavesTheHeapAndIsReadAgainIfTheDiskChangesIt() {
        write(1, 0, IntStream.range(0, 5_000).mapToObj(i -> "k" + i).toList());
        List<byte[]> disk = new ArrayList<>();
        RollingTail rolling = rolling(100, bytes -> {
            disk.add(bytes);
            return Scratch.IN_HEAP.keep(bytes);
        });
        TailIndex spilled = rolling.covering(0, 1, this::between);
        assertThat(spilled.memoryBytes()).isLessThan(1_000);
        check(spilled, "k7", WriteOrder.endOf(0), 1);

        Arrays.fill(disk.get(0), (byte) 0);

        assertThatThrownBy(() -> check(spilled, "k7", WriteOrder.endOf(0), 1)).hasMessageContaining("Try again");
        check(rolling.covering(0, 1, this::between), "k7", WriteOrder.endOf(0), 1);
    }

    @Test
    void aSlowFirstLoadTurnsOthersAwayAndIsNotRepeatedOnceSettlingHasOvertakenIt() {
        LongStream.rangeClosed(1, 3).forEach(instant -> write(instant, 0, List.of("a")));
        RollingTail rolling = rolling(1_000, Scratch.IN_HEAP);
        CompletableFuture<?> begun = new CompletableFuture<>();
        CompletableFuture<?> mayEnd = new CompletableFuture<>();
        AtomicInteger loads = new AtomicInteger();
        RollingTail.Commits slow = (after, through) -> {
            loads.incrementAndGet();
            begun.complete(null);
            scheduler.await(mayEnd);
            return between(after, through);
        };
        CompletableFuture<TailIndex> first = scheduler.fork(() -> rolling.covering(0, 3, slow));
        scheduler.await(begun);

        // These also tell the tail that instant 2 is settled, and it lets go of that after its grace.
        for (int i = 0; i < 3; i++) {
            assertThatThrownBy(() -> rolling.covering(2, 3, slow)).hasMessageContaining("still loading");
        }
        scheduler.sleep(Duration.ofMillis(2100));
        assertThatThrownBy(() -> rolling.covering(2, 3, slow)).hasMessageContaining("still loading");
        mayEnd.complete(null);

        assertThat(scheduler.await(first)).isNull();
        check(rolling.covering(2, 3, slow), "a", WriteOrder.endOf(2), 3);
        assertThat(loads).hasValue(1);
    }

    @Test
    void aTailStaysInTheHeapIfTheDiskIsFull() {
        write(1, 0, List.of("a", "b"));
        RollingTail rolling = rolling(1, bytes -> {
            throw new IOException("No space left on device");
        });

        check(rolling.covering(0, 1, this::between), "b", WriteOrder.endOf(0), 1);
    }

    @Test
    void keysThatOnlyShareAHashDoNotSupersedeEachOther() {
        List<String> pair = collidingKeys();
        write(1, 0, List.of(pair.get(0), pair.get(1)));
        write(2, 0, List.of(pair.get(1), pair.get(1)));
        write(3, 0, List.of(pair.get(0)));
        TailIndex tail = loader.load(KeyGroup.unpacked(parts));
        for (String key : pair) {
            for (long after = 0; after <= 3; after++) {
                for (long through = 1; through <= 3; through++) {
                    check(tail, key, WriteOrder.endOf(after), through);
                }
            }
        }
    }

    @Test
    void aPartLargerThanASegmentIsSplit() {
        KeySetBuilder builder = new KeySetBuilder();
        for (int i = 0; i < TailSegment.MAX_KEYS + 10; i++) {
            builder.add(new KeyBatch(
                    ByteBuffer.allocate(4).putInt(i % TailSegment.MAX_KEYS).array(), new int[] {0, 4}, 1));
        }
        TailIndex tail = loader.load(KeyGroup.unpacked(List.of(new PartKeys(1, 0, put("big", builder)))));
        TailEntry again = tail.first(KeyHash.of(new byte[] {0, 0, 0, 5}), new WriteOrder(1, 0, 5), WriteOrder.endOf(1));
        assertThat(again.position()).isEqualTo(TailSegment.MAX_KEYS + 5);
    }

    @Test
    void everyChangedByteOfAKeySetIsNoticed() {
        write(1, 0, IntStream.range(0, 300).mapToObj(i -> "k" + i).toList());
        KeysRef whole = parts.get(0).keys();
        for (int i = 0; i < whole.slice().length(); i++) {
            byte[] bytes = store.get(whole.slice().location()).clone();
            bytes[i] ^= 4;
            store.put("changed-" + i, bytes);
            KeysRef changed = new KeysRef(new Slice("changed-" + i, 0, bytes.length), whole.count());
            assertThatThrownBy(() -> {
                        keySets.hashes(changed);
                        keySets.keys(changed, new int[] {0, 299});
                    })
                    .isInstanceOf(DamagedObjectException.class)
                    .hasMessageContaining("changed-" + i);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1 << 30})
    void aPackAloneGivesTheSameWrites(long budgetBytes) {
        Random random = new Random(2);
        for (long instant = 1; instant <= 100; instant++) {
            write(
                    instant,
                    0,
                    IntStream.range(0, 600).mapToObj(i -> randomKey(random)).toList());
        }
        KeyPack.write(parts.subList(1, 99), "pack", store, scheduler);
        List<KeyGroup> groups = new ArrayList<>(between(0, 1));
        groups.add(new KeyGroup(parts.subList(1, 99), "pack"));
        groups.addAll(between(99, 100));
        store.delete(parts.subList(1, 99).stream()
                .map(part -> part.keys().slice().location())
                .toList());

        TailIndex tail = loader.load(groups);
        PackedKeys packed = new PackedKeys(groups, budgetBytes, keySets, scheduler);

        for (int probe = 0; probe < 300; probe++) {
            check(tail, packed, randomKey(random), WriteOrder.endOf(random.nextInt(100)), 100);
        }
        List<Integer> batches = new ArrayList<>();
        assertThat(packed.replay(1, 0, keys -> batches.add(keys.count()), scheduler))
                .isFalse();
        assertThat(packed.replay(2, 0, keys -> batches.add(keys.count()), scheduler))
                .isEqualTo(budgetBytes > 0);
        assertThat(batches).isEqualTo(budgetBytes > 0 ? List.of(256, 256, 88) : List.of());
    }

    @Test
    void theCommitsOwnKeysStandInForAPackWithAnyByteChangedOrMissing() {
        write(1, 0, List.of("a", "b"));
        write(2, 0, List.of("b", "a", "c"));
        KeyPack.write(parts, "pack", store, scheduler);
        byte[] whole = store.get("pack");
        for (int i = 0; i < whole.length; i++) {
            byte[] changed = whole.clone();
            changed[i] ^= 4;
            store.put("changed-" + i, changed);
            store.put("cut-" + i, Arrays.copyOf(whole, i));
            for (String pack : List.of("changed-" + i, "cut-" + i, "missing")) {
                List<KeyGroup> groups = List.of(new KeyGroup(parts, pack));
                check(loader.load(groups), new PackedKeys(groups, 0, keySets, scheduler), "a", WriteOrder.endOf(0), 2);
            }
        }
    }

    @Test
    void theFilterOfRepeatsPassesEveryKeyThatWasWrittenTwiceAndFewOthers() {
        Random random = new Random(1);
        for (long instant = 1; instant <= 20; instant++) {
            write(
                    instant,
                    0,
                    random.ints(500, 0, 20_000).mapToObj(i -> "key-" + i).toList());
        }

        LongPredicate repeats = loader.load(between(0, 20)).repeats(Strides.UNBROKEN);

        List<String> passed = model.keySet().stream()
                .filter(key -> repeats.test(KeyHash.of(key.getBytes(UTF_8))))
                .toList();
        List<String> repeated =
                model.keySet().stream().filter(key -> model.get(key).size() > 1).toList();
        assertThat(passed).containsAll(repeated).hasSizeLessThan(repeated.size() + model.size() / 50);
    }

    private RollingTail rolling(long heapKeys, Scratch scratch) {
        return new RollingTail(loader, new TailBudget(heapKeys, scratch, scheduler), scheduler);
    }

    private List<KeyGroup> between(long after, long through) {
        return KeyGroup.unpacked(parts.stream()
                .filter(part -> part.instant() > after && part.instant() <= through)
                .toList());
    }

    private void check(TailIndex tail, String text, WriteOrder after, long through) {
        check(tail, keySets, text, after, through);
    }

    private void check(TailIndex tail, KeySource keys, String text, WriteOrder after, long through) {
        byte[] key = text.getBytes(UTF_8);
        TailSearch search = new TailSearch(tail, through, keys, scheduler);
        List<WriteOrder> expected = model.getOrDefault(text, new TreeSet<>()).tailSet(after, false).stream()
                .filter(write -> write.instant() <= through)
                .toList();
        assertThat(confirmed(search, search.first(key, 0, key.length, after)))
                .isEqualTo(expected.stream().findFirst());
        assertThat(confirmed(search, search.last(key, after)))
                .isEqualTo(expected.stream().max(Comparator.naturalOrder()));
    }

    private static Optional<WriteOrder> confirmed(TailSearch search, TailHit hit) {
        if (hit == null) {
            return Optional.empty();
        }
        search.confirm(List.of(hit));
        return hit.write().map(TailEntry::order);
    }

    private static String randomKey(Random random) {
        return "key-" + random.nextInt(1 << random.nextInt(16));
    }

    /** Two keys that the tail cannot tell apart, found by the birthday bound. */
    private static List<String> collidingKeys() {
        int indexBits = 22;
        long[] hashed = LongStream.range(0, 1 << indexBits)
                .map(i -> TailSegment.keptBits(KeyHash.of(("c" + i).getBytes(UTF_8))) << indexBits | i)
                .sorted()
                .toArray();
        int second = IntStream.range(1, hashed.length)
                .filter(i -> hashed[i] >> indexBits == hashed[i - 1] >> indexBits)
                .findFirst()
                .orElseThrow();
        return List.of("c" + hashed[second - 1] % (1 << indexBits), "c" + hashed[second] % (1 << indexBits));
    }

    private void write(long instant, int part, List<String> keys) {
        KeySetBuilder builder = new KeySetBuilder();
        for (String key : keys) {
            model.computeIfAbsent(key, unused -> new TreeSet<>()).add(new WriteOrder(instant, part, builder.count()));
            byte[] bytes = key.getBytes(UTF_8);
            builder.add(new KeyBatch(bytes, new int[] {0, bytes.length}, 1));
        }
        parts.add(new PartKeys(instant, part, put(instant + "-" + part, builder)));
    }

    private KeysRef put(String location, KeySetBuilder builder) {
        byte[] bytes = builder.finish();
        store.put(location, bytes);
        return new KeysRef(new Slice(location, 0, bytes.length), builder.count());
    }
}
