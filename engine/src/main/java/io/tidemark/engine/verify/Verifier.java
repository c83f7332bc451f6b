package io.tidemark.engine.verify;

import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Liveness;
import io.tidemark.engine.liveness.LoggedDeaths;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeathLog;
import io.tidemark.timeline.state.Index;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Compares every entry of an index with the data at one instant, in one pass over each. Memory grows with the number
 * of files, and for a record-key index with the dead rows, but not with the live ones.
 */
public final class Verifier {
    private static final int PARALLELISM = 8;
    /** Checking a group against the tail reads from nearly every commit in it, so groups are large. */
    private static final int FILES_PER_GROUP = 128;

    private static final int MAX_FILES_NAMED = 20;

    private static final int MOST_RANGES_PER_SURVEY = 8;
    /** A survey and its result name every file, so with many files it takes more ranges. */
    private static final int FILES_PER_RANGE = 8192;
    /** The server holds a result for each, which grows with the table's files. */
    private static final int MOST_SURVEYS_AT_ONCE = 128;

    private final TableView view;
    private final Index index;
    private final @Nullable Surveyors workers;
    private final List<DataFile> files;
    private final long[] ids;
    private final Fingerprints inData;
    private final Fingerprints inIndex;
    private final @Nullable DuplicateKeys duplicates;
    private final RoaringBitmap[] dead;
    private final AtomicLong liveRows = new AtomicLong();

    /** With no workers, this server reads everything. */
    public Verifier(TableView view, Index index, @Nullable Surveyors workers) {
        this.view = view;
        this.index = index;
        this.workers = workers;
        this.files = view.filesFrom(0).toList();
        this.ids = files.stream().mapToLong(DataFile::id).toArray();
        this.inData = Fingerprints.ofFiles(files.size());
        this.inIndex = Fingerprints.ofFiles(files.size());
        this.duplicates = view.state().schema().isKey(index.spec().columns())
                ? new DuplicateKeys(view.readers(), index.spec().columns())
                : null;
        this.dead = new RoaringBitmap[files.size()];
    }

    public Verification verify() {
        readData();
        readIndex();
        return compare();
    }

    private void readData() {
        DeathLog log = view.state().tail().log();
        Liveness own = view.liveness()
                .forRows(
                        hasWorkers()
                                ? 0
                                : files.stream().mapToLong(DataFile::rows).sum());
        List<FileSurvey> surveys = files.stream()
                .gather(Gatherers.windowFixed(FILES_PER_GROUP))
                .map(group -> new FileSurvey(
                        index.spec(),
                        view.state().schema().keyColumns(),
                        group,
                        LoggedDeaths.of(log, group).upTo(view.instant())))
                .toList();
        Consumer<FileSurvey> takeHere = survey -> tally(survey.files(), survey.take(view.readers(), own));
        // Only this server has the tail.
        List<FileSurvey> settled = leftBy(surveys, PARALLELISM, survey -> {
            boolean unsettled = survey.files().stream().anyMatch(own::unsettled);
            if (unsettled) {
                takeHere.accept(survey);
            }
            return unsettled;
        });
        List<FileSurvey> left = takeWhileAlone(settled, takeHere);
        if (workers != null) {
            view.readers().scheduler().map(left, atOnce(workers), survey -> {
                tally(survey.files(), workers.take(survey));
                return survey;
            });
        }
    }

    private void tally(List<DataFile> group, FileSurvey.Found found) {

        int firstFile = Arrays.binarySearch(ids, group.getFirst().id());
        inData.addAll(found.fingerprints(), firstFile);
        for (int i = 0; i < group.size(); i++) {
            liveRows.addAndGet(group.get(i).rows() - found.dead().get(i).length);
            if (duplicates != null) {
                dead[firstFile + i] = RoaringBitmap.bitmapOf(found.dead().get(i));
            }
        }
    }

