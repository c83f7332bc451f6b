package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FifoMapTest {
    private final FifoMap<Integer, String> map = new FifoMap<>(6, String::length);

    @Test
    void forgetsTheOldestKeyEvenIfItWasJustUsed() {
        map.put(1, "aa");
        map.put(2, "bb");
        map.put(3, "cc");
        map.put(1, "AA");
        assertThat(map.get(1)).isEqualTo("AA");

        map.put(4, "ddd");

        assertThat(keys()).containsExactly(3, 4);
    }

    @Test
    void aRemovedValueLeavesItsRoom() {
        map.put(1, "aaa");
        map.put(2, "bbb");

        assertThat(map.remove(2)).isEqualTo("bbb");
        map.put(3, "ccc");

        assertThat(keys()).containsExactly(1, 3);
    }

    private List<Integer> keys() {
        return IntStream.range(0, 5).boxed().filter(key -> map.get(key) != null).toList();
    }
}
