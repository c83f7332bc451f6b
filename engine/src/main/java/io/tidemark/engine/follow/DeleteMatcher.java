package io.tidemark.engine.follow;

import io.tidemark.engine.Storage;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.schema.Column;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Finds the rows of some data files that delete files name, by position or by value. */
final class DeleteMatcher {
    /** Further equality deletes take another pass over the data files. A key takes about 80 bytes here. */
    private static final double KEYS_PER_PASS = 1 << 20;

    /** So do the further keys of one file, long ones, and those that a writer has not counted. */
    private static final long BYTES_PER_PASS = 128 << 20;

    /** An upsert usually brings deletes by key and by position. */
    private static final int KINDS_AT_ONCE = 2;

    private final Storage node;
    private final SourceReader source;
    private final List<Target> targets;
    private final BiPredicate<Deletion, Target> applies;
    private final List<DeletedRows> found;

    DeleteMatcher(Storage node, SourceReader source, List<Target> targets, BiPredicate<Deletion, Target> applies) {
        this.applies = applies;
        this.node = node;
        this.source = source;
        this.targets = targets;
        this.found = Stream.generate(DeletedRows::new).limit(targets.size()).toList();
    }

    /** In the order of the targets. */
    List<DeletedRows> match(List<Deletion> deletions) {
        Map<List<Integer>, List<Deletion>> byColumns = deletions.stream()
                .collect(Collectors.groupingBy(
                        deletion -> deletion.file().equalityIds(), LinkedHashMap::new, Collectors.toList()));
        boolean anyRemoved = deletions.stream().anyMatch(deletion -> deletion.role() == Deletion.Role.REMOVED);
        node.scheduler().map(List.copyOf(byColumns.values()), KINDS_AT_ONCE, group -> {
            List<Integer> ids = group.getFirst().file().equalityIds();
            if (ids.isEmpty()) {
                matchPositions(group);
            } else {
                Groups.packed(group, deletion -> deletion.file().rows() / KEYS_PER_PASS)
                        .forEach(some -> matchKeys(source.columns(ids), some, anyRemoved));
            }
            return ids;
        });
        return found;
    }

    private void matchPositions(List<Deletion> deletions) {
        Map<String, List<Integer>> byName = IntStream.range(0, targets.size())
                .boxed()
                .collect(Collectors.groupingBy(i -> targets.get(i).name()));
        int parallel = EqualityDeletes.parallelReads(node, deletions.stream().map(Deletion::file));
        for (List<Deletion> some : Groups.ofSize(deletions, parallel)) {
            List<Map<String, RoaringBitmap>> read =
                    node.scheduler().map(some, parallel, deletion -> source.positions(deletion.file()));
            for (int i = 0; i < some.size(); i++) {
                Deletion deletion = some.get(i);
                read.get(i)
                        .forEach((name, positions) -> byName.getOrDefault(name, List.of()).stream()
                                .filter(target -> applies.test(deletion, targets.get(target)))
                                .forEach(target -> found.get(target).add(deletion, positions, targets.get(target))));
            }
        }
    }

    /** @param needsAll otherwise a row's first delete is enough */
    private void matchKeys(List<Column> columns, List<Deletion> deletions, boolean needsAll) {
        KeyPasses passes = new KeyPasses(
                (deletion, visitor) -> EqualityDeletes.forEachKey(deletion.file(), columns, node, source, visitor),
                BYTES_PER_PASS,
                parts -> matchParts(columns, parts, needsAll));
        if (deletions.size() == 1) {
            passes.readInTurn(deletions);
        } else {
            passes.readAtOnce(
                    deletions,
                    node.scheduler(),
                    EqualityDeletes.parallelReads(node, deletions.stream().map(Deletion::file)));
        }
    }

    private void matchParts(List<Column> columns, List<DeletedKeys.Part> parts, boolean needsAll) {
        DeletedKeys keys = new DeletedKeys(parts);

        List<Integer> affected = IntStream.range(0, targets.size())
                .filter(i -> parts.stream().anyMatch(part -> applies.test(part.deletion(), targets.get(i))))
                .boxed()
                .toList();
        long mostRows = affected.stream()
                .mapToLong(i -> targets.get(i).suspects() instanceof int[] few
                        ? few.length
                        : targets.get(i).file().rows())
                .max()
                .orElse(0);
        node.scheduler().map(affected, SourceTask.parallelReads(node, mostRows), i -> {
            Target target = targets.get(i);
            BitSet applying = keys.numbersOf(deletion -> applies.test(deletion, target));
            forEachKey(
                    target,
                    columns,
                    (position, bytes, start, end) -> keys.find(bytes, start, end, applying, deletion -> {
                        found.get(i).add(deletion, position);
                        return needsAll;
                    }));
            return i;
        });
    }

    private void forEachKey(Target target, List<Column> columns, KeyVisitor visitor) {
        int[] suspects = target.suspects();
        if (suspects == null) {
            Readers.of(node).forEachKey(target.file(), columns, visitor);
        } else if (suspects.length > 0) {
            KeyEncoder encoder = new KeyEncoder(columns);
            List<Object[]> rows = node.parquet().fetch(target.file().source(), columns, suspects);
            for (int i = 0; i < suspects.length; i++) {
                byte[] key = encoder.encode(rows.get(i));
                visitor.visit(suspects[i], key, 0, key.length);
            }
        }
    }
}