    private void readIndex() {
        List<Run> runs = EntrySurvey.runsOf(index, ids);
        Function<List<EntryRange>, EntrySurvey> surveyOf =
                ranges -> EntrySurvey.of(index.spec(), runs, ranges, files.size(), duplicates != null);
        List<EntryRange> left = takeWhileAlone(
                EntryRange.divide(runs, index.spec().covering()), range -> takeHere(surveyOf.apply(List.of(range))));
        if (workers != null) {
            int atOnce = atOnce(workers);
            List<EntrySurvey> surveys = left.stream()
                    .gather(Gatherers.windowFixed(Math.clamp(
                            left.size() / (2L * atOnce),
                            1,
                            Math.max(MOST_RANGES_PER_SURVEY, files.size() / FILES_PER_RANGE))))
                    .map(surveyOf)
                    .toList();
            view.readers()
                    .scheduler()
                    .map(leftBy(surveys, atOnce, survey -> tally(workers.take(survey))), PARALLELISM, this::takeHere);
        }
    }

    private boolean hasWorkers() {
        return workers != null && workers.slots() > 0;
    }

    private static int atOnce(Surveyors workers) {
        return Math.clamp(workers.slots(), PARALLELISM, MOST_SURVEYS_AT_ONCE);
    }

    /** Does the parts on this server until a worker is there, and returns the rest. */
    private <T> List<T> takeWhileAlone(List<T> parts, Consumer<T> take) {
        return leftBy(parts, PARALLELISM, part -> {
            boolean alone = !hasWorkers();
            if (alone) {
                take.accept(part);
            }
            return alone;
        });
    }

    /** The parts for which the attempt returns false. */
    private <T> List<T> leftBy(List<T> parts, int parallelism, Predicate<T> attempt) {
        return view
                .readers()
                .scheduler()
                .map(parts, parallelism, part -> Optional.of(part).filter(attempt.negate()))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** Returns false if hashes repeat so often that only this server, which knows the dead rows, can sift them. */
    private boolean tally(EntrySurvey.Found found) {
        if (found.sharingAHash() == null) {
            return false;
        }
        inIndex.addAll(found.fingerprints(), 0);
        countDuplicates(found.sharingAHash());
        return true;
    }

    private EntrySurvey takeHere(EntrySurvey survey) {
        Fingerprints found = Fingerprints.ofFiles(files.size());
        for (EntryRange range : survey.ranges()) {
            countDuplicates(survey.read(view.readers(), range, found, address -> survey.unique() && live(address)));
        }
        inIndex.addAll(found, 0);
        return survey;
    }

    private void countDuplicates(List<long[]> sharingAHash) {

        if (duplicates != null) {
            duplicates.check(view.state(), ids, sharingAHash, this::live);
        }
    }

    private boolean live(long placed) {
        return !dead[(int) Address.fileId(placed)].contains(Address.position(placed));
    }

    private Verification compare() {
        List<String> problems = new ArrayList<>();
        long missing = 0;
        long extra = 0;
        for (int i = 0; i < files.size(); i++) {
            // Lookups read debt directly, so it needs no entries.
            boolean debt = index.coverage().debt().contains(files.get(i).id()) && inIndex.count(i) == 0;
            if (!debt && !inIndex.matches(inData, i)) {
                long surplus = inIndex.count(i) - inData.count(i);
                missing += surplus == 0 ? 1 : Math.max(0, -surplus);
                extra += surplus == 0 ? 1 : Math.max(0, surplus);
                if (problems.size() < MAX_FILES_NAMED) {
                    problems.add("The " + inIndex.count(i) + " entries for "
                            + files.get(i).source().location() + " differ from its " + inData.count(i) + " rows");
                }
            }
        }
        long duplicateKeys = 0;
        if (duplicates != null) {
            duplicateKeys = duplicates.count();
            duplicates.examples().forEach(key -> problems.add("Several live rows have the record key " + key));
            if (duplicateKeys >= DuplicateKeys.MAX_COUNTED) {
                problems.add("Counting stopped at " + duplicateKeys + " duplicate record keys");
            }
        }
        return new Verification(
                missing + extra == 0, view.instant(), liveRows.get(), missing, extra, duplicateKeys, problems);
    }
}
