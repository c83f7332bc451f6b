package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.store.ListPage;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.ParallelListing;
import io.tidemark.store.wrapper.ForwardingStore;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParallelListingTest {
    private static final String FOLDER = "s3://lake/table/";
    private static final int FILES = 240_000;

    private final Random random = new Random(1);
    private NavigableMap<String, ObjectInfo> bucket = new TreeMap<>();
    private final AtomicInteger requests = new AtomicInteger();
    private final AtomicInteger names = new AtomicInteger();
    private boolean shortPages;
    private long turns;

    /** How a bucket answers a listing that begins at a name. Its own continuations are always right. */
    enum Guesses {
        ANSWERED,
        IGNORED,
        /** As on MinIO, beside a folder whose name begins alike. */
        END_AT_ONCE,
        /** As on SeaweedFS, at a folder of that very name. */
        PASS_OVER_NAMES,
        AT_RANDOM
    }

    /** In turn they would be 240 pages. */
    @ParameterizedTest
    @ValueSource(strings = {"six days", "a year", "random", "numbered"})
    void aLargeFolderIsListedWholeInFewTurns(String layout) {
        fill(FILES, file -> switch (layout) {
            case "six days" -> "data/2027-01-0" + (1 + file % 6) + "/part-" + file + "-" + uuid();
            case "a year" -> "day=" + LocalDate.ofEpochDay(20_000 + file % 365) + "/00000-0-" + uuid();
            case "random" -> uuid();
            default -> "part-%09d".formatted(file);
        });

        List<ObjectInfo> all = list(Guesses.ANSWERED, FILES);
        assertThat(all.equals(List.copyOf(bucket.values()))).isTrue();
        assertThat(turns).isLessThanOrEqualTo(32);
        assertThat(requests.get()).isLessThanOrEqualTo(700);
        assertThat(names.get()).isLessThanOrEqualTo(FILES * 9 / 8);
    }

    @Test
    void namesThatEqualAGuessOrBeginAnotherAreListed() {
        for (int round = 0; round < 20; round++) {
            bucket.clear();
            fill(
                    1500 + random.nextInt(20_000),
                    _ -> random.ints(1 + random.nextInt(7), 0, 9)
                            .mapToObj(letter -> "01259:az{".substring(letter, letter + 1))
                            .collect(Collectors.joining()));
            assertThat(list(Guesses.ANSWERED, FILES)).isEqualTo(List.copyOf(bucket.values()));
        }
    }

    @Test
    void namesAreComparedAsABucketDoes() {
        bucket = new TreeMap<>(
                Comparator.comparing(name -> name.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned));
        fill(10_000, file -> List.of("\uD83D\uDE00", "\uFF21", "é", "z").get(file % 4) + "/" + uuid());
        assertThat(list(Guesses.ANSWERED, FILES)).hasSize(10_000);
    }

    @Test
    void itStopsSoonAfterTooMany() {
        fill(50_000, _ -> uuid());
        assertThat(list(Guesses.ANSWERED, 5000)).hasSizeBetween(5001, 40_000);
    }

    @ParameterizedTest
    @EnumSource
    void noAnswerToAGuessLeavesAFileOut(Guesses guesses) {
        fill(30_000, file -> "depot=" + file % 9 + "/part-" + file);
        assertThat(list(guesses, FILES).equals(List.copyOf(bucket.values()))).isTrue();
    }

    @Test
    void aShortOrEmptyPageIsNotTheEnd() {
        shortPages = true;
        fill(30_000, _ -> uuid());
        assertThat(list(Guesses.ANSWERED, FILES).equals(List.copyOf(bucket.values())))
                .isTrue();
    }

    private void fill(int files, IntFunction<String> name) {
        IntStream.range(0, files)
                .mapToObj(file -> FOLDER + name.apply(file))
                .forEach(location -> bucket.put(location, new ObjectInfo(location, 1, "")));
    }

    private String uuid() {
        return new UUID(random.nextLong(), random.nextLong()) + ".parquet";
    }

    private List<ObjectInfo> list(Guesses guesses, int most) {
        Turns counter = new Turns(Turns.StoreKind.AWS);
        ObjectStore store = new ForwardingStore(counter.objects()) {
            @Override
            public ListPage page(String folder, String from, int limit) {
                Optional<String> guess = ListPage.nameIn(from, folder).filter(name -> !name.equals(folder));
                String after = guess.map(name -> startOf(guesses, name)).orElse(from);
                int length = shortPages && random.nextInt(4) == 0 ? random.nextInt(2) * random.nextInt(limit) : limit;
                List<ObjectInfo> page = Stream.iterate(
                                bucket.higherEntry(after),
                                Objects::nonNull,
                                entry -> bucket.higherEntry(entry.getKey()))
                        .limit(length)
                        .map(Map.Entry::getValue)
                        .toList();
                counter.take("list", from);
                requests.incrementAndGet();
                names.addAndGet(page.size());
                String last = page.isEmpty() ? after : page.getLast().location();
                return new ListPage(page, bucket.higherKey(last) == null ? null : last);
            }
        };
        List<ObjectInfo> all = new ArrayList<>();
        counter.run(_ -> turns = counter.count(() -> all.addAll(new ParallelListing(
                                store, counter.user(), FOLDER, store.page(FOLDER, ListPage.START, ParallelListing.PAGE))
                        .upTo(most)))
                .turns());
        return all;
    }

    private String startOf(Guesses guesses, String guess) {
        return switch (guesses) {
            case ANSWERED -> guess;
            case IGNORED -> FOLDER;
            case END_AT_ONCE -> bucket.lastKey();
            case PASS_OVER_NAMES -> guess + "~";
            case AT_RANDOM -> List.copyOf(bucket.keySet()).get(random.nextInt(bucket.size()));
        };
    }
}
