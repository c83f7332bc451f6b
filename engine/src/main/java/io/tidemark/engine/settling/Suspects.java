package io.tidemark.engine.settling;

import io.tidemark.format.run.Run;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Which rows of some files the tail may supersede, according to the record-key index. Every other row of those files
 * is certain to survive.
 *
 * @param positions by file id, ascending
 * @param crowded files with so many suspects that reading all their keys is cheaper; these have no positions
 */
public record Suspects(Map<Long, int[]> positions, Set<Long> crowded) {
    /** Fetching one key by position costs about as much as reading this many in a row. */
    public static final int ROWS_PER_FETCH = 1024;

    private static final int ALWAYS_FETCHED = 4;

    /** Gathers suspects in any order. */
    public static final class Builder {
        private final Map<Long, Integer> rowsOfFiles;
        private final Map<Long, List<Integer>> positions = new TreeMap<>();
        private final Set<Long> crowded = new TreeSet<>();

        public Builder(Run run) {
            this.rowsOfFiles = new HashMap<>();
            for (int i = 0; i < run.fileIds().length; i++) {
                rowsOfFiles.put(run.fileIds()[i], run.fileRows()[i]);
            }
        }

        public void add(long fileId, int position) {
            if (crowded.contains(fileId)) {
                return;
            }
            List<Integer> ofFile = positions.computeIfAbsent(fileId, id -> new ArrayList<>());
            ofFile.add(position);
            if (ofFile.size() > ALWAYS_FETCHED + rowsOfFiles.getOrDefault(fileId, 0) / ROWS_PER_FETCH) {
                crowd(fileId);
            }
        }

        public void addAll(Suspects others) {
            others.crowded().forEach(this::crowd);
            others.positions().forEach((id, found) -> Arrays.stream(found).forEach(position -> add(id, position)));
        }

        public Suspects build() {
            Map<Long, int[]> sorted = new TreeMap<>();
            positions.forEach((id, found) -> sorted.put(
                    id,
                    found.stream()
                            .mapToInt(position -> position)
                            .sorted()
                            .distinct()
                            .toArray()));
            return new Suspects(sorted, crowded);
        }

        private void crowd(long fileId) {
            positions.remove(fileId);
            crowded.add(fileId);
        }
    }
}
