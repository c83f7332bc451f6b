package io.tidemark.engine.repair;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.ReadFaults;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.job.UnreadableFiles;
import io.tidemark.engine.task.Lane;
import io.tidemark.engine.task.Task;
import io.tidemark.format.parquet.identity.Examination;
import io.tidemark.format.parquet.identity.FileIdentity;
import io.tidemark.format.schema.Column;
import io.tidemark.store.Locations;
import io.tidemark.timeline.change.FilesAccepted;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Pin;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Has workers read files, and records the ETag and digest of each that is still the one committed. */
record Examiner(Term term) {
    private static final int FILES_PER_TASK = 64;

    /** Each batch has its own pin and record, so a long repair keeps its progress and does not hold up cleanup. */
    private static final int FILES_PER_BATCH = 1000;

    /**
     * @param tooLarge no worker has room for it, which says nothing against its bytes
     * @param unseen this server did not find it, so no worker was asked
     */
    record Finding(DataFile file, Examination examined, boolean tooLarge, boolean unseen) {
        Finding(DataFile file, Examination examined) {
            this(file, examined, false, false);
        }

        boolean missingFromAFolder() {
            return Locations.isFileUri(file.source().location()) && unseen;
        }
    }

    /** Returns what it found of the other files. With {@code trusted}, the same size and footer suffice. */
    List<Finding> accept(List<DataFile> files, List<Column> decoded, boolean trusted, Effort effort) {
        return Groups.ofSize(files, FILES_PER_BATCH).stream()
                .flatMap(batch -> acceptReadable(batch, decoded, trusted, effort).stream())
                .toList();
    }

    /** Whether the workers find the committed bytes in a file that this server cannot see. */
    boolean workersRead(DataFile file) {
        return onAWorker(new ExamineFiles(List.of(file), List.of()))
                .filter(findings -> findings.byFile().getFirst().likeness() == Examination.Likeness.SAME)
                .isPresent();
    }

    /** Empty if every worker meets damage or a denial. */
    <R> Optional<R> onAWorker(Task<R> read) {
        try (Job job = Job.pinned(term, Pin.Kind.REPAIR, Effort.REQUESTED.patience())) {
            return Optional.of(job.await(job.run(read, new TaskGroup(Lane.UPKEEP))));
        } catch (TidemarkException e) {
            if (e instanceof DamagedObjectException
                    || (ReadFaults.isOne(e) && StoreFault.is(StoreFault.Kind.DENIED, e))) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** A file that fails its task, by its store's fault or by its size, does not keep the others from being examined. */
    private List<Finding> acceptReadable(List<DataFile> batch, List<Column> decoded, boolean trusted, Effort effort) {
        List<Finding> findings = new ArrayList<>();
        List<DataFile> left = new ArrayList<>(batch);
        while (!left.isEmpty()) {
            try {
                findings.addAll(acceptBatch(left, decoded, trusted, effort));
                break;
            } catch (TidemarkException failure) {
                TidemarkException e = term.readFaults().explained(failure, term.state());
                String location = UnreadableFiles.blamedIn(e)
                        .filter(named -> left.stream()
                                .anyMatch(file -> file.source().location().equals(named)))
                        .orElseThrow(() -> e);
                String problem = e instanceof DamagedObjectException damage ? damage.problem() : e.getMessage();
                List<DataFile> blamed = left.stream()
                        .filter(file -> file.source().location().equals(location))
                        .toList();
                blamed.forEach(file -> findings.add(new Finding(
                        file,
                        new Examination(Examination.Likeness.OTHER, file.source(), problem),
                        e.code() == ErrorCode.TOO_LARGE,
                        false)));
                left.removeAll(blamed);
            }
        }
        return findings;
    }

    private List<Finding> acceptBatch(List<DataFile> batch, List<Column> decoded, boolean trusted, Effort effort) {
        try (Job job = Job.pinned(term, Pin.Kind.REPAIR, effort.patience())) {
            List<DataFile> retained = batch.stream()
                    .filter(file -> job.snapshot().retains(file.id()))
                    .map(file -> Objects.requireNonNull(job.snapshot().file(file.id())))
                    .toList();
            List<Finding> others = new ArrayList<>();
            List<DataFile> files = present(retained, others);
            TaskGroup tasks = new TaskGroup(Lane.UPKEEP);
            List<Examination> examined = job
                    .awaitAll(Groups.packed(files, this::weight).stream()
                            .map(group -> job.run(new ExamineFiles(group, decoded), tasks))
                            .toList())
                    .stream()
                    .flatMap(findings -> findings.byFile().stream())
                    .toList();
            Map<Long, FilesAccepted.Identity> accepted = new TreeMap<>();
            for (int i = 0; i < files.size(); i++) {
                Examination one = examined.get(i);
                if (one.likeness() != Examination.Likeness.SAME
                        && !(trusted && one.likeness() == Examination.Likeness.UNPROVEN)) {
                    others.add(new Finding(files.get(i), one));
                } else if (files.get(i).source().etag() != null) {
                    accepted.put(
                            files.get(i).id(),
                            new FilesAccepted.Identity(
                                    Objects.requireNonNull(one.found().etag()),
                                    Objects.requireNonNull(one.found().digest())));
                }
            }
            job.await(job.record(new FilesAccepted(accepted)));
            return others;
        }
    }

    /** The server says what is missing, so that a worker without the folder cannot have a sound file given up. */
    private List<DataFile> present(List<DataFile> files, List<Finding> absent) {
        Map<String, String> denied = new ConcurrentHashMap<>();
        Set<String> found = new FileIdentity(
                        term.node().store(), term.scheduler(), term.node().cache())
                .find(
                        files.stream().map(file -> file.source().location()).toList(),
                        denial -> denied.put(denial.location(), denial.problem()))
                .keySet();
        List<DataFile> present = new ArrayList<>();
        for (DataFile file : files) {
            if (found.contains(file.source().location())) {
                present.add(file);
            } else {
                String problem = denied.getOrDefault(file.source().location(), MissingObjectException.PROBLEM);
                absent.add(new Finding(
                        file, new Examination(Examination.Likeness.OTHER, file.source(), problem), false, true));
            }
        }
        return present;
    }

    private double weight(DataFile file) {
        return Math.max((double) file.source().size() / term.settings().fileBytes(), 1.0 / FILES_PER_TASK);
    }
}
