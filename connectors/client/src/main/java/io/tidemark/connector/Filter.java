package io.tidemark.connector;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What a plan narrows its rows by. It has no negation, so an engine gives one that holds wherever its own does. */
public final class Filter {
    public static final Filter EVERY_ROW = and(List.of());

    /** The field of a request that has it. */
    final String place;

    final Map<String, Object> json;

    private Filter(Map<String, Object> json) {
        this("filter", json);
    }

    private Filter(String place, Map<String, Object> json) {
        this.place = place;
        this.json = json;
    }

    /** It cannot be part of another. */
    public static Filter first(FirstRows rows) {
        return new Filter("first", rows.json());
    }

    public static Filter and(List<Filter> terms) {
        return new Filter(Map.of("and", terms.stream().map(term -> term.json).toList()));
    }

    public static Filter or(List<Filter> alternatives) {
        return new Filter(
                Map.of("or", alternatives.stream().map(one -> one.json).toList()));
    }

    /** Nulls match nothing. For a list's element, some element is one of the values. */
    public static Filter in(Term term, Collection<?> values) {
        return on(
                term,
                Map.of(
                        "in",
                        values.stream()
                                .filter(Objects::nonNull)
                                .map(value -> written(term, value))
                                .toList()));
    }

    public static Filter prefix(Term term, String start) {
        return on(term, Map.of("prefix", start));
    }

    public static Filter from(Term term, Object value, boolean inclusive) {
        return on(term, Map.of("from", written(term, value), "inclusive", inclusive));
    }

    public static Filter to(Term term, Object value, boolean inclusive) {
        return on(term, Map.of("to", written(term, value), "inclusive", inclusive));
    }

    public static Filter isNull(Term term) {
        return on(term, Map.of("is_null", true));
    }

    private static Filter on(Term term, Map<String, Object> condition) {
        Map<String, Object> json = new HashMap<>(condition);
        json.putAll(Map.of("field", term.field().id(), "functions", term.field().functions(), "type", term.type()));
        return new Filter(json);
    }

    /** Engines hold a date as days and a time as microseconds. */
    private static Object written(Term term, Object value) {
        if (value instanceof Integer || value instanceof Long || value instanceof Short || value instanceof Byte) {
            long number = ((Number) value).longValue();
            return switch (term.type()) {
                case "date" -> LocalDate.ofEpochDay(number).toString();
                case "timestamptz" ->
                    Instant.EPOCH.plus(number, ChronoUnit.MICROS).toString();
                case "timestamp" ->
                    written(
                            term,
                            LocalDateTime.ofEpochSecond(0, 0, ZoneOffset.UTC).plus(number, ChronoUnit.MICROS));
                default -> number;
            };
        }
        if (value instanceof ByteBuffer buffer) {
            byte[] bytes = new byte[buffer.remaining()];
            buffer.duplicate().get(bytes);
            return written(term, bytes);
        }
        if (value instanceof byte[] bytes) {
            return Base64.getEncoder().encodeToString(bytes);
        }
        if (value instanceof LocalDateTime time) {
            return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
        }
        return value instanceof BigDecimal decimal ? decimal.toPlainString() : value.toString();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Filter filter && json.equals(filter.json);
    }

    @Override
    public int hashCode() {
        return json.hashCode();
    }
}
