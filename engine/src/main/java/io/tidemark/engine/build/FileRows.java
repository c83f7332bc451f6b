package io.tidemark.engine.build;

import io.tidemark.format.run.Search;
import io.tidemark.timeline.state.DataFile;
import java.util.ArrayList;
import java.util.List;

/** The rows of each file of a segment. Files are slow to unpack, and all workers wait while a backfill divides them. */
final class FileRows {
    /** @param rowsBefore in the segment */
    record File(long id, int rows, long rowsBefore) {}

    private final List<File> files = new ArrayList<>();
    private long total;

    /** In the order of their ids. */
    void add(DataFile file) {
        files.add(new File(file.id(), file.rows(), total));
        total += file.rows();
    }

    long total() {
        return total;
    }

    List<File> between(long fromId, long toId) {
        return files.subList(placeOf(fromId), placeOf(toId));
    }

    /** Up to the segment's end. */
    long rowsFrom(long id) {
        int place = placeOf(id);
        return place == files.size() ? 0 : total - files.get(place).rowsBefore;
    }

    private int placeOf(long id) {
        return Search.first(0, files.size(), place -> files.get(place).id >= id);
    }
}
