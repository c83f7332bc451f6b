package io.tidemark.engine.lookup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.FileCheck;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.run.EntryDecoder;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.DataFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns entries into live rows with no read of a data file. An entry has the record key that the rule of liveness may ask for. */
final class CoveredRows {
    private record Suspect(Entry entry, FileCheck check, int position) {}

    private final TableView view;
    private final int wantedColumns;
    /** Gives the wanted columns, and then the record key's. */
    private final EntryDecoder decoder;

    private final @Nullable KeyEncoder recordKeys;

    CoveredRows(TableView view, IndexSpec index, List<Column> wanted) {
        this.view = view;
        List<Column> keyColumns = view.state().schema().keyColumns();
        this.wantedColumns = wanted.size();
        this.decoder = new EntryDecoder(
                index, Stream.concat(wanted.stream(), keyColumns.stream()).toList());
        this.recordKeys = keyColumns.isEmpty() ? null : new KeyEncoder(keyColumns);
    }

    static boolean possible(IndexSpec index, Schema schema, List<Column> wanted) {
        return index.holds(wanted) && index.holds(schema.keyColumns());
    }

    /** The live ones, in the same order. Their files must be in the table. */
    List<Row> of(List<Entry> entries) {
        long[] addresses = entries.stream().mapToLong(Entry::address).sorted().toArray();
        long[] fileIds = distinctFiles(addresses);
        List<DataFile> files = Arrays.stream(fileIds)
                .mapToObj(id -> Objects.requireNonNull(view.file(id)))
                .toList();
        List<FileCheck> checks = view.liveness().check(files, addresses);

        List<Suspect> left = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            FileCheck check = checks.get(Arrays.binarySearch(fileIds, Address.fileId(entry.address())));
            int position = Address.position(entry.address());
            if (!check.kills(position)) {
                left.add(new Suspect(entry, check, position));
            }
        }
        List<Row> rows = left.stream().map(this::decodeAndOffer).toList();
        view.liveness().confirm(checks);
        return IntStream.range(0, rows.size())
                .filter(i -> !left.get(i).check().kills(left.get(i).position()))
                .mapToObj(rows::get)
                .toList();
    }

    private Row decodeAndOffer(Suspect row) {
        Object[] values = new Object[0];
        if (recordKeys != null && row.check().needsKey(row.position())) {
            values = decode(row);
            byte[] key = recordKeys.encode(Arrays.copyOfRange(values, wantedColumns, values.length));
            row.check().offer(row.position(), key, 0, key.length);
        } else if (wantedColumns > 0) {
            values = decode(row);
        }
        return new Row(
                row.entry().address(),
                Arrays.copyOf(values, wantedColumns),
                row.entry().key());
    }

    private static long[] distinctFiles(long[] addresses) {
        long[] ids = new long[addresses.length];
        int count = 0;
        for (long address : addresses) {
            if (count == 0 || ids[count - 1] != Address.fileId(address)) {
                ids[count++] = Address.fileId(address);
            }
        }
        return Arrays.copyOf(ids, count);
    }

    private Object[] decode(Suspect row) {
        try {
            return decoder.decode(row.entry().key());
        } catch (IllegalArgumentException e) {
            throw new DamagedObjectException(
                    row.check().file().source().location(), "a value is unfit: " + e.getMessage(), e);
        }
    }
}
