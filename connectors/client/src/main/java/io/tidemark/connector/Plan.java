package io.tidemark.connector;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Where a filter's rows are. It has every live row that matches and may have others, so the engine tests them again. */
public sealed interface Plan {
    /** @param reason {@code not_followed}, {@code snapshot_unknown}, {@code no_index}, {@code too_many} or {@code unavailable} */
    record NoHelp(String reason, String message) implements Plan {}

    /** @param rows errs upwards, since it counts dead ones */
    record Estimate(List<String> indexes, long rows, long files) implements Plan {}

    /**
     * @param parquet a file with the columns that were asked for, and then {@code _file} and {@code _pos}
     * @param exactPaths as in {@link Files#exactPaths}
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Rows(List<String> indexes, long count, byte[] parquet, boolean exactPaths) implements Plan {}

    /** No other file has a match. */
    final class Files implements Plan {
        private final List<String> indexes;
        private final List<PlannedFile> files;
        private final boolean exactPaths;
        private final Map<String, PlannedFile> byLocation = new HashMap<>();

        public Files(List<String> indexes, List<PlannedFile> files, boolean exactPaths) {
            this.indexes = indexes;
            this.files = files;
            this.exactPaths = exactPaths;
            files.forEach(file -> byLocation.put(Locations.canonical(file.location()), file));
        }

        public List<String> indexes() {
            return indexes;
        }

        public List<PlannedFile> files() {
            return files;
        }

        /** Whether each path is known to be letter for letter that in Iceberg's manifests, as a position delete needs. */
        public boolean exactPaths() {
            return exactPaths;
        }

        public Optional<PlannedFile> find(String path) {
            return Optional.ofNullable(byLocation.get(Locations.canonical(path)));
        }
    }
}
