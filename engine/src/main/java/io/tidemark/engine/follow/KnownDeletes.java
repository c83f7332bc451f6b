package io.tidemark.engine.follow;

import io.tidemark.core.Since;
import io.tidemark.engine.liveness.FileCheck;
import io.tidemark.engine.liveness.Liveness;
import io.tidemark.engine.liveness.LoggedDeletes;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.liveness.UnsettledDeletes;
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

/** What a task needs of a followed table's delete log and tail to tell all the dead rows of some files. */
public record KnownDeletes(
        List<Column> key,
        LoggedDeletes log,
        @Since(6) @Nullable UnsettledDeletes tail) {
    /** Null if their vectors have all that are dead by this instant. */
    static @Nullable KnownDeletes of(TableState state, List<DataFile> files, long instant) {
        DeleteLog log = state.tail().log();
        UnsettledDeletes tail = UnsettledDeletes.of(state, files, instant);
        return tail != null || files.stream().anyMatch(file -> log.hasDeletesAfter(file.foldedThrough()))
                ? new KnownDeletes(
                        state.deleteKey(),
                        LoggedDeletes.of(log, inIdOrder(files)).upTo(instant),
                        tail)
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
        List<DeletionVector> settled = new Liveness(readers, known.key, known.log).vectors(sorted, firstSay);
        Iterator<DeletionVector> vectors =
                (known.tail == null ? settled : known.tail.addTo(settled, sorted, readers)).iterator();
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
