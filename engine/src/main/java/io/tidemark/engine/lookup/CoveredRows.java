package io.tidemark.engine.lookup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ReadRoom;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.FileCheck;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.run.EntryDecoder;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;

/** Turns entries into live rows with no read of a data file. An entry has the key that the rule of liveness may ask for. */
final class CoveredRows {
    private static final Object[] NO_VALUES = {};

    private record Suspect(Entry entry, FileCheck check, int position) {}

    private final TableView view;
    private final int wantedColumns;
    /** Gives the wanted columns, and then the key's. */
    private final EntryDecoder decoder;

    private final List<Column> keyColumns;

    /** Otherwise the checks of a followed table read what they need. */
    private final boolean hasKeys;

    CoveredRows(TableView view, AskedColumns asked) {
        this.view = view;
        this.keyColumns = asked.key();
        this.hasKeys =
                RowKeys.canBeOffered(view.state(), keyColumns, asked.index().entryColumns());
        this.wantedColumns = asked.columns().size();
        this.decoder = Objects.requireNonNull(asked.decoder());
    }

    /** The live ones, in the same order. Their files must be in the table. */
    Iterator<Row> of(List<Entry> entries) {
        long[] addresses = new long[entries.size()];
        Arrays.setAll(addresses, i -> entries.get(i).address());
        Arrays.sort(addresses);
        long[] fileIds = distinctFiles(addresses);
        List<DataFile> files = new ArrayList<>(fileIds.length);
        for (long id : fileIds) {
            files.add(Objects.requireNonNull(view.file(id)));
        }
        List<FileCheck> checks;
        try (ReadRoom doubts = ReadRoom.ofReader(view.readers().scheduler())) {
            checks = hasKeys
                    ? view.liveness().checkOffering(files, addresses, doubts)
                    : view.liveness().check(files, addresses);
        }

        List<Suspect> left = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            FileCheck check = checks.get(Arrays.binarySearch(fileIds, Address.fileId(entry.address())));
            int position = Address.position(entry.address());
            if (!check.kills(position)) {
                left.add(new Suspect(entry, check, position));
            }
        }
        List<Object[]> values = decodeAndOffer(left);
        view.liveness().confirm(checks);
        List<Row> rows = new ArrayList<>(left.size());
        for (int i = 0; i < left.size(); i++) {
            Suspect row = left.get(i);
            if (!row.check().kills(row.position())) {
                requireReadable(row, values.get(i));
                rows.add(new Row(
                        row.entry().address(),
                        Arrays.copyOf(values.get(i), wantedColumns),
                        row.entry().key()));
            }
        }
        return rows.iterator();
    }

    /** The same, for an answer that goes on from an address. */
    Iterator<Row> withoutKeys(List<Entry> entries) {
        List<Row> rows = new ArrayList<>(entries.size());
        of(entries).forEachRemaining(row -> rows.add(new Row(row.address(), row.values())));
        return rows.iterator();
    }

    private List<Object[]> decodeAndOffer(List<Suspect> rows) {
        List<Object[]> values = new ArrayList<>(rows.size());
        List<Suspect> keyed = new ArrayList<>();
        List<FileCheck> checks = new ArrayList<>();
        KeyBuffer keys = new KeyBuffer();
        for (Suspect row : rows) {
            boolean needsKey = row.check().needsKey(row.position());
            Object[] decoded = needsKey || wantedColumns > 0
                    ? decoder.decodeUnchecked(row.entry().key())
                    : NO_VALUES;
            values.add(decoded);
            if (needsKey) {
                keyed.add(row);
                checks.add(row.check());
                for (int column = 0; column < keyColumns.size(); column++) {
                    keys.put(
                            keyColumns.get(column).type(),
                            decoded[wantedColumns + column],
                            column == keyColumns.size() - 1);
                }
                keys.endKey();
            }
        }
        view.liveness().offer(checks, i -> keyed.get(i).position(), keys.batch());
        return values;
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

    private void requireReadable(Suspect row, Object[] values) {
        try {
            decoder.requireReadable(values);
        } catch (IllegalArgumentException e) {
            throw new DamagedObjectException(
                    row.check().file().source().location(), "a value is unfit: " + e.getMessage(), e);
        }
    }
}
