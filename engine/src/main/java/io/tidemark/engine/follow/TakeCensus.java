package io.tidemark.engine.follow;

import io.tidemark.core.Since;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.source.Census;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.DataFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Says what one share of a snapshot holds, from the source alone. It uses no index, no vector and no earlier snapshot. */
@Since(4)
public record TakeCensus(String layout, Schema schema, String listing, int share, int shares, Depth depth)
        implements SourceTask<TakeCensus.Found> {
    private static final int FILES_AT_ONCE = 256;

    public enum Depth {
        /** Only lists them, and in the first share the delete files too. */
        ENTRIES,
        /** Also finds the dead rows, for which it opens the files that have deletes or are said to be empty. */
        DELETES,
        /** Also opens all the others. */
        FOOTERS
    }

    /** @param footer null if the file was not opened */
    public record Item(SourceFile file, @Nullable ParquetSource footer, DeadRows dead) {}

    /** Stands for a set of positions. */
    public record DeadRows(int count, long hash) {
        static final DeadRows NONE = new DeadRows(0, 0);

        static DeadRows of(RoaringBitmap positions) {
            long hash = 0;
            byte[] bytes = new byte[Integer.BYTES];
            ByteBuffer buffer = ByteBuffer.wrap(bytes);
            for (int position : positions) {
                buffer.putInt(0, position);
                hash += KeyHash.of(bytes);
            }
            return new DeadRows(positions.getCardinality(), hash);
        }
    }

    public record Found(List<Item> items) {}

    @Override
    public Found run(NodeContext node, SourceReader source) {
        Census census = source.census(listing, share, shares);
        if (depth == Depth.ENTRIES) {
            return new Found(
                    Stream.concat(census.data().stream(), share == 0 ? census.deletes().stream() : Stream.empty())
                            .map(file -> new Item(file, null, DeadRows.NONE))
                            .toList());
        }
        List<SourceFile> byPartition = census.data().stream()
                .sorted(Comparator.comparing(file -> file.provenance().partition()))
                .toList();
        return new Found(Groups.ofSize(byPartition, FILES_AT_ONCE).stream()
                .flatMap(files -> examine(files, census, node, source).stream())
                .toList());
    }

    @Override
    public Class<Found> resultType() {
        return Found.class;
    }

    private List<Item> examine(List<SourceFile> files, Census census, NodeContext node, SourceReader source) {
        List<Item> items = new ArrayList<>();
        List<SourceFile> opened = new ArrayList<>();
        List<Set<SourceFile>> applying = new ArrayList<>();
        Set<SourceFile> all = new LinkedHashSet<>();
        for (SourceFile file : files) {
            List<SourceFile> deletes = census.deletesOf().apply(file);
            if (deletes.isEmpty() && file.rows() > 0 && depth == Depth.DELETES) {
                items.add(new Item(file, null, DeadRows.NONE));
            } else {
                opened.add(file);
                applying.add(Set.copyOf(deletes));
                all.addAll(deletes);
            }
        }
        List<ParquetSource> footers =
                node.scheduler().map(opened, SourceTask.parallelReads(node), file -> source.inspect(file, schema));
        List<Target> targets = IntStream.range(0, opened.size())
                .mapToObj(i -> new Target(
                        new DataFile(i, footers.get(i), 0, 0, DataFile.NOT_REMOVED, 0, null),
                        opened.get(i).provenance(),
                        0,
                        1,
                        null))
                .toList();
        List<DeletedRows> dead = new DeleteMatcher(
                        node,
                        source,
                        targets,
                        (deletion, target) ->
                                applying.get((int) target.file().id()).contains(deletion.file()))
                .match(all.stream()
                        .map(file -> new Deletion(file, 0, Deletion.Role.ADDED))
                        .toList());
        for (int i = 0; i < opened.size(); i++) {
            items.add(new Item(
                    opened.get(i),
                    footers.get(i),
                    DeadRows.of(dead.get(i).asVector(1).deadAt(1))));
        }
        return items;
    }
}
