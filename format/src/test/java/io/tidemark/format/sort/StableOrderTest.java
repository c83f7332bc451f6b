package io.tidemark.format.sort;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StableOrderTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 7, -1, Long.MIN_VALUE + 0xFFFF, 0x7F00_0000_0000_003FL, (1L << 48) - 1})
    void ordersAsAStableComparisonSortDoes(long varyingBits) {
        SplittableRandom random = new SplittableRandom(varyingBits);
        for (int count : new int[] {0, 1, 2, 63, 64, 5000, 200_000}) {
            long shared = random.nextLong() & ~varyingBits;
            long[] keys =
                    random.longs(count).map(key -> shared | (key & varyingBits)).toArray();

            assertThat(StableOrder.of(count, i -> keys[i]))
                    .isEqualTo(IntStream.range(0, count)
                            .boxed()
                            .sorted((a, b) -> Long.compareUnsigned(keys[a], keys[b]))
                            .mapToInt(Integer::intValue)
                            .toArray());
        }
    }
}
