package io.tidemark.node.api;

import io.tidemark.core.Allowance;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapAccount;
import io.tidemark.engine.Storage;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.format.part.Omissions;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartSeries;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.schema.Column;
import io.tidemark.format.text.CsvOptions;
import io.tidemark.format.text.InputRules;
import io.tidemark.format.text.MediaType;
import io.tidemark.format.text.RowInput;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Lane;
import io.tidemark.timeline.state.TableState;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Turns an upload into parts, within the memory that the server has for uploads. */
final class PartUpload implements Allowance {
    /** So that a few large uploads can go on side by side. */
    private static final int PARTS_PER_POOL = 5;

    private static final long MOST_PART_BYTES = 256 << 20;
    private static final long LARGEST_STEP_BYTES = 1 << 20;

    private static final Pattern MISSING_COLUMNS = Pattern.compile("(?i);\\s*missing-columns\\s*=\\s*\"?([^\";,\\s]*)");

    /** A misspelt one would be ignored. {@code header} is CSV's own. */
    private static final Pattern KNOWN_PARAMETER = Pattern.compile(
            "(?i)|(charset|empty-rows|quoted-empty|missing-columns)=.*|(raw|guarded)-text=(true|false)|header=present");

    private final Exchange exchange;
    private final long poolBytes;
    private final long stepBytes;
    private final Omissions omissions;
    private long takenBytes;

    PartUpload(Exchange exchange) {
        this.exchange = exchange;
        this.omissions = new Omissions(saidIn(exchange.header("Content-Type").orElse("")));
        this.poolBytes = exchange.sizeOf(HeapAccount.PARTS);
        // All uploads can take their free step at once, and narrow rows take twice their estimate.
        this.stepBytes = Math.clamp(poolBytes / 2 / Lane.UPLOAD.maxConcurrent(), 1, LARGEST_STEP_BYTES);
    }

    /** Returns the token. */
    String write(
            Storage node, Spool spool, TableState state, Consumer<Map<String, String>> onDurations, PartKind kind) {
        TableSpec table = state.spec();
        List<Column> columns = kind.columns(table.schema());
        String contentType = exchange.header("Content-Type").orElse("");
        MediaType format = MediaType.ofContentType(contentType);
        requireKnownParameters(contentType);
        InputRules rules = switch (format) {
            case CSV -> InputProperties.rulesOf(state);
            case ARROW -> throw MediaType.arrowAsInput();
            case PARQUET -> InputProperties.rulesForParquetOfPrograms(state);
            case JSON, JSON_LINES -> InputProperties.rulesForJsonOfPrograms(state);
        };
        RowInput input = new RowInput(
                node.scheduler(),
                (state.schema().keyed() ? rules.reportingTo(omissions) : rules)
                        .after(omissions.said())
                        .forPart(table.schema(), kind),
                onDurations.andThen(omissions::addUnits));
        Function<Iterator<Object[]>, String> write =
                rows -> new PartSeries(table, kind, rows, this, Math.min(MOST_PART_BYTES, poolBytes / PARTS_PER_POOL))
                        .write(new PartWriter(node.store(), node.scheduler()), omissions);
        if (format == MediaType.PARQUET) {
            return spool.hold(
                    exchange.body(),
                    (store, location) -> write.apply(input.readParquet(store, location, columns, this)));
        }
        return write.apply(input.readText(format, exchange.body(), columns, CsvOptions.ofHeader(contentType), this));
    }

    private static void requireKnownParameters(String contentType) {
        Stream.of(contentType.replace("\"", "").split(";"))
                .skip(1)
                .map(String::strip)
                .filter(KNOWN_PARAMETER.asMatchPredicate().negate())
                .findFirst()
                .ifPresent(parameter -> {
                    throw ErrorCode.INVALID.error(
                            "Invalid parameter '" + parameter + "' of the content type: use charset,"
                                    + " empty-rows, quoted-empty, missing-columns, raw-text=true or guarded-text=true");
                });
    }

    private static Omissions.Said saidIn(String contentType) {
        Matcher parameter = MISSING_COLUMNS.matcher(contentType);
        if (!parameter.find()) {
            return Omissions.Said.NOTHING;
        }
        return InputRoutes.areRefused(parameter.group(1).toLowerCase(Locale.ROOT))
                ? Omissions.Said.REFUSE
                : Omissions.Said.NULL;
    }

    @Override
    public void take(long bytes) {
        takenBytes += bytes;
        if (takenBytes > poolBytes) {
            throw ErrorCode.TOO_LARGE.error(
                    "Cannot decode the upload in " + (poolBytes >> 20)
                            + " MiB, a quarter of this server's heap. Write it with smaller pages or rows, or give the servers more memory.");
        }
        // Rounding down leaves the first step free, so small parts never wait.
        exchange.reserveMemory(HeapAccount.PARTS, takenBytes / stepBytes * stepBytes);
    }
}
