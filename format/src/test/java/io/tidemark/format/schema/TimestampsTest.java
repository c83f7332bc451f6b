package io.tidemark.format.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class TimestampsTest {
    @Test
    void agreesWithTheJdkOnValidAndBrokenText() {
        Random random = new Random(1);
        String characters = "01239-:.TZ+";
        for (int i = 0; i < 20_000; i++) {
            StringBuilder text = new StringBuilder("2024-02-29T23:59:59.1234567891");
            text.setLength(16 + random.nextInt(15));
            text.setCharAt(random.nextInt(text.length()), characters.charAt(random.nextInt(characters.length())));
            String local = text.toString();
            assertThat(outcome(() -> Timestamps.parseLocal(local)))
                    .as(local)
                    .isEqualTo(outcome(() -> LocalDateTime.parse(local)));
            assertThat(outcome(() -> Timestamps.parseInstant(local + "Z")))
                    .as(local)
                    .isEqualTo(outcome(() -> OffsetDateTime.parse(local + "Z").toInstant()));
        }
    }

    private static Object outcome(Supplier<Object> parse) {
        try {
            return parse.get();
        } catch (DateTimeException e) {
            return "invalid";
        }
    }
}
