package io.tidemark.engine.deletion;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ReadRoom;
import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.lookup.KeyRanges;
import io.tidemark.engine.lookup.UnreadableValues;
import io.tidemark.engine.plan.FileCondition;
import io.tidemark.engine.plan.FileCondition.Rows;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.read.KeyScan;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.format.vector.VectorPack;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Deletion;
import io.tidemark.timeline.state.RowCondition;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Finds the rows of some files that meet a condition, dead or alive. */
@JsonIgnoreProperties("enclosed")
public record FindMatches(RowCondition condition, List<DataFile> files, Output output)
        implements StorageTask<Deletion.Found>, WritingTask<Deletion.Found> {

    private static final int PARALLEL_FILES = 8;

    @Override
    public Deletion.Found run(Storage node) {
        KeyRanges ranges = new KeyRanges(condition.keyRanges());
        Iterator<RoaringBitmap> matches = node.scheduler()
                .map(files, PARALLEL_FILES, file -> matchesIn(node, file, ranges))
                .iterator();
        VectorPack pack = new VectorPack(output.names(node, "vectors").get());
        Deletion.Found found = new Deletion.Found(new ArrayList<>(), new TreeMap<>());
        for (DataFile file : files) {
            RoaringBitmap rows = matches.next();
            if (rows.getCardinality() == file.rows()) {
                found.whole().add(file.id());
            } else if (!rows.isEmpty()) {
                found.rows().put(file.id(), pack.add(DeletionVector.of(rows, 1)));
            }
        }
        if (!found.rows().isEmpty()) {
            pack.write(node.store());
        }
        return found;
    }

    /** Confirming another writer's bounds would cost as much as the search. */
    private static Rows unread(Storage node, ParquetSource file, FileCondition test) {
        Rows byPath = test.byPath(file);
        if (byPath != Rows.SOME
                || file.outsideStore()
                || !(test.boundedColumn().orElse(null) instanceof Column column)) {
            return byPath;
        }
        return test.byBounds(
                node.parquet().boundsByOwnWriter(file, List.of(column)).get(column.id()),
                () -> node.parquet().hasNoNulls(file, column));
    }

    private RoaringBitmap matchesIn(Storage node, DataFile file, KeyRanges ranges) {
        node.scheduler().giveWay();
        IndexTerms terms = condition.keys().terms();
        Rows unread = unread(node, file.source(), new FileCondition(terms, ranges));
        if (unread != Rows.SOME) {
            return RoaringBitmap.bitmapOfRange(0, unread == Rows.ALL ? file.rows() : 0);
        }
        RoaringBitmap rows = new RoaringBitmap();
        KeyVisitor noting = (position, bytes, start, end) -> {
            if (ranges.contains(bytes, start, end)) {
                rows.add(position);
            }
        };
        ParquetReader reader = node.parquet().open(file.source());
        try {
            condition.keys().entries(reader).forEach(noting);
        } catch (DamagedObjectException damage) {
            if (!UnreadableValues.mayExplain(damage)) {
                throw damage;
            }
            BiConsumer<UnaryOperator<KeyScan>, KeyVisitor> scanning = (options, visitor) ->
                    options.apply(terms.scan(reader, List.of())).forEach(visitor);
            rows.or(UnreadableValues.rowsThatSurelyMatch(terms, ranges, scanning));
            RoaringBitmap near = UnreadableValues.rowsThatMayMatch(file.rows(), terms, ranges, scanning);
            // A dead row may count as a match unread: it loses nothing by being erased.
            rows.or(RoaringBitmap.and(
                    near, Readers.of(node).vectorsOf(List.of(file)).getFirst().deadAt(Long.MAX_VALUE)));
            near.andNot(rows);
            KeyBatchBuilder keys = terms.keysOfRows(terms.sources(), new KeyBuffer());
            try (ReadRoom room = ReadRoom.ofReader(node.scheduler())) {
                UnreadableValues.readOnly(
                        near, reader, terms.sources(), room, (row, position) -> keys.visit(row, position, noting));
            }
        }
        return rows;
    }

    @Override
    public Stream<Slice> outputsIn(Deletion.Found found) {
        return found.rows().values().stream();
    }

    @Override
    public Class<Deletion.Found> resultType() {
        return Deletion.Found.class;
    }
}
