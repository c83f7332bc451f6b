package io.tidemark.format.parquet.read;

import io.tidemark.core.Allowance;
import io.tidemark.core.HeapLimit;
import io.tidemark.core.ReadRoom;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.footer.Group;
import io.tidemark.format.schema.RowSize;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rows by position. With the footer cached this takes two rounds of parallel reads, and one with a map or once indexes are cached too. */
public final class RowFetch {
    private static final int PARALLEL_GROUPS = 4;
    private static final int PARALLEL_COLUMNS = 32;
    private static final int STEP_BYTES = 64 << 10;

    @SuppressWarnings("ArrayRecordComponent")
    private record Wanted(int number, Group group, int[] rows) {}

    private final OpenFile file;
    private final Projection projection;
    private final HeapLimit limit;
    private final ReadRoom room;
    private final @Nullable FileMap map;

    /** The rows are charged to the room itself, and each group's pages to a part of it for as long as they are needed. */
    public RowFetch(OpenFile file, Projection projection, @Nullable FileMap map, ReadRoom room) {
        this.map = map;
        this.file = file;
        this.projection = projection;
        this.limit = file.stored().limitOfPages();
        this.room = room;
    }

    public List<Object[]> fetch(int[] positions) {
        List<Object[]> rows = new ArrayList<>(positions.length);
        file.scheduler().map(byGroup(positions), PARALLEL_GROUPS, this::fetch).forEach(rows::addAll);
        return rows;
    }

    private List<Wanted> byGroup(int[] positions) {
        for (int i = 0; i < positions.length; i++) {
            if (positions[i] < (i == 0 ? 0 : positions[i - 1])
                    || positions[i] >= file.footer().rows()) {
                throw new IllegalArgumentException("Position " + positions[i] + " is out of order, or not among the "
                        + file.footer().rows() + " rows of " + file.stored().location());
            }
        }
        List<Wanted> wanted = new ArrayList<>();
        int next = 0;
        for (int number = 0; next < positions.length; number++) {
            Group group = file.footer().groups().get(number);
            int first = next;
            while (next < positions.length && positions[next] < group.firstRow() + group.rows()) {
                next++;
            }
            if (next > first) {
                wanted.add(new Wanted(
                        number,
                        group,
                        Arrays.stream(positions, first, next)
                                .map(position -> position - group.firstRow())
                                .toArray()));
            }
        }
        return wanted;
    }

    private List<Object[]> fetch(Wanted wanted) {
        try (ReadRoom pages = room.part()) {
            return map == null ? fetch(wanted, pages) : fetchBy(map, wanted, pages);
        }
    }

    private List<Object[]> fetchBy(FileMap known, Wanted wanted, ReadRoom pages) {
        Allowance memory = limit.on(pages);
        int[] asked = wanted.rows();
        int[] rows = IntStream.range(0, asked.length)
                .filter(i -> i == 0 || asked[i] != asked[i - 1])
                .map(i -> asked[i])
                .toArray();
        List<Chunk> chunks = wanted.group().chunks();
        List<MappedColumn> columns = new ArrayList<>();
        for (Projection.Source source : projection.sources()) {
            int leaf = source.leaf().index();
            columns.add(new MappedColumn(
                    file, chunks.get(leaf), known.chunks().get(wanted.number() * chunks.size() + leaf), rows, memory));
        }
        new MappedReads(file, pages, memory).make(columns, rows.length == 1);
        return assemble(columns, asked);
    }

    private List<Object[]> fetch(Wanted wanted, ReadRoom pages) {
        Allowance memory = limit.on(pages);
        List<ColumnFetch> columns = new ArrayList<>();
        for (Projection.Source source : projection.sources()) {
            columns.add(new ColumnFetch(
                    file, wanted.group().chunks().get(source.leaf().index()), memory));
        }
        RangeReads indexReads = new RangeReads(file);
        columns.forEach(column -> column.requestIndex(indexReads));
        indexReads.readAsExcerpt();
        file.scheduler()
                .map(columns.stream().filter(ColumnFetch::needsScan).toList(), PARALLEL_COLUMNS, ColumnFetch::index);

        RangeReads pageReads = new RangeReads(file);
        columns.forEach(column -> column.requestPages(wanted.rows(), pageReads));
        // A column counts only the stored page that it has opened, which is all that one row has. Until then a slow
        // store may hold many reads up.
        try (ReadRoom untilOpened = pages.part()) {
            (wanted.rows().length > 1 ? pages : untilOpened).take(pageReads.bytesToRead());
            pageReads.readAsExcerpt();
        }
        file.scheduler()
                .map(
                        columns.stream().filter(ColumnFetch::explores).toList(),
                        PARALLEL_COLUMNS,
                        ColumnFetch::pickFromLongPages);
        return assemble(columns, wanted.rows());
    }

    private List<Object[]> assemble(List<? extends FetchedColumn> columns, int[] positions) {
        List<Object[]> rows = new ArrayList<>(positions.length);
        Cursor[] cursors = new Cursor[columns.size()];
        Allowance rowMemory = limit.on(room);
        long uncharged = 0;
        for (int i = 0; i < positions.length; i++) {
            if (i > 0 && positions[i] == positions[i - 1]) {
                rows.add(rows.get(i - 1).clone());
                continue;
            }
            for (int column = 0; column < cursors.length; column++) {
                cursors[column] = columns.get(column).seek(positions[i]);
            }
            rows.add(projection.readRow(cursors));
            uncharged += RowSize.of(rows.get(i));
            if (uncharged >= STEP_BYTES) {
                rowMemory.take(uncharged);
                uncharged = 0;
            }
        }
        columns.forEach(FetchedColumn::checkSpan);
        rowMemory.take(uncharged);
        return rows;
    }
}
