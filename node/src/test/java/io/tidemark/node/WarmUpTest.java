package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WarmUpTest {
    @Test
    void sortsAndMergesEveryRowOfItsBuilds() {
        assertThat(WarmUp.run()).isEqualTo(10 * 2 * 160_000);
    }
}
