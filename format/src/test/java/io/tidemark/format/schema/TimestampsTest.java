package io.tidemark.format.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.List;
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

    @Test
    void takesWhatSqlAndStrftimeWrite() {
        assertThat(List.of("2027-01-05 10:00:00Z", "2027-01-05 11:00:00+01", "2027-01-05T04:30:00-0530"))
                .map(Timestamps::parseInstant)
                .containsOnly(Instant.parse("2027-01-05T10:00:00Z"));
    }

    private static Object outcome(Supplier<Object> parse) {
        try {
            return parse.get();
        } catch (DateTimeException e) {
            return "invalid";
        }
    }
}
