package io.tidemark.node.api;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.text.CsvOptions;
import io.tidemark.format.text.MediaType;
import io.tidemark.format.text.RowOutput;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.ReadMemory;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Streams an answer in the format that the client accepts. */
final class RowReply {
    static final String INSTANT_HEADER = "Tidemark-Instant";
    /** How long a lookup's rows may wait for more to share their packet. */
    private static final long HOLD_NANOS = Duration.ofMillis(20).toNanos();

    /**
     * A lookup with more candidates sends its first row at once, since later ones may wait for many reads. A smaller one
     * holds it, so that an error can still be the reply's status.
     */
    private static final int MOST_CANDIDATES_TO_HOLD = 512;

    private final Exchange exchange;
    private final Scheduler scheduler;
    private final MediaType format;
    private final CsvOptions csv;
    private final boolean exact;

    RowReply(Exchange exchange, Scheduler scheduler) {
        this.scheduler = scheduler;
        this.exchange = exchange;
        String chosen = negotiate(exchange.accepted());
        this.format = MediaType.ofContentType(chosen);
        this.csv = CsvOptions.ofHeader(chosen);
        this.exact = chosen.replace(" ", "").equalsIgnoreCase(MediaType.EXACT_JSON);
    }

    MediaType format() {
        return format;
    }

    /** The rows of a slow {@code lookup} go out as they come, not when a buffer is full. */
    void send(Answer answer, boolean lookup, boolean explain) throws IOException {
        exchange.setHeader(INSTANT_HEADER, Long.toString(answer.instant()));
        exchange.setHeader("Tidemark-Columns", Integer.toString(answer.columns().size()));
        if (exact) {
            exchange.setHeader(MediaType.EXACT_HEADER, "true");
        }
        answer.whenStuckOnALargeRow(exchange::cutIfStalled);
        OutputStream stream = exchange.stream(format.contentType());
        RowOutput output = exact
                ? RowOutput.openExactJson(stream, answer.columns(), answer.instant())
                : lookup
                        ? RowOutput.open(format, stream, answer.columns(), answer.instant(), csv)
                        : RowOutput.openParallel(
                                format,
                                stream,
                                answer.columns(),
                                answer.instant(),
                                csv,
                                ReadMemory.groupBytes(exchange),
                                scheduler);
        long heldSince = System.nanoTime();
        long pageBytes = 0;
        Object[] row = answer.hasNext() ? answer.next() : null;
        for (long rows = 1; row != null; rows++) {
            output.write(row);
            if (lookup) {
                // Worked out ahead, each time that the answer has doubled.
                if (format == MediaType.PARQUET && Long.bitCount(rows) == 1) {
                    pageBytes = ParquetWriter.pageBytes(answer.columns(), 2 * rows);
                }
                ReadMemory.followAnswer(exchange, rows, output.heldBytes(), pageBytes);
            }
            ReadMemory.followOutput(exchange, rows, output);
            row = answer.hasNext() ? answer.next() : null;
            boolean urgent = rows == 1 && answer.candidates() > MOST_CANDIDATES_TO_HOLD;
            if (lookup && row != null && (urgent || System.nanoTime() - heldSince > HOLD_NANOS)) {
                output.flush();
                exchange.push();
                heldSince = System.nanoTime();
            }
        }
        Map<String, Object> closing = new LinkedHashMap<>();
        closing.put("stats", answer.stats());
        answer.nextPage().ifPresent(next -> closing.put("next", next));
        if (explain) {
            closing.put("explain", answer.explain());
        }
        output.finishWith(closing);
    }

    private static String negotiate(List<String> accepted) {
        for (String name : accepted) {
            if (name.startsWith("*/*") || name.startsWith("application/*")) {
                return Json.MEDIA_TYPE;
            }
            if (MediaType.find(name).isPresent()) {
                return name;
            }
        }
        if (accepted.isEmpty()) {
            return Json.MEDIA_TYPE;
        }
        throw ErrorCode.INVALID.error("Invalid Accept " + accepted
                + ". Use application/json, application/x-ndjson, text/csv, application/vnd.apache.parquet or "
                + MediaType.ARROW.contentType() + ".");
    }
}
