package io.tidemark.engine.follow;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.timeline.state.Provenance;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Turns one round's differences that go {@linkplain Difference#byName by name} into exact ones. It throws {@code invalid} at one that
 * does not fit the table, so that the whole snapshot is compared.
 */
final class NamedChanges {
    /** By name, for the files that earlier steps have touched. */
    private final Map<String, Long> deadRows = new HashMap<>();

    /** See {@link SourceTail}. */
    private final Map<Long, Integer> vectorRows;

    NamedChanges(Map<Long, Integer> vectorRows) {
        this.vectorRows = vectorRows;
    }

    /** @param live finds a file of the step before by its name */
    Difference resolve(
            Difference stated, Function<String, Optional<Target>> live, Function<SourceFile, ParquetSource> footers) {
        Map<String, Long> before = deadRowsIn(stated.removed());
        Map<String, Long> after = deadRowsIn(stated.added());
        List<SourceFile> added = new ArrayList<>();
        for (SourceFile file : stated.added()) {
            String name = nameOf(file);
            if (file.holdsRows()
                    && !before.containsKey(name)
                    && live.apply(name).orElse(null) instanceof Target held) {
                ParquetSource now = footers.apply(file);
                if (!held.provenance().equals(file.provenance())
                        || !Objects.equals(held.file().source().etag(), now.etag())) {
                    throw misfit(name);
                }
                before.put(name, after.getOrDefault(name, 0L));
            } else {
                added.add(file);
            }
        }
        Set<String> touched = new LinkedHashSet<>(before.keySet());
        touched.addAll(after.keySet());
        Set<String> fresh = added.stream()
                .filter(SourceFile::holdsRows)
                .map(NamedChanges::nameOf)
                .collect(Collectors.toSet());
        for (String name : touched) {
            if (!live.apply(name)
                    .map(held -> deadRowsOf(name, held) == before.getOrDefault(name, 0L))
                    .orElse(fresh.contains(name) && !before.containsKey(name))) {
                throw misfit(name);
            }
            deadRows.put(name, after.getOrDefault(name, 0L));
        }
        List<SourceFile> removed = stated.removed().stream()
                .flatMap(file -> file.holdsRows()
                        ? live
                                .apply(nameOf(file))
                                .map(held -> new SourceFile(file.location(), 0, 0, held.provenance(), Map.of(), null))
                                .stream()
                        : Stream.of(file))
                .toList();
        return new Difference(added, removed, List.of());
    }

    private long deadRowsOf(String name, Target held) {
        return deadRows.getOrDefault(name, (long)
                vectorRows.getOrDefault(held.file().id(), held.file().deadRows()));
    }

    private static Map<String, Long> deadRowsIn(List<SourceFile> files) {
        Map<String, Long> rows = new LinkedHashMap<>();
        files.forEach(file -> rows.merge(nameOf(file), file.holdsRows() ? 0 : file.rows(), Long::sum));
        return rows;
    }

    private static String nameOf(SourceFile file) {
        return file.referenced() instanceof String name
                ? name
                : file.provenance().nameOf(file.location());
    }

    private static TidemarkException misfit(String name) {
        return ErrorCode.INVALID.error(
                "A commit of the source does not fit what it had of " + Provenance.locationIn(name));
    }
}
