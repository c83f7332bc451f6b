package io.tidemark.engine.repair;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.engine.cleanup.FileVersion;
import io.tidemark.engine.cleanup.MissingOriginals;
import io.tidemark.engine.cleanup.ReleasedFiles;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.engine.task.Task;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.identity.FileIdentity;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Takes objects that cannot be read out of a table.
 *
 * @param vouched the owner knows that a denial of a whole store is for good
 */
public record GiveUp(Term term, boolean vouched) {
    /** It refuses all if one of them can be read, or may be again soon. */
    public void of(List<String> names) {
        TableState state = term.confirmedState();
        Map<String, ReadLiveness> ofDeletes = new LivenessObjects(state).reads();
        Map<String, StorageTask<Boolean>> ofCommits = CommitMemory.readsOf(state);
        Set<String> locations = new FileNames(term.node().store())
                .locationsOf(names, state, Stream.concat(ofDeletes.keySet().stream(), ofCommits.keySet().stream()));
        ofDeletes.keySet().retainAll(locations);

        List<DataFile> files =
                state.retainedFiles(FileQuery.locatedAt(locations)).toList();
        Map<String, Task<?>> others = new TreeMap<>(ofDeletes);
        ofCommits.keySet().retainAll(locations);
        FeatureLevel.checkAllows(state.header().level(), ofCommits.values());
        others.putAll(ofCommits);
        LossInquiry inquiry = new LossInquiry(term, vouched);
        LossInquiry.Proof proof = inquiry.prove(state, files, others);
        inquiry.restore(state, ofDeletes, locations).forEach(ofDeletes::remove);

        requireNamedIfInputsAreSound(state, files, names, locations);
        ofDeletes.keySet().removeIf(location -> remakeKeysOfKeptRows(state, location, locations));
        new CommitMemory(term).giveUp(proof);
        new EarlyExpiry(term).giveUp(files, proof);
        noteForImports(state, files);
        if (!ofDeletes.isEmpty()) {
            new LivenessRepair(term).giveUp(ofDeletes.keySet(), proof);
        }
    }

    /** So that an import does not pass over a file that comes back, nor stop at its absence. One that looks as it did may stay in its folder. */
    private void noteForImports(TableState state, List<DataFile> givenUp) {
        List<ParquetSource> imported = givenUp.stream()
                .filter(file -> state.following() == null && !file.removed())
                .map(DataFile::source)
                .filter(ParquetSource::outsideStore)
                .toList();
        Set<String> denied = ConcurrentHashMap.newKeySet();
        Map<String, ObjectInfo> present = new FileIdentity(
                        term.node().store(), term.scheduler(), term.node().cache())
                .find(imported.stream().map(ParquetSource::location).toList(), denial -> denied.add(denial.location()));
        List<FileVersion> gone = imported.stream()
                .filter(file -> !denied.contains(file.location()))
                .filter(file -> !(present.get(file.location()) instanceof ObjectInfo now
                        && now.etag().equals(file.etag())))
                .map(file -> FileVersion.givenUp(file.location()))
                .toList();
        new ReleasedFiles(term.node(), state.paths()).addVersions(state, gone);
        new MissingOriginals(term.node(), state)
                .accept(imported.stream().map(ParquetSource::location).toList());
    }

    /** A store's address says nothing of rows that are sound elsewhere, which would expire with the file. */
    private void requireNamedIfInputsAreSound(
            TableState state, List<DataFile> files, List<String> names, Set<String> lost) {
        SoundInputs inputs = new SoundInputs(state, lost);
        FileNames known = new FileNames(term.node().store());
        List<String> problems = files.stream()
                .filter(file -> !file.removed())
                .flatMap(file -> inputs
                        .describe(file)
                        .filter(_ -> !known.isAmong(names, file))
                        .map(where -> "Cannot give up " + file.source().location() + " with its store: " + where)
                        .stream())
                .toList();
        if (!problems.isEmpty()) {
            throw ErrorCode.REFUSED.error(
                    String.join("\n", problems)
                            + "\nCopy those files first, or export that instant if it can be read. Then repeat this, and add `--give-up FILE` for each such file.");
        }
    }

    /** Later deletes find a new file's rows by its key set alone, so the file cannot stay without one. */
    private boolean remakeKeysOfKeptRows(TableState state, String location, Set<String> givenUp) {
        LostKeys keys = new LostKeys(term);
        Optional<String> kept = keys.filesOf(state, location)
                .filter(file -> state.retains(file.id()))
                .map(file -> file.source().location())
                .filter(file -> !givenUp.contains(file))
                .findFirst();
        if (kept.isPresent() && !keys.remake(location)) {
            throw LossInquiry.refusal(
                    location,
                    "it holds the keys of " + new FileNames(term.node().store()).uriOf(kept.get())
                            + ", and they cannot be read again from there. Restore either, or give up both together.");
        }
        return kept.isPresent();
    }
}
