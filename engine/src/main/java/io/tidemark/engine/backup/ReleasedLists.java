package io.tidemark.engine.backup;

import io.tidemark.engine.cleanup.ReleasedFiles;
import io.tidemark.format.part.TablePaths;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.stream.Stream;

/**
 * One look at a table's lists of replaced files, and their witnesses. A state without them lets an import double rows. An earlier
 * state with them lets it skip files. So they wait in the backup until their checkpoint is there.
 */
record ReleasedLists(Copier copier, TablePaths paths, Mirror mirror) {
    static ReleasedLists of(Copier copier, TablePaths paths) {
        return new ReleasedLists(
                copier,
                paths,
                Mirror.of(copier, List.of(paths.released(), ReleasedFiles.witnessFolder(paths)), _ -> true));
    }

    boolean areStillAll() {
        return of(copier, paths).mirror.added().equals(mirror.added());
    }

    /** Returns false if one has been replaced since. */
    boolean copyToWaitFor(long slot, RunNotes notes) {
        Copier.Outcome outcome = copier.copy(
                mirror.added(),
                (object, bytes) -> {
                    if (isList(object.location())) {
                        Soundness.requireSealed(object, bytes);
                    }
                },
                location -> notes.waitingFor(slot, location));
        if (!outcome.damaged().isEmpty()) {
            throw outcome.damaged().firstEntry().getValue();
        }
        return outcome.sound().size() == mirror.added().size();
    }

    /** Those that the backup has, and goes on needing. */
    Stream<String> keptLists() {
        return mirror.kept().stream().filter(this::isList);
    }

    Stream<String> held() {
        return Stream.concat(mirror.kept().stream(), mirror.gone().stream());
    }

    /** What the cluster has deleted, and not lost. */
    Stream<String> givenUp(TableState state) {
        List<String> present = Stream.concat(
                        mirror.kept().stream(), mirror.added().stream().map(ObjectInfo::location))
                .toList();
        ReleasedFiles inCluster = new ReleasedFiles(Uncached.of(copier.scheduler, copier.cluster), paths);
        return mirror.gone().stream().filter(inCluster.awaited(state, present).negate());
    }

    private boolean isList(String location) {
        return location.startsWith(paths.released());
    }
}
