package io.tidemark.format.tail;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.sort.Strides;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class TailSearchTest {
    private final SystemScheduler scheduler = new SystemScheduler();
    private final MemoryStore store = new MemoryStore();
    private final KeySetReader keySets = new KeySetReader(store, scheduler, new ReadCache(scheduler, 1 << 20));
    private final TailLoader loader = new TailLoader(keySets, scheduler);
    private final List<PartKeys> parts = new ArrayList<>();
    private final Map<String, TreeSet<WriteOrder>> model = new HashMap<>();

    @AfterEach
    void stop() {
        scheduler.close();
    }

    @Test
    void aRollingTailFindsTheSameWritesAsAModel() {
        Random random = new Random(1);
        RollingTail rolling = new RollingTail(loader, scheduler);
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
    void readersThatShareAPassOverTheStoreFindTheSameWritesAsAModel() {
        Random random = new Random(1);
        Supplier<String> keys = () -> randomKey(random).repeat(random.nextBoolean() ? 1 : 20);
        for (long instant = 1; instant <= 20; instant++) {
            for (int part = 0; part < 1 + instant % 2; part++) {
                write(
                        instant,
                        part,
                        Stream.generate(keys).limit(random.nextInt(700)).toList());
            }
        }
        StoredTail stored = new StoredTail(keySets, scheduler);
        List<Runnable> probes = new ArrayList<>();
        for (int probe = 0; probe < 1000; probe++) {
            long through = random.nextLong(1, 21);
            WriteOrder after = new WriteOrder(random.nextLong(1, 21), random.nextInt(2), random.nextInt(700));
            String key = keys.get();
            probes.add(() -> check(stored.search(between(0, through), through), key, after, through));
        }

        scheduler.map(probes, 16, probe -> {
            probe.run();
            return true;
        });
    }

    @Test
    void aKeySetThatIsGoneFailsOnlyTheReadersThatNeedIt() {
        write(1, 0, List.of("a"));
        write(2, 0, List.of("a"));
        store.delete(List.of(parts.get(0).keys().slice().location()));
        StoredTail stored = new StoredTail(keySets, scheduler);

        scheduler.map(IntStream.range(0, 200).map(i -> i % 2).boxed().toList(), 16, after -> {
            Throwable failure =
                    catchThrowable(() -> check(stored.search(between(after, 2), 2), "a", WriteOrder.endOf(after), 2));
            return after == 0
                    ? assertThat(failure).isInstanceOf(DamagedObjectException.class)
                    : assertThat(failure).isEqualTo(null);
        });
    }

    @Test
    void theLargestTailMakesWayAndIsWholeWhenItHasRoomAgain() {
        int keys = TailBudget.FREE_KEYS;
        for (long instant = 1; instant <= 4; instant++) {
            String prefix = instant + "-";
            write(instant, 0, IntStream.range(0, keys).mapToObj(i -> prefix + i).toList());
        }
        Heap heap = new Heap(1 << 30);
        TailBudget budget = new TailBudget(heap);
        RollingTail large = new RollingTail(loader, scheduler, budget, 4L * keys);
        RollingTail small = new RollingTail(loader, scheduler, budget, 4L * keys);
        large.covering(0, 3, this::between);
        small.covering(0, 1, this::between);
        assertThat(large.current().keys()).isEqualTo(3L * keys);

        check(small.covering(0, 2, this::between), "2-7", WriteOrder.endOf(0), 2);
        assertThat(large.current().keys()).isZero();
        assertThat(heap.heldOf(HeapAccount.ALL)).isEqualTo(2L * keys * TailBudget.BYTES_PER_KEY);

        // A tail that had been idle by now would make way instead.
        RollingTail.Commits whileSmallIsRead = (after, through) -> {
            small.covering(0, 2, this::between);
            return between(after, through);
        };
        assertThatThrownBy(() -> large.covering(0, 3, whileSmallIsRead)).isInstanceOf(NoRoomException.class);
        check(large.covering(0, 2, this::between), "1-7", WriteOrder.endOf(0), 2);
    }

    @Test
    void anExpectedKeySetIsReadOnceAndOneThatNeverCommitsIsLeftOut() {
        write(1, 0, List.of("committed"));
        write(2, 0, List.of("lost"));
        CountingStore counted = new CountingStore(store);
        TailLoader expecting =
                new TailLoader(new KeySetReader(counted, scheduler, new ReadCache(scheduler, 0)), scheduler);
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
    void othersWaitForASlowFirstLoadWhichIsNotRepeatedOnceSettlingHasOvertakenIt() {
        LongStream.rangeClosed(1, 3).forEach(instant -> write(instant, 0, List.of("a")));
        RollingTail rolling = new RollingTail(loader, scheduler);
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
        List<CompletableFuture<TailIndex>> others = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            others.add(scheduler.fork(() -> rolling.covering(2, 3, slow)));
        }
        for (int grace = 0; grace < 2; grace++) {
            rolling.covering(2, 2, slow);
            scheduler.sleep(Duration.ofMillis(2100));
            rolling.covering(2, 2, slow);
        }
        assertThat(others).noneMatch(CompletableFuture::isDone);
        mayEnd.complete(null);

        assertThat(scheduler.await(first)).isNull();
        others.forEach(other -> check(scheduler.await(other), "a", WriteOrder.endOf(2), 3));
        assertThat(loads).hasValue(1);
    }

    @Test
    void keysThatOnlyShareAHashDoNotSupersedeEachOther() {
        List<String> pair = collidingKeys();
        write(1, 0, List.of(pair.get(0), pair.get(1)));
        write(2, 0, List.of(pair.get(1), pair.get(1)));
        write(3, 0, List.of(pair.get(0)));
        TailIndex tail = loader.load(parts);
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
        TailIndex tail = loader.load(List.of(new PartKeys(1, 0, put("big", builder))));
        TailEntry again = tail.first(KeyHash.of(new byte[] {0, 0, 0, 5}), new WriteOrder(1, 0, 5), WriteOrder.endOf(1));
        assertThat(again.position()).isEqualTo(TailSegment.MAX_KEYS + 5);
    }

    @Test
    void aDigestedKeySetGivesTheHashAndDigestOfTheKeyThatItLacks() {
        byte[] key = "erased".getBytes(UTF_8);
        KeySetBuilder builder = new KeySetBuilder(true);
        builder.add(key, 0, key.length);
        List<Object> found = new ArrayList<>();

        keySets.forEachDigest(
                new KeysRef(put("digested", builder).slice(), 1, true),
                0,
                1,
                (position, hash, digest) -> found.addAll(List.of(hash, digest)));

        assertThat(found).containsExactly(KeyHash.of(key), KeyDigest.of(key, 0, key.length));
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
    @ValueSource(ints = {1, 600, 400_000})
    void anyStretchOfAKeySetIsGivenInOrder(int count) {
        Random random = new Random(count);
        List<String> keys = Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
                .limit(count)
                .toList();
        write(1, 0, keys);
        int from = count / 7;
        int to = count - count / 9;

        List<String> given = new ArrayList<>();
        keySets.forEachKey(parts.get(0).keys(), from, to, (position, bytes, start, end) -> {
            assertThat(position).isEqualTo(from + given.size());
            given.add(new String(bytes, start, end - start, UTF_8));
        });

        assertThat(given).isEqualTo(keys.subList(from, to));
    }

    private List<PartKeys> between(long after, long through) {
        return parts.stream()
                .filter(part -> part.instant() > after && part.instant() <= through)
                .toList();
    }

    private void check(TailIndex tail, String text, WriteOrder after, long through) {
        check(new TailSearch(tail, through, keySets, scheduler), text, after, through);
    }

    private void check(TailSearch search, String text, WriteOrder after, long through) {
        byte[] key = text.getBytes(UTF_8);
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
