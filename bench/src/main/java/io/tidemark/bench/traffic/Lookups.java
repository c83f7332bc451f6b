package io.tidemark.bench.traffic;

import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.model.Answer;
import io.tidemark.bench.model.Judge;
import io.tidemark.bench.model.Ledger;
import io.tidemark.bench.model.Question;
import io.tidemark.bench.workload.Rows;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.Index;
import io.tidemark.client.Read;
import io.tidemark.client.Table;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Lookups on one index. Each row's values are checked as it arrives, and the set of rows goes to the judge. */
public final class Lookups {
    /** What analysts ask for. Key lookups return the whole row, unless their index is a covering one. */
    private static final List<String> FEW_COLUMNS = List.of(Rows.SHIPMENT_ID, Rows.POSTCODE, Rows.EVENT_TIME);

    /**
     * @param atOlderInstants how many named an instant
     * @param scanning how many read files that the index did not cover yet
     */
    public record Totals(
            long lookups,
            long atOlderInstants,
            long expired,
            long rows,
            long indexReads,
            long dataReads,
            long scanning,
            long mostFilesScanned) {
        private static final Totals NONE = new Totals(0, 0, 0, 0, 0, 0, 0, 0);

        private Totals plus(Totals other) {
            return new Totals(
                    lookups + other.lookups,
                    atOlderInstants + other.atOlderInstants,
                    expired + other.expired,
                    rows + other.rows,
                    indexReads + other.indexReads,
                    dataReads + other.dataReads,
                    scanning + other.scanning,
                    Math.max(mostFilesScanned, other.mostFilesScanned));
        }
    }

    private final Instants instants;
    private final Index index;
    private final Workload workload;
    private final Ledger ledger;
    private final Judge judge;
    private final int limit;
    private boolean fewColumnsOnly;
    private final List<String> columnNames;
    private final Samples latencies = new Samples();
    private final Samples firstRows = new Samples();
    private Totals totals = Totals.NONE;

    public Lookups(
            Table table, Instants instants, IndexKind kind, Workload workload, Ledger ledger, Judge judge, int limit) {
        this.instants = instants;
        this.index = table.index(kind.indexName());
        this.workload = workload;
        this.ledger = ledger;
        this.judge = judge;
        this.limit = limit;
        this.fewColumnsOnly = kind.covering();
        this.columnNames =
                workload.rows().columns().stream().map(column -> column.name()).toList();
    }

    /** For checks of many keys, where a whole row costs megabytes. */
    public Lookups withFewColumns() {
        fewColumnsOnly = true;
        return this;
    }

    /** Asks in an open loop until the returned action is run. */
    public Runnable start(Scheduler scheduler, double perSecond, Supplier<Question> questions, QuestionMix mix) {
        return new OpenLoop(
                scheduler,
                number -> Duration.ofNanos((long) (number * 1e9 / perSecond)),
                (number, due) -> ask(questions.get(), mix.nextInstant(), due),
                judge::lookupFailed)::stop;
    }

    /** Returns the number of files that were read without the index. */
    public long ask(Question question, OptionalLong at, long dueNanos) {
        Read read = at.isPresent() ? instants.at(at.getAsLong()) : Read.latest();
        boolean point = question instanceof Question.Key || question instanceof Question.Keys;
        List<String> columns = point && !fewColumnsOnly ? columnNames : FEW_COLUMNS;
        if (!point || fewColumnsOnly) {
            read = read.columns(columns.toArray(String[]::new)).limit(limit);
        }
        long acknowledged = ledger.highestInstant();
        try (var reply = index.lookup(question.condition(workload), read)) {
            long[] serials = checkRows(reply, columns, dueNanos);
            latencies.add(dueNanos);
            long instant = instants.of(reply);
            if (at.isPresent() ? instant != at.getAsLong() : instant < acknowledged) {
                judge.fault("A lookup at " + at + " read instant " + instant + " after " + acknowledged
                        + " was acknowledged");
            }
            judge.submit(new Answer(question, instant, serials, !point && serials.length == limit));
            var stats = reply.stats();
            long scanned = stats.filesScanned();
            count(new Totals(
                    1,
                    at.isPresent() ? 1 : 0,
                    0,
                    serials.length,
                    stats.indexReads(),
                    stats.dataReads(),
                    Math.min(1, scanned),
                    scanned));
            return scanned;
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.EXPIRED || at.isEmpty() || !instants.mayHaveExpired(at.getAsLong())) {
                throw e;
            }
            count(new Totals(1, 1, 1, 0, 0, 0, 0, 0));
            return 0;
        }
    }

    public Samples latencies() {
        return latencies;
    }

    public Samples firstRows() {
        return firstRows;
    }

    public synchronized Totals totals() {
        return totals;
    }

    private synchronized void count(Totals lookup) {
        totals = totals.plus(lookup);
    }

    private long[] checkRows(Iterable<Object[]> rows, List<String> columns, long dueNanos) {
        int[] positions = columns.stream().mapToInt(columnNames::indexOf).toArray();
        int eventTime = columns.indexOf(Rows.EVENT_TIME);
        LongStream.Builder serials = LongStream.builder();
        boolean first = true;
        for (Object[] row : rows) {
            if (first) {
                firstRows.add(dueNanos);
                first = false;
            }
            long serial = workload.rows().serialOf((Instant) row[eventTime]);
            Object[] written = workload.row(serial);
            Object[] expected =
                    Arrays.stream(positions).mapToObj(i -> written[i]).toArray();
            if (!Arrays.equals(row, expected)) {
                judge.fault("Got " + Arrays.toString(row) + " for " + Arrays.toString(expected));
            }
            serials.add(serial);
        }
        return serials.build().toArray();
    }
}
