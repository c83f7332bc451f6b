package io.tidemark.engine.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Heap;
import io.tidemark.format.schema.Rank;
import io.tidemark.timeline.state.Marker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecentRanksTest {
    private static final int KEYS = 50_000;

    private final Random random = new Random(1);
    private final RecentRanks recent = new RecentRanks(new Heap(1 << 30), 2 * KEYS, Rank.LEAST);

    @ParameterizedTest
    @CsvSource({"1000000, false", "1000000, true", "200, false", "3, true"})
    void theHighestAreAllLiveRowsAboveTheirBound(int distinctRanks, boolean withheld) {
        List<Marker> live = write(distinctRanks);
        List<Marker> bounds = rows(20, distinctRanks);
        recent.noteBounds(bounds);
        if (withheld) {
            recent.withholdBounds();
        }
        List<Marker> found = new ArrayList<>();

        long bound = recent.highest(1000, found);

        assertThat(found)
                .containsExactlyInAnyOrderElementsOf(Stream.concat(live.stream(), bounds.stream())
                        .filter(row -> row.rank() > bound)
                        .toList())
                .hasSizeBetween(distinctRanks > KEYS && !withheld ? 500 : 0, 1000)
                .noneMatch(row -> withheld && bounds.contains(row));
    }

    @Test
    void commitsGoOnWhileTheHighestAreGathered() {
        write(1_000_000);
        List<Marker> found = new ArrayList<>() {
            @Override
            public boolean add(Marker row) {
                return addAll(List.of(row));
            }

            @Override
            public boolean addAll(Collection<? extends Marker> rows) {
                assertThat(CompletableFuture.runAsync(() -> recent.noteBounds(List.of())))
                        .succeedsWithin(Duration.ofSeconds(30));
                return super.addAll(rows);
            }
        };

        recent.highest(100, found);

        assertThat(found).isNotEmpty();
    }

    private List<Marker> write(int distinctRanks) {
        List<Marker> rows = rows(KEYS, distinctRanks);
        DigestTable keys = new DigestTable(KEYS);
        rows.forEach(row -> keys.add(row.high(), row.low()));
        BitSet all = new BitSet();
        all.set(0, KEYS);
        recent.note(keys, 0, KEYS, all, rows.stream().mapToLong(Marker::rank).toArray());
        return rows;
    }

    private List<Marker> rows(int count, int distinctRanks) {
        return Stream.generate(() -> new Marker(random.nextLong(), random.nextLong(), random.nextInt(distinctRanks)))
                .limit(count)
                .toList();
    }
}
