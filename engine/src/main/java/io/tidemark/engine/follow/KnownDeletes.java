package io.tidemark.engine.follow;

import io.tidemark.engine.liveness.FileCheck;
import io.tidemark.engine.liveness.Liveness;
import io.tidemark.engine.liveness.LoggedDeletes;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.schema.Column;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLog;
import io.tidemark.timeline.state.TableState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a task needs of a followed table's delete log to tell all the dead rows of some files. */
public record KnownDeletes(List<Column> key, LoggedDeletes log) {
    /** Null if their vectors have them all. */
    static @Nullable KnownDeletes of(TableState state, List<DataFile> files) {
        DeleteLog log = state.tail().log();
        return files.stream().anyMatch(file -> log.hasDeletesAfter(file.foldedThrough()))
                ? new KnownDeletes(state.deleteKey(), LoggedDeletes.of(log, inIdOrder(files)))
                : null;
    }

    /** In the order of the files. */
    static List<DeletionVector> vectors(@Nullable KnownDeletes known, Readers readers, List<DataFile> files) {
        return vectors(known, readers, files, _ -> {});
    }

    /** @param firstSay see {@link Liveness#vectors(List, Consumer)}; it is called at least once */
    static List<DeletionVector> vectors(
            @Nullable KnownDeletes known, Readers readers, List<DataFile> files, Consumer<List<FileCheck>> firstSay) {
        if (known == null) {
            firstSay.accept(List.of());
            return readers.vectorsOf(files);
        }
        List<DataFile> sorted = inIdOrder(files);
        Iterator<DeletionVector> vectors = new Liveness(readers, known.key, known.log)
                .vectors(sorted, firstSay)
                .iterator();
        Map<Long, DeletionVector> byId = new HashMap<>();
        sorted.forEach(file -> byId.put(file.id(), vectors.next()));
        return files.stream()
                .map(file -> Objects.requireNonNull(byId.get(file.id())))
                .toList();
    }

    private static List<DataFile> inIdOrder(List<DataFile> files) {
        return files.stream().sorted(Comparator.comparingLong(DataFile::id)).toList();
    }
}
