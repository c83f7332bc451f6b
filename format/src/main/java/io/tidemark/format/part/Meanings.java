package io.tidemark.format.part;

import io.tidemark.core.Envelope;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Types;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What a part's writer took each id of a column or an index for. A table that goes back to an earlier state gives those
 * ids out again, and an upload may outlive that. Earlier releases neither write nor read this section of a sidecar.
 *
 * <pre>section = (id:i64 crc32c:i32)*, big-endian, with the id of a column negated</pre>
 */
record Meanings(Map<Long, Integer> byId) {
    private static final long SECTION = Long.MIN_VALUE;
    private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

    static Meanings of(List<Column> columns, List<IndexSpec> indexes) {
        Map<Long, Integer> byId = new LinkedHashMap<>();
        columns.forEach(column -> byId.put(-(long) column.id(), checksum(describe(column))));
        indexes.forEach(index -> byId.put(
                index.id(), checksum(index.layout() + describe(index.terms().values()) + describe(index.carried()))));
        return new Meanings(byId);
    }

    static Meanings in(Sidecar sidecar) {
        Map<Long, Integer> byId = new HashMap<>();
        ByteBuffer section = ByteBuffer.wrap(sidecar.sections().getOrDefault(SECTION, new byte[0]));
        while (section.remaining() >= ENTRY_BYTES) {
            byId.put(section.getLong(), section.getInt());
        }
        return new Meanings(byId);
    }

    Sidecar addTo(Sidecar sidecar) {
        ByteBuffer section = ByteBuffer.allocate(ENTRY_BYTES * byId.size());
        byId.forEach((id, checksum) -> section.putLong(id).putInt(checksum));
        return sidecar.with(SECTION, section.array());
    }

    boolean knows(Column column) {
        return byId.containsKey(-(long) column.id());
    }

    boolean columnsAreAsIn(Meanings table) {
        return byId.keySet().stream().allMatch(id -> id > 0 || agrees(id, table));
    }

    boolean agrees(long id, Meanings table) {
        return !byId.containsKey(id) || byId.get(id).equals(table.byId.get(id));
    }

    private static String describe(List<Column> columns) {
        return columns.stream().map(Meanings::describe).collect(Collectors.joining(",", "(", ")"));
    }

    private static String describe(Column column) {
        return column.id() + " " + column.name() + " " + Types.name(column.type());
    }

    private static int checksum(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return Envelope.checksum(bytes, 0, bytes.length);
    }
}
