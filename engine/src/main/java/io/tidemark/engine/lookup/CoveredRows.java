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

/** Turns entries into live rows with no read of a data file. An entry has the record key that the rule of liveness may ask for. */
final class CoveredRows {
    private final TableView view;
    private final List<Column> keyColumns;
    private final EntryDecoder values;
    private final EntryDecoder recordKeys;

    CoveredRows(TableView view, IndexSpec index, List<Column> wanted) {
        this.view = view;
        this.keyColumns = view.state().schema().keyColumns();
        this.values = new EntryDecoder(index, wanted);
        this.recordKeys = new EntryDecoder(index, keyColumns);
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

        record Suspect(Entry entry, FileCheck check, int position) {}
        List<Suspect> left = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            FileCheck check = checks.get(Arrays.binarySearch(fileIds, Address.fileId(entry.address())));
            int position = Address.position(entry.address());
            if (!check.kills(position)) {
                left.add(new Suspect(entry, check, position));
            }
        }
        KeyEncoder encoder = keyColumns.isEmpty() ? null : new KeyEncoder(keyColumns);
        for (Suspect row : left) {
            if (encoder != null && row.check().needsKey(row.position())) {
                byte[] key = encoder.encode(decode(recordKeys, row.entry(), row.check()));
                row.check().offer(row.position(), key, 0, key.length);
            }
        }
        view.liveness().confirm(checks);
        return left.stream()
                .filter(row -> !row.check().kills(row.position()))
                .map(row -> new Row(
                        row.entry().address(),
                        decode(values, row.entry(), row.check()),
                        row.entry().key()))
                .toList();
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

    private static Object[] decode(EntryDecoder decoder, Entry entry, FileCheck check) {
        try {
            return decoder.decode(entry.key());
        } catch (IllegalArgumentException e) {
            throw new DamagedObjectException(
                    check.file().source().location(), "a value is unfit: " + e.getMessage(), e);
        }
    }
}
