package io.tidemark.engine.repair;

import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.function.Function;

/** Pairs the rows of some files with those of others that have the same record key. */
record SameKeys(Readers readers, List<Column> keyColumns) {
    static final int ROWS_PER_PASS = 1 << 20;

    interface Pairs {
        /** @param file the place of the own row's file */
        void visit(int otherPosition, int file, int ownPosition);
    }

    /** @param pairsWith is asked for each of the others, in each pass over them */
    void forEach(List<DatedFile> own, List<DatedFile> others, Function<DatedFile, Pairs> pairsWith) {
        DigestRows rows = new DigestRows();
        Runnable pass = () -> {
            DigestRows sorted = rows.sorted();
            rows.clear();
            others.forEach(other -> compare(sorted, other, pairsWith.apply(other)));
        };
        for (int i = 0; i < own.size(); i++) {
            long number = i;
            readers.forEachKey(own.get(i).file(), keyColumns, (position, bytes, start, end) -> {
                if (rows.size() == ROWS_PER_PASS) {
                    pass.run();
                }
                rows.add(KeyHash.of(bytes, start, end), Address.of(number, position), KeyDigest.of(bytes, start, end));
            });
        }
        pass.run();
    }

    private void compare(DigestRows rows, DatedFile other, Pairs pairs) {
        readers.scheduler().giveWay();
        readers.forEachKey(other.file(), keyColumns, (position, bytes, start, end) -> {
            long hash = KeyHash.of(bytes, start, end);
            for (int row = rows.firstFrom(hash); row < rows.size() && rows.key(row) == hash; row++) {
                if (rows.digest(row).equals(KeyDigest.of(bytes, start, end))) {
                    pairs.visit(position, (int) Address.fileId(rows.value(row)), Address.position(rows.value(row)));
                }
            }
        });
    }
}
