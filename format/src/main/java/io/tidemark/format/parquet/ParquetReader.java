package io.tidemark.format.parquet;

import io.tidemark.core.Allowance;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.ReadRoom;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyedValues;
import io.tidemark.format.key.TextFunction;
import io.tidemark.format.parquet.read.FileMap;
import io.tidemark.format.parquet.read.KeyScan;
import io.tidemark.format.parquet.read.OpenFile;
import io.tidemark.format.parquet.read.Projection;
import io.tidemark.format.parquet.read.RowFetch;
import io.tidemark.format.parquet.read.RowScan;
import io.tidemark.format.parquet.value.Conversions;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.FieldPaths;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a table's columns from one file. Safe to share. Damage gives a {@link DamagedObjectException}. */
public final class ParquetReader {
    private final OpenFile file;
    private final Binding binding;

    ParquetReader(OpenFile file, Binding binding) {
        this.file = file;
        this.binding = binding;
    }

    @Nullable
    String geoNote() {
        return file.footer().geoNote();
    }

    /** Gives every row's key, in order, reading only these columns. A batch lasts until the consumer returns. */
    public void readKeys(List<Column> columns, Consumer<KeyBatch> consumer) {
        keys(columns).run(consumer);
    }

    /** {@link #readKeys} in two steps, for callers that read ahead. */
    public KeyScan keys(List<Column> columns) {
        return entries(columns, Map.of(), Map.of(), List.of());
    }

    /** The same, with the values of some keys and with functions in place of the columns there, and each key followed by the values that a covering index carries. */
    public KeyScan entries(
            List<Column> columns,
            Map<Integer, String> keys,
            Map<Integer, List<TextFunction>> functions,
            List<Column> carried) {
        List<Column> all = Stream.concat(columns.stream(), carried.stream()).toList();
        KeyEncoder.flat(KeyedValues.inPlaceOfMaps(all, keys));
        KeyScan scan = new KeyScan(
                file, project(all.stream().map(FieldPaths::asRead).toList()), all, columns.size(), keys, functions);
        return binding.unchecked() ? scan.markingUnreadable(carried) : scan;
    }

    /** Every row, in order, through about 32 MB of buffer and one decoded page for each column. Close it if you stop early. */
    public RowScan rows(List<Column> columns) {
        return rowsSkipping(columns, position -> false);
    }

    public Iterator<Object[]> rows(List<Column> columns, Allowance memory) {
        return new RowScan(file, project(columns), memory, () -> {}, position -> false);
    }

    /** A dead row comes with no values, so one that cannot be read does not take the others with it. */
    public RowScan rowsSkipping(List<Column> columns, IntPredicate dead) {
        ReadRoom room = ReadRoom.ofReader(file.scheduler());
        return new RowScan(file, project(columns), file.stored().limitOfPages().on(room), room::close, dead);
    }

    public Iterator<Object[]> rowsSkipping(List<Column> columns, IntPredicate dead, ReadRoom room) {
        return new RowScan(file, project(columns), file.stored().limitOfPages().on(room), () -> {}, dead);
    }

    /** One row for each position, reading only the pages that hold them. */
    public List<Object[]> fetch(List<Column> columns, int[] ascendingPositions) {
        try (ReadRoom room = ReadRoom.ofReader(file.scheduler())) {
            return fetch(columns, ascendingPositions, room);
        }
    }

    /** Empty if the rows prove to take more than so many bytes. */
    public Optional<List<Object[]>> fetchUpTo(long mostBytes, List<Column> columns, int[] ascendingPositions) {
        try (ReadRoom room = ReadRoom.ofReader(file.scheduler())) {
            return Optional.of(fetch(columns, ascendingPositions, room.part(mostBytes)));
        } catch (NoRoomException refusal) {
            if (refusal.code() != ErrorCode.TOO_LARGE) {
                throw refusal;
            }
            return Optional.empty();
        }
    }

    List<Object[]> fetch(List<Column> columns, int[] ascendingPositions, ReadRoom room) {
        return new RowFetch(file, project(columns), null, room).fetch(ascendingPositions);
    }

    FileMap map() {
        return FileMap.of(file);
    }

    /** Those of the columns that neither the file nor its path has. */
    public List<Column> lacking(List<Column> columns) {
        return project(columns).absentColumns();
    }

    /** The ids of the timestamp fields in a column that the file stores as INT96. */
    List<Integer> int96FieldsOf(Column column) {
        return project(List.of(column)).sources().stream()
                .flatMap(source -> Stream.ofNullable(source.column())
                        .filter(field -> Conversions.cuts(source.leaf(), field.type())))
                .map(Column::id)
                .toList();
    }

    private Projection project(List<Column> columns) {
        return new Projection(file.stored().location(), file.footer(), binding, columns);
    }
}
