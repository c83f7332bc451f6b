package io.tidemark.client.warm;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PartWarmUpTest {
    @Test
    void reachesTheCodeOfBothLayouts() {
        assertThat(PartWarmUp.run())
                .isNotEmpty()
                .allSatisfy(part -> assertThat(part.entries()).containsOnlyKeys(1L, 2L));
    }
}
