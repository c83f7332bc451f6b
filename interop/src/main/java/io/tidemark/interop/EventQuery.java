package io.tidemark.interop;

import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * One kind of query on the {@link EventTables}.
 *
 * @param text of each round, with %1$s for the table. Each round asks for other values, so no cache has its answer.
 */
record EventQuery(String name, IntFunction<String> text) {
    /** Has about 1.3 rows for each file, and so is in three quarters of them. */
    private static final int RANK = 6_500;

    private static final String ROWS = "SELECT * FROM %1$s WHERE ";

    private static final EventQuery DAY = byStatus("day", round -> days(round, 1));
    private static final EventQuery JOIN = new EventQuery(
            "week_joined_with_depots",
            round -> "SELECT id %% 7, sum(weight_grams) FROM %1$s JOIN range(401) ON depot_id = id WHERE "
                    + days(round, 7) + " GROUP BY 1");
    private static final EventQuery POSTCODE = byStatus("postcode", round -> postcodeIs(RANK + 100 + round));

    static final List<EventQuery> OF_DAYS = List.of(
            byStatus("all_days", _ -> between(Duration.ZERO, Duration.ofDays(EventTables.DAYS))),
            byStatus("week", round -> days(round, 7)),
            DAY,
            // Spark compiles the bounds that it tests into its code, so only the same ones find that code again.
            byStatus("same_day", _ -> days(0, 1)),
            byStatus("day_from_noon", round -> between(Duration.ofHours(36 + round % 29 * 24), Duration.ofDays(1))),
            byStatus("hour", round -> between(Duration.ofHours(30 + round), Duration.ofHours(1))),
            JOIN);

    static final List<EventQuery> OF_POSTCODES = List.of(
            POSTCODE,
            new EventQuery("postcode_rows", round -> ROWS + postcodeIs(RANK + round)),
            byStatus(
                    "prefix",
                    round -> "postcode LIKE '"
                            + EventTables.postcode(RANK + 200 + round).replaceAll("..$", "") + "%%'"),
            new EventQuery(
                    "common_postcode_rows_of_a_week",
                    round -> ROWS + postcodeIs(50 + round) + " AND " + days(round, 7)),
            byStatus("commonest_postcode", EventQuery::postcodeIs),
            new EventQuery(
                    "postcode_joined_with_a_day",
                    round ->
                            "SELECT count(*) FROM (SELECT shipment_id FROM %1$s WHERE " + postcodeIs(RANK + 300 + round)
                                    + ") JOIN (SELECT shipment_id FROM %1$s WHERE " + days(round, 1)
                                    + ") USING (shipment_id)"));

    /** In the words of {@code postcode_shell.py}. */
    static final List<EventQuery> OF_PYICEBERG = List.of(
            new EventQuery(
                    "pyiceberg_by_status", round -> "by_status %1$s " + EventTables.postcode(RANK + 500 + round)),
            new EventQuery("pyiceberg_rows", round -> "rows %1$s " + EventTables.postcode(RANK + 400 + round)));

    static final List<EventQuery> AFTER_OLD_UPDATES = Stream.of(DAY, JOIN, POSTCODE)
            .map(query -> new EventQuery("updated_" + query.name, round -> query.text.apply(600 + round)))
            .toList();

    private static EventQuery byStatus(String name, IntFunction<String> filter) {
        return new EventQuery(
                name + "_by_status",
                round -> "SELECT status, count(*) FROM %1$s WHERE " + filter.apply(round) + " GROUP BY status");
    }

    private static String postcodeIs(int rank) {
        return "postcode = '" + EventTables.postcode(rank) + "'";
    }

    private static String days(int round, int count) {
        return between(Duration.ofDays(1 + round % (EventTables.DAYS - count)), Duration.ofDays(count));
    }

    private static String between(Duration start, Duration length) {
        return "event_time >= TIMESTAMP '%s' AND event_time < TIMESTAMP '%s'"
                .formatted(EventTables.START.plus(start), EventTables.START.plus(start.plus(length)));
    }
}
