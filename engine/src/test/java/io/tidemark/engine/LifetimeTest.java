package io.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class LifetimeTest {
    @Test
    void aFailureIsABugOnlyBeforeTheEnd() {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            Lifetime lifetime = new Lifetime(scheduler);
            Supplier<Object> put = () -> {
                throw new IllegalStateException("Connection pool shut down");
            };
            assertThatThrownBy(() -> lifetime.excusedAtEnd(put)).isInstanceOf(IllegalStateException.class);

            lifetime.end();

            assertThatThrownBy(() -> lifetime.excusedAtEnd(put))
                    .isInstanceOfSatisfying(
                            TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
        }
    }
}
