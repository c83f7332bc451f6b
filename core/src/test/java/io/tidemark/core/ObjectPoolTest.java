package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ObjectPoolTest {
    @Test
    void givesTheSmallestSpareThatFitsAndElseTheLargest() {
        ObjectPool<Integer, String> pool = new ObjectPool<>();
        List.of("abcd", "a", "abcdefg", "ab").forEach(spare -> pool.giveBack(1, spare));

        assertThat(pool.takeFitting(2, String::length, 1)).isEmpty();
        assertThat(pool.takeFitting(1, String::length, 3)).contains("abcd");
        assertThat(pool.takeFitting(1, String::length, 3)).contains("abcdefg");
        assertThat(pool.takeFitting(1, String::length, 3)).contains("ab");
        assertThat(pool.takeFitting(1, String::length, 1)).contains("a");
        assertThat(pool.takeFitting(1, String::length, 1)).isEmpty();
    }
}
