package io.tidemark.store.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class StoreTroubleTest {
    @Test
    void aCallerHearsTheReasonAndNotTheObject() {
        String cause = "Cannot write incoming/1f/city=New York/a.parquet: No space left";
        StoreTrouble trouble = new StoreTrouble(0, "The store s3://b/ fails.", cause, true, true, false, Duration.ZERO);

        assertThat(trouble.withoutObjects())
                .isEqualTo("The store s3://b/ fails. Cannot write an object: No space left");
    }
}
