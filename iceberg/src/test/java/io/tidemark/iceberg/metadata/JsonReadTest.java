package io.tidemark.iceberg.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class JsonReadTest {
    @Test
    void aStoppingServerDoesNotBlameTheRequest() {
        ExecutorService ended = Executors.newSingleThreadExecutor();
        ended.close();

        assertThatThrownBy(() -> Json.read("plan request", () -> ended.submit(() -> 1)))
                .isInstanceOfSatisfying(
                        TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }
}
