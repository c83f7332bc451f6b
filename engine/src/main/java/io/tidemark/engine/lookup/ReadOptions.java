package io.tidemark.engine.lookup;

import io.tidemark.core.ErrorCode;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to answer a scan or a lookup.
 *
 * @param at the instant to read, or null for the latest
 * @param columns null for all of them
 * @param after an earlier answer's {@link Answer#nextPage}
 * @param addresses return each row's file id and position in place of its columns
 * @param maxLag how long ago the read's state may have been the latest, of the table and of a followed table's source
 * @param exactTimes a lookup is refused if it would cut the nanoseconds off a time that it fetches
 * @param ofSource the latest is that of a followed table's source, and not only of its log
 */
public record ReadOptions(
        @Nullable Long at,
        @Nullable List<String> columns,
        long limit,
        @Nullable String after,
        boolean addresses,
        boolean explain,
        Order order,
        Duration maxLag,
        boolean exactTimes,
        boolean ofSource) {
    /** The order of a lookup's rows. Each is the same whenever an instant is read. */
    public enum Order {
        /** The index's if it covers the lookup, and else by address. */
        CHEAPEST,
        ADDRESS,
        INDEX,
        /** The index's, backwards. */
        DESCENDING;

        public boolean ofIndex() {
            return this == INDEX || this == DESCENDING;
        }
    }

    public static final long NO_LIMIT = Long.MAX_VALUE;
    public static final ReadOptions LATEST =
            new ReadOptions(null, null, NO_LIMIT, null, false, false, Order.CHEAPEST, Duration.ZERO, false, false);

    public ReadOptions {
        if (limit < 0) {
            throw ErrorCode.INVALID.error("Invalid limit " + limit + ": it cannot be negative");
        }
        if (columns != null && (columns.isEmpty() || new HashSet<>(columns).size() < columns.size())) {
            throw ErrorCode.INVALID.error("Invalid columns " + columns + ": name at least one, and each only once");
        }
        if (columns != null && addresses) {
            throw ErrorCode.INVALID.error("Cannot return both columns and addresses. Ask for one of them.");
        }
    }

    /** Null for the latest. */
    public @Nullable Long namedInstant() {
        return after == null ? at : Long.valueOf(PageToken.parse(after).instant());
    }

    public ReadOptions withAt(long instant) {
        return new ReadOptions(instant, columns, limit, after, addresses, explain, order, maxLag, exactTimes, ofSource);
    }

    public ReadOptions withColumns(List<String> names) {
        return new ReadOptions(at, names, limit, after, addresses, explain, order, maxLag, exactTimes, ofSource);
    }

    public ReadOptions withLimit(long rows) {
        return new ReadOptions(at, columns, rows, after, addresses, explain, order, maxLag, exactTimes, ofSource);
    }

    public ReadOptions withAfter(String page) {
        return new ReadOptions(at, columns, limit, page, addresses, explain, order, maxLag, exactTimes, ofSource);
    }

    public ReadOptions withAddresses() {
        return new ReadOptions(
                at,
                columns,
                limit,
                after,
                true,
                explain,
                order == Order.CHEAPEST ? Order.ADDRESS : order,
                maxLag,
                exactTimes,
                ofSource);
    }

    public ReadOptions withExplain() {
        return new ReadOptions(at, columns, limit, after, addresses, true, order, maxLag, exactTimes, ofSource);
    }

    public ReadOptions withMaxLag(Duration lag) {
        return new ReadOptions(at, columns, limit, after, addresses, explain, order, lag, exactTimes, ofSource);
    }

    /** By address, since the copies in a covering index are cut already. */
    public ReadOptions withExactTimes() {
        return new ReadOptions(at, columns, limit, after, addresses, explain, Order.ADDRESS, maxLag, true, ofSource);
    }

    public ReadOptions upToSource() {
        return new ReadOptions(at, columns, limit, after, addresses, explain, order, maxLag, exactTimes, true);
    }

    public ReadOptions withOrder(Order chosen) {
        return new ReadOptions(at, columns, limit, after, addresses, explain, chosen, maxLag, exactTimes, ofSource);
    }
}
