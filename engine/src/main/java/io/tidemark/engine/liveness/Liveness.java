package io.tidemark.engine.liveness;

import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.schema.Column;
import io.tidemark.format.sort.Strides;
import io.tidemark.format.tail.KeySource;
import io.tidemark.format.tail.TailIndex;
import io.tidemark.format.tail.TailSearch;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.timeline.state.DataFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The one rule for which rows are live at an instant, shared by scans, lookups and settling. A row of a file that is
 * in the table is live unless the file's vector kills it by then, or its key is written again after the file's
 * settled instant and after the row itself.
 */
public final class Liveness {
    private static final int PARALLEL_FILES = 8;
    /** Hits wait to be confirmed together, at about 150 bytes each. This bounds them in a group of files. */
    private static final int GROUP_ROWS = 1 << 19;

    private final Readers readers;
    private final List<Column> keyColumns;
    private final TailIndex tail;
    private final LongPredicate repeats;
    private final KeySource keys;
    private final TailSearch search;
    private final long lastWrite;

    /** {@code lastWrite} is the last commit of the tail that counts, or 0 if none does. */
    public Liveness(Readers readers, List<Column> keyColumns, TailIndex tail, long lastWrite) {
        this(readers, keyColumns, tail, _ -> true, readers.keySets(), lastWrite);
    }

    Liveness(
            Readers readers,
            List<Column> keyColumns,
            TailIndex tail,
            LongPredicate repeats,
            KeySource keys,
            long lastWrite) {
        this.readers = readers;
        this.keyColumns = keyColumns;
        this.tail = tail;
        this.repeats = repeats;
        this.keys = keys;
        this.search = new TailSearch(tail, lastWrite, keys, readers.scheduler());
        this.lastWrite = lastWrite;
    }

    /** The same rule, made faster for checking this many rows if that is worth its set-up. */
    public Liveness forRows(long rows) {
        return rows > tail.keys() / 8
                ? new Liveness(readers, keyColumns, tail.withFilter(Strides.UNBROKEN), repeats, keys, lastWrite)
                : this;
    }

    public TailSearch search() {
        return search;
    }

    /** Whether the file's vector alone cannot tell which of its rows are live. */
    public boolean unsettled(DataFile file) {
        return file.settledThrough() < lastWrite;
    }

    /** Starts checking rows of one file against the tail. */
    public FileCheck check(DataFile file) {
        return new FileCheck(file, search);
    }

    /** Confirms the hits of several checks together, which takes fewer reads than one by one. */
    public void confirm(List<FileCheck> checks) {
        search.confirm(
                checks.stream().flatMap(check -> check.pendingHits().stream()).toList());
        checks.stream().filter(check -> !check.pendingHits().isEmpty()).forEach(FileCheck::keepConfirmed);
    }

    /** Each file's stored vector, united with what the tail supersedes. Reads the key columns of unsettled files. */
    public List<DeletionVector> vectors(List<DataFile> files) {
        List<DeletionVector> stored = readers.vectorsOf(files);
        List<DeletionVector> superseded = superseded(files, Map.of());
        return IntStream.range(0, files.size())
                .mapToObj(i -> stored.get(i).union(superseded.get(i)))
                .toList();
    }

    /**
     * The rows of each file that the tail supersedes, whether or not they were dead already.
     *
     * @param suspects by file id, the only positions to check; other files have all their rows checked
     */
    public List<DeletionVector> superseded(List<DataFile> files, Map<Long, int[]> suspects) {
        List<FileCheck> checks = new ArrayList<>();
        int hits = 0;
        for (List<DataFile> group :
                groups(files, file -> suspects.get(file.id()) instanceof int[] few ? few.length : file.rows())) {
            List<FileCheck> ofGroup = readers.scheduler().map(group, PARALLEL_FILES, file -> {
                readers.scheduler().betweenSteps();
                return suspects.get(file.id()) instanceof int[] few ? checkRows(file, few) : checkAllRows(file);
            });
            checks.addAll(ofGroup);
            // Each confirmation reads from nearly every commit of the tail, so it waits for as many hits as fit.
            hits += ofGroup.stream()
                    .mapToInt(check -> check.pendingHits().size())
                    .sum();
            if (hits >= GROUP_ROWS) {
                confirm(checks);
                hits = 0;
            }
        }
        confirm(checks);
        return checks.stream().map(FileCheck::superseded).toList();
    }

    /** Divides files, in order, into groups that are best checked together. */
    public static List<List<DataFile>> groups(List<DataFile> files) {
        return groups(files, DataFile::rows);
    }

    private static List<List<DataFile>> groups(List<DataFile> files, ToLongFunction<DataFile> rowsToCheck) {
        List<List<DataFile>> groups = new ArrayList<>();
        long room = -1;
        for (DataFile file : files) {
            if (rowsToCheck.applyAsLong(file) > room) {
                groups.add(new ArrayList<>());
                room = GROUP_ROWS;
            }
            groups.getLast().add(file);
            room -= rowsToCheck.applyAsLong(file);
        }
        return groups;
    }

    private FileCheck checkRows(DataFile file, int[] positions) {
        FileCheck check = check(file);
        KeyEncoder encoder = new KeyEncoder(keyColumns);
        List<Object[]> rows = readers.parquet().fetch(file.source(), keyColumns, positions);
        for (int i = 0; i < positions.length; i++) {
            byte[] key = encoder.encode(rows.get(i));
            check.offer(positions[i], key, 0, key.length);
        }
        return check;
    }

    private FileCheck checkAllRows(DataFile file) {
        FileCheck check = check(file);
        // A file of a commit in the tail has exactly the keys of its part, in the same order.
        // So the tail has each row's own write, and only a second one can supersede it.
        if (unsettled(file)
                && !keys.replay(file.addedAt(), file.part(), offerTo(check, repeats), readers.scheduler())) {
            readers.parquet().open(file.source()).readKeys(keyColumns, offerTo(check, tail::mayContain));
        }
        return check;
    }

    private Consumer<KeyBatch> offerTo(FileCheck check, LongPredicate hashes) {
        return batch -> {
            readers.scheduler().giveWay();
            check.offerNext(batch, hashes);
            if (check.pendingHits().size() > GROUP_ROWS) {
                confirm(List.of(check));
            }
        };
    }
}
