package io.tidemark.format.part;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;

/**
 * The fields, by their ids, that rows of some input did not mention. They are stored as null, so only this tells them from
 * nulls that were meant. A reader adds to it as it goes, and each part takes its rows' share into its sidecar, where
 * earlier releases pass it over. The units of durations go with them, since the stored numbers leave those out too.
 *
 * <pre>section = said:u8 count:i32 (field:i32 rows:roaring)* (field:utf unit:utf)*, big-endian</pre>
 */
public final class Omissions {
    /** Carries them in the footer of the Parquet that a client uploads, as Base64. */
    public static final String NOTE = "tidemark.omissions";

    private static final long SECTION = Long.MAX_VALUE;

    /** What the writer has said of missing columns. It outranks the table's setting. The order is stored. */
    public enum Said {
        NOTHING,
        REFUSE,
        NULL
    }

    private final Set<Integer> ofAllRows = new TreeSet<>();
    private final Map<Integer, RoaringBitmap> rowsByField = new TreeMap<>();
    private final Map<String, String> units = new TreeMap<>();
    private Said said;
    private int row;

    public Omissions() {
        this(Said.NOTHING);
    }

    public Omissions(Said said) {
        this.said = said;
    }

    public Said said() {
        return said;
    }

    /** By field, what the input's durations count. */
    public Map<String, String> units() {
        return Collections.unmodifiableMap(units);
    }

    public void addUnits(Map<String, String> byField) {
        units.putAll(byField);
    }

    public void addToAllRows(Collection<Column> fields) {
        fields.forEach(field -> ofAllRows.add(field.id()));
    }

    public void addRow(BitSet leftOut) {
        for (int field = leftOut.nextSetBit(0); field >= 0; field = leftOut.nextSetBit(field + 1)) {
            rowsOf(field).add(row);
        }
        row++;
    }

    /** Those that any row leaves out. */
    public Set<Integer> fields() {
        return where(rows -> true);
    }

    public Set<Integer> of(int position) {
        return where(rows -> rows.contains(position));
    }

    /** Those that each of the first rows leaves out. */
    public Set<Integer> ofEachOf(int count) {
        return where(rows -> rows.contains(0L, count));
    }

    private Set<Integer> where(Predicate<RoaringBitmap> test) {
        Set<Integer> fields = new HashSet<>(ofAllRows);
        rowsByField.forEach((field, rows) -> {
            if (test.test(rows)) {
                fields.add(field);
            }
        });
        return fields;
    }

    /** Moves those of the first rows out. The later rows then count from 0. */
    public Omissions takeFirst(int count) {
        Omissions first = new Omissions(said);
        first.addUnits(units);
        ofAllRows.forEach(field -> first.rowsOf(field).add(0L, count));
        rowsByField.forEach((field, rows) -> first.rowsOf(field).or(rows.selectRange(0, count)));
        rowsByField.values().forEach(rows -> rows.remove(0L, count));
        rowsByField.replaceAll((field, rows) -> RoaringBitmap.addOffset(rows, -(long) count));
        first.rowsByField.values().removeIf(RoaringBitmap::isEmpty);
        row -= count;
        return first;
    }

    /** For deletes, which wipe no field by leaving it out. */
    Omissions onlyUnits() {
        Omissions only = new Omissions();
        only.addUnits(units);
        return only;
    }

    public Omissions copy() {
        Omissions copy = new Omissions(said);
        copy.addUnits(units);
        copy.ofAllRows.addAll(ofAllRows);
        rowsByField.forEach((field, rows) -> copy.rowsOf(field).or(rows));
        return copy;
    }

    public Map<String, String> asNotes() {
        return isBlank() ? Map.of() : Map.of(NOTE, Base64.getEncoder().encodeToString(encode()));
    }

    public void addNote(String note) {
        try {
            add(Base64.getDecoder().decode(note));
        } catch (IOException | RuntimeException e) {
            throw ErrorCode.INVALID.error("Invalid Parquet: its note " + NOTE + " cannot be read", e);
        }
    }

    static Omissions in(Sidecar sidecar, String location) {
        Omissions stored = new Omissions();
        byte[] section = sidecar.sections().get(SECTION);
        try {
            if (section != null) {
                stored.add(section);
            }
        } catch (IOException | RuntimeException e) {
            throw new DamagedObjectException(location, "its list of missing columns cannot be read", e);
        }
        return stored;
    }

    Sidecar addTo(Sidecar sidecar) {
        return isBlank() ? sidecar : sidecar.with(SECTION, encode());
    }

    private boolean isBlank() {
        return said == Said.NOTHING && rowsByField.isEmpty() && units.isEmpty();
    }

    /** Only for what {@link #takeFirst} gives, which lists every row. */
    private byte[] encode() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream out = new DataOutputStream(bytes)) {
            out.writeByte(List.of(Said.values()).indexOf(said));
            out.writeInt(rowsByField.size());
            for (Map.Entry<Integer, RoaringBitmap> field : rowsByField.entrySet()) {
                out.writeInt(field.getKey());
                field.getValue().runOptimize();
                field.getValue().serialize(out);
            }
            for (Map.Entry<String, String> unit : units.entrySet()) {
                out.writeUTF(unit.getKey());
                out.writeUTF(unit.getValue());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    private void add(byte[] encoded) throws IOException {
        DataInputStream in = new DataInputStream(new ByteArrayInputStream(encoded));
        Said noted = Said.values()[in.readByte()];
        said = said == Said.NOTHING ? noted : said;
        for (int count = in.readInt(); count > 0; count--) {
            int field = in.readInt();
            RoaringBitmap rows = new RoaringBitmap();
            rows.deserialize(in);
            rowsOf(field).or(rows);
        }
        while (in.available() > 0) {
            units.put(in.readUTF(), in.readUTF());
        }
    }

    private RoaringBitmap rowsOf(int field) {
        return rowsByField.computeIfAbsent(field, unused -> new RoaringBitmap());
    }
}
