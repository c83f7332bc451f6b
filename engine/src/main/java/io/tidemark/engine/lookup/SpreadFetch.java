package io.tidemark.engine.lookup;

import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.job.Groups;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RowSize;
import io.tidemark.timeline.state.DataFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Has the workers read and decode the pages of a large batch, which is nearly all of a lookup's work.
 *
 * @param leastPages a batch that touches fewer is cheaper to fetch than to hand out
 */
record SpreadFetch(Scheduler scheduler, ReadWorkers workers, PageMaps maps, long leastPages) {
    /** Rows this close are taken to share their pages. */
    private static final int PAGE_ROWS = 1 << 10;

    /** A larger file is shared by several workers. */
    private static final int PIECE_ROWS = 1 << 17;

    private static final double SHARE_OF_A_MAPPED_PAGE = 1.0 / 16;
    private static final int PIECES_PER_TASK = 128;

    /** The positions ascend. */
    @SuppressWarnings("ArrayRecordComponent")
    record Want(DataFile file, List<Column> columns, int[] positions) {}

    /** The positions of a want from one index up to another. */
    private record Piece(Want want, int from, int to) {
        FetchRows.Piece forWorker(PageMaps maps) {
            return new FetchRows.Piece(
                    want.file().source(), Arrays.copyOfRange(want.positions(), from, to), maps.locationOf(want.file()));
        }
    }

    private record Line(int worker, List<Column> columns) {}

    /** By file id, the wanted rows of those files that the workers have read. */
    Map<Long, List<Object[]>> fetch(List<Want> wants, ReadRoom room) {
        List<Want> real = wants.stream()
                .filter(want -> !want.columns().isEmpty() && want.positions().length > 0)
                .toList();
        boolean small = real.stream().mapToLong(SpreadFetch::pagesOf).sum() < leastPages
                || real.stream()
                                .mapToDouble(want ->
                                        pagesOf(want) * (maps.makesCheap(want.file()) ? SHARE_OF_A_MAPPED_PAGE : 1))
                                .sum()
                        < leastPages;
        int count = small ? 0 : workers.count();
        if (count == 0) {
            return Map.of();
        }
        Map<Long, List<Object[]>> rows = new HashMap<>();
        Map<Line, List<Piece>> lines = new LinkedHashMap<>();
        for (Want want : real) {
            rows.put(want.file().id(), Arrays.asList(new Object[want.positions().length][]));
            for (Piece piece : piecesOf(want)) {
                int worker = (int) ((want.file().id() + want.positions()[piece.from()] / PIECE_ROWS) % count);
                lines.computeIfAbsent(new Line(worker, want.columns()), _ -> new ArrayList<>())
                        .add(piece);
            }
        }
        scheduler
                .map(
                        List.copyOf(lines.entrySet()),
                        lines.size(),
                        line -> run(line.getKey(), line.getValue(), rows, room))
                .forEach(failed -> failed.forEach(rows::remove));
        return rows;
    }

    /** Fills in the rows, and returns the ids of the files for which that failed. */
    private Set<Long> run(Line line, List<Piece> pieces, Map<Long, List<Object[]>> rows, ReadRoom room) {
        Set<Long> failed = new HashSet<>();
        for (List<Piece> some : Groups.ofSize(pieces, PIECES_PER_TASK)) {
            FetchRows task = new FetchRows(
                    line.columns(),
                    some.stream().map(piece -> piece.forWorker(maps)).toList());
            FetchRows.Fetched fetched =
                    failed.isEmpty() ? workers.tryRun(task, line.worker()).orElse(null) : null;
            if (fetched == null) {
                some.forEach(piece -> failed.add(piece.want().file().id()));
                continue;
            }
            try (ReadRoom pages = room.part()) {
                pages.take(fetched.bytes().length);
                Iterator<Object[]> values = fetched.rows(scheduler, line.columns(), pages);
                for (Piece piece : some) {
                    List<Object[]> ofFile =
                            rows.getOrDefault(piece.want().file().id(), List.of());
                    for (int row = piece.from(); row < piece.to(); row++) {
                        ofFile.set(row, values.next());
                        room.take(RowSize.of(ofFile.get(row)));
                    }
                }
            }
        }
        return failed;
    }

    private static long pagesOf(Want want) {
        return Arrays.stream(want.positions())
                .map(position -> position / PAGE_ROWS)
                .distinct()
                .count();
    }

    private static List<Piece> piecesOf(Want want) {
        int[] positions = want.positions();
        List<Piece> pieces = new ArrayList<>();
        for (int from = 0, to = 0; from < positions.length; from = to) {
            while (to < positions.length && positions[to] / PIECE_ROWS == positions[from] / PIECE_ROWS) {
                to++;
            }
            pieces.add(new Piece(want, from, to));
        }
        return pieces;
    }
}
