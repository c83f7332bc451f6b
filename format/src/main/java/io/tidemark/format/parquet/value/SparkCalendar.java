package io.tidemark.format.parquet.value;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.format.parquet.footer.LegacyCalendar;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Map;
import java.util.Optional;
import java.util.TimeZone;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Shifts the days and times that Spark has written in its {@link LegacyCalendar} back, as Spark does when it reads them. */
final class SparkCalendar {
    /** The build takes it from Spark. Java's own rules give other times in a quarter of all zones. */
    private static final String TABLE = "/julian-gregorian-rebase-micros.json";

    private static final Pattern OFFSET = Pattern.compile("Z|(GMT)?[+-][0-9]{2}:[0-9]{2}");
    private static final Map<String, Shifts> BY_ZONE = readTable();

    /** From each of those seconds on, a time is short of that many. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Shifts(String tz, long[] switches, long[] diffs) {
        Instant of(Instant stored) {
            int found = Arrays.binarySearch(switches, stored.getEpochSecond());
            if (found == -1) {
                throw new IllegalArgumentException("it is before the year 1 in Spark's legacy Julian calendar");
            }
            return stored.isBefore(LegacyCalendar.ZONE_RULES_AGREE)
                    ? stored.plusSeconds(diffs[found < 0 ? -found - 2 : found])
                    : stored;
        }
    }

    private SparkCalendar() {}

    /** A leap day that our calendar lacks becomes 1 March. */
    static LocalDate dayOf(LocalDate stored) {
        Instant midnight = LegacyTimes.instantOf(stored);
        if (!midnight.isBefore(LegacyCalendar.FIRST_GREGORIAN_DAY)) {
            return stored;
        }
        Calendar julian = new GregorianCalendar(TimeZone.getTimeZone(ZoneOffset.UTC));
        julian.setTimeInMillis(midnight.toEpochMilli());
        return LocalDate.of(julian.get(Calendar.YEAR), julian.get(Calendar.MONTH) + 1, 1)
                .with(ChronoField.ERA, julian.get(Calendar.ERA))
                .plusDays(julian.get(Calendar.DAY_OF_MONTH) - 1);
    }

    /** Empty if the writer's zone is not known. */
    static Optional<UnaryOperator<Instant>> timesIn(String zone) {
        if (!OFFSET.matcher(zone).matches()) {
            return Optional.ofNullable(BY_ZONE.get(zone)).map(shifts -> shifts::of);
        }
        ZoneId offset = ZoneId.of(zone);
        return Optional.of(stored -> stored.atZone(offset)
                .with(dayOf(LocalDate.ofInstant(stored, offset)))
                .toInstant());
    }

    private static Map<String, Shifts> readTable() {
        try (var json = SparkCalendar.class.getResourceAsStream(TABLE)) {
            return Arrays.stream(new ObjectMapper().readValue(json, Shifts[].class))
                    .collect(Collectors.toMap(Shifts::tz, shifts -> shifts));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
