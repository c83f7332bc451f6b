package io.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WaitingLookupsTest {
    private final Admission admission = new Admission(1L << 30);

    @Test
    void aLookupIsRefusedOnlyAfterItHasWaitedForAPlace() {
        List<Admission.Ticket> running =
                Stream.generate(this::admit).limit(Lane.LOOKUP.maxConcurrent()).toList();
        long startNanos = System.nanoTime();
        assertThatThrownBy(this::admit).hasMessageContaining("overloaded");
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Admission.PATIENCE);
        running.getFirst().close();
        admit().close();
    }

    private Admission.Ticket admit() {
        return admission.admit(Lane.LOOKUP, "/", () -> {});
    }
}
