package io.tidemark.node.plan;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.plan.Plan;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RowSize;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.text.MediaType;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Fields;
import io.tidemark.node.http.Json;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.TableState;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Gives a plan to an engine as an estimate, as rows, or as files with positions. None of them needs the store. */
record PlanReply(Exchange exchange, TableState table, long at, Plan plan, EnginePaths paths) {
    private static final long MOST_ROW_BYTES = 64 << 20;
    private static final long CLAIM_STEP_BYTES = 1 << 20;

    /** The writer's pages, and the buffer as it doubles. */
    private static final int HEAP_PER_ROW_BYTE = 3;

    private static final int HEAP_PER_FILE = 2 << 10;

    /** With the ids that Iceberg reserves for them. */
    private static final List<Column> ADDRESS = List.of(
            new Column(Integer.MAX_VALUE - 1, "_file", Type.Primitive.STRING, false),
            new Column(Integer.MAX_VALUE - 2, "_pos", Type.Primitive.LONG, false));

    static final class TooLarge extends RuntimeException {}

    interface Rows {
        /** Gives these columns of each row with its address, and returns the names of the indexes that found them. */
        List<String> forEach(List<Column> columns, ReadOptions options, ObjLongConsumer<Object[]> consumer);
    }

    /** The plan's own, which must be counted. */
    Rows planned() {
        return (columns, options, consumer) -> {
            plan.forEachRow(columns, options, consumer);
            return plan.indexes();
        };
    }

    void sendEstimate(long rows) throws IOException {
        exchange.sendJson(head("estimate")
                .put("row_count", rows)
                .put("file_count", plan.candidates().size()));
    }

    /** Returns false, with nothing sent, if the rows are too large or the engine may read other values. */
    boolean sendRows(Rows rows, List<JsonNode> asked, boolean mapsLoosely) throws IOException {
        MappedFiles mapped = mapsLoosely
                ? MappedFiles.among(plan.candidates().stream().map(id -> Objects.requireNonNull(table.file(id))))
                : MappedFiles.NONE;
        List<Column> columns = asked.stream()
                .flatMap(column -> served(new Fields(column, List.of("field", "type"))).stream())
                .filter(mapped::areReadAlike)
                .filter(IndexedFilter::hasNoDefault)
                .distinct()
                .toList();
        if (columns.size() < asked.size()) {
            return false;
        }
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(
                Stream.concat(columns.stream().map(column -> column.asOptional(column.type())), ADDRESS.stream())
                        .toList(),
                file);
        long mostBytes = Math.min(MOST_ROW_BYTES, exchange.sizeOf(HeapAccount.PLANS) / HEAP_PER_ROW_BYTE);
        AtomicLong bytes = new AtomicLong();
        boolean exactTimes = mapsLoosely && columns.stream().anyMatch(PlanReply::hasTimes);
        List<String> indexes;
        try {
            indexes = rows.forEach(
                    columns,
                    exactTimes ? ReadOptions.LATEST.withExactTimes() : ReadOptions.LATEST,
                    (values, address) -> {
                        long before = bytes.getAndAdd(RowSize.of(values) + Long.BYTES);
                        if (bytes.get() > mostBytes) {
                            throw new TooLarge();
                        }
                        if (bytes.get() / CLAIM_STEP_BYTES > before / CLAIM_STEP_BYTES) {
                            exchange.reserveMemory(HeapAccount.PLANS, HEAP_PER_ROW_BYTE * bytes.get());
                        }
                        Object[] row = Arrays.copyOf(values, values.length + ADDRESS.size());
                        row[values.length] = paths.of(Address.fileId(address));
                        row[values.length + 1] = (long) Address.position(address);
                        writer.write(row);
                    });
        } catch (TooLarge _) {
            return false;
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.REFUSED) {
                return false;
            }
            throw e;
        }
        exchange.setHeader("Tidemark-Rows", Integer.toString(writer.finish("").rows()));
        exchange.setHeader("Tidemark-Indexes", String.join(",", indexes));
        exchange.setHeader("Tidemark-Exact-Paths", Boolean.toString(paths.exact()));
        exchange.send(MediaType.PARQUET.contentType(), file.toByteArray());
        return true;
    }

    void sendFiles(boolean withPositions) throws IOException {
        if (table.following() == null) {
            throw new NoHelp(
                    NoHelp.Reason.NOT_FOLLOWED, "The files of a table of Tidemark's own are planned through /iceberg");
        }
        SortedMap<Long, RoaringBitmap> positions =
                withPositions ? plan.positions().orElse(null) : null;
        Set<Long> ids = positions == null ? plan.candidates() : positions.keySet();
        exchange.reserveMemory(HeapAccount.PLANS, (long) HEAP_PER_FILE * ids.size());
        List<DataFile> files =
                ids.stream().map(id -> Objects.requireNonNull(table.file(id))).toList();
        Set<String> locations =
                files.stream().map(file -> file.source().location()).collect(Collectors.toSet());
        if (positions != null
                && table.filesAt(at, FileQuery.locatedAt(locations)).count() > locations.size()) {
            throw new NoHelp(
                    NoHelp.Reason.SNAPSHOT_UNKNOWN, "The snapshot lists a file twice, so a position may mean either");
        }
        ObjectNode reply = head("files");
        ArrayNode list = reply.putArray("files");
        for (DataFile file : files) {
            Provenance provenance = Objects.requireNonNullElse(table.provenanceOf(file.id()), new Provenance(0, ""));
            ObjectNode view = list.addObject()
                    .put("location", paths.of(file.id()))
                    .put("size", file.source().size())
                    .put("rows", file.rows())
                    .put("sequence", provenance.sequence())
                    .put("partition", provenance.partition())
                    .putPOJO("constants", file.source().binding().constants());
            if (positions != null) {
                view.putPOJO(
                        "positions",
                        Objects.requireNonNull(positions.get(file.id())).toArray());
            }
        }
        exchange.sendJson(reply.put("exact_paths", paths.exact()));
    }

    private static boolean hasTimes(Column column) {
        return column.type() == Type.Primitive.TIMESTAMP
                || column.type() == Type.Primitive.TIMESTAMPTZ
                || Types.children(column.type()).stream().anyMatch(PlanReply::hasTimes);
    }

    private ObjectNode head(String help) {
        return Json.object().put("help", help).put("table", table.name()).putPOJO("indexes", plan.indexes());
    }

    private Optional<Column> served(Fields asked) {
        long id = IndexedFilter.fieldIn(asked);
        String type = asked.text("type").replace(" ", "");
        Set<String> unreadable = table.following() instanceof Following following
                ? following.noted().unreadable().keySet()
                : Set.of();
        return table.schema().columns().stream()
                .filter(column ->
                        column.id() == id && type.equals(column.type().nested() ? "nested" : Types.name(column.type())))
                .filter(column -> !column.holdsVariant()
                        && unreadable.stream().noneMatch(path -> path.startsWith(column.name() + ".")))
                .filter(column ->
                        ADDRESS.stream().noneMatch(added -> added.name().equalsIgnoreCase(column.name())))
                .findFirst();
    }
}
