package io.tidemark.engine.verify;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.liveness.ErasedRows;
import io.tidemark.engine.liveness.Liveness;
import io.tidemark.engine.liveness.LoggedDeletes;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.run.Run;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares every entry of an index with the data at one instant, in one pass over each. Entries are summed by bundle of
 * files, and only if bundles differ does another pass over the index find the files.
 */
public final class Verifier {
    /** Checking a group against the tail reads from nearly every commit in it, so groups are large. */
    private static final int FILES_PER_GROUP = 128;

    private static final int TASK_ROWS_PER_GROUP = 4;
    /** That makes 4,096 bundles by default. */
    private static final int TASK_ROWS_PER_BUNDLE = 1024;

    private static final int MAX_FILES_NAMED = 20;

    /** Of places. A list of the files themselves might not fit the heap. */
    private record Stretch(int from, int to) {}

    private final TableView view;
    private final Index index;
    private final Surveys surveys;

    private final long[] ids;
    private final Fingerprints inData;
    private final AtomicLong liveRows = new AtomicLong();
    private final List<String> problems = new ArrayList<>();
    private int filesNamed;
    private long missing;
    private long extra;

    /** With no workers, this server reads everything. */
    public Verifier(TableView view, Index index, @Nullable Surveyors workers) {
        this.view = view;
        this.index = index;
        this.surveys = new Surveys(view.readers().scheduler(), workers);
        this.ids = view.filesFrom(0).mapToLong(DataFile::id).toArray();
        this.inData = Fingerprints.of(ids.length);
    }

    /** @param knownLiveRows spares the read of the keys that deciding a delete in doubt takes */
    public Verification verify(@Nullable Long knownLiveRows) {
        boolean onKey = index.spec().terms().identifyRowsOf(view.state().schema());
        if (onKey) {
            requireEntriesOfFirstImport();
        }
        Comparison whole = new Comparison(ids);
        AtomicLong duplicateKeys = new AtomicLong();
        List<Runnable> passes = List.of(
                () -> readData(knownLiveRows == null),
                whole::readIndex,
                () -> duplicateKeys.set(onKey ? countDuplicates() : 0));
        // Side by side, one pass fills the slots while another waits for its last surveys.
        view.readers().scheduler().map(passes, surveys.hasWorkers() ? passes.size() : 1, pass -> {
            pass.run();
            return pass;
        });
        whole.conclude();
        return new Verification(
                missing + extra == 0,
                view.instant(),
                Objects.requireNonNullElse(knownLiveRows, liveRows.get()),
                missing,
                extra,
                duplicateKeys.get(),
                problems);
    }

    private void readData(boolean countsRows) {
        LoggedDeletes none = new LoggedDeletes(List.of(), view.instant());
        long rows = view.state().files().live().rows();
        int slots = surveys.slots();
        Liveness own = (countsRows
                        ? view.liveness()
                        : new Liveness(view.readers(), view.state().deleteKey(), none))
                .afresh()
                .forRows(slots > 0 ? 0 : rows);
        List<Stretch> groups = groups(rows / Math.max(1, slots));
        surveys.takeAll(
                groups,
                group -> filesOf(group).anyMatch(own::unsettled),
                group -> {
                    List<DataFile> files = filesOf(group).toList();
                    return new FileSurvey(
                            index.spec(),
                            view.state().deleteKey(),
                            files,
                            countsRows
                                    ? LoggedDeletes.of(view.state().tail().log(), files)
                                            .upTo(view.instant())
                                    : none,
                            ErasedRows.of(index.coverage(), files, DataFile::id));
                },
                survey -> survey.take(view.readers(), own, Math.ceilDiv(Surveys.PARALLELISM, groups.size())),
                (group, found) -> {
                    inData.addAll(found.fingerprints(), group.from);
                    liveRows.addAndGet(found.liveRows());
                });
    }

    /** Enough of them for all the slots. */
    private List<Stretch> groups(long rowsPerSlot) {
        double rowsPerGroup = Math.clamp(
                rowsPerSlot,
                Math.ceilDiv(surveys.taskRows(), TASK_ROWS_PER_GROUP),
                TASK_ROWS_PER_GROUP * surveys.taskRows());
        int[] starts =
                Groups.firstOfEach(view.filesFrom(0), file -> file.rows() / rowsPerGroup, FILES_PER_GROUP).stream()
                        .mapToInt(file -> placeOf(file.id()))
                        .toArray();
        return IntStream.range(0, starts.length)
                .mapToObj(i -> new Stretch(starts[i], i + 1 < starts.length ? starts[i + 1] : ids.length))
                .toList();
    }

    private Stream<DataFile> filesOf(Stretch places) {
        return view.state()
                .retainedFiles(ids[places.from], ids[places.to - 1] + 1)
                .filter(file -> file.visibleAt(view.instant()));
    }

    /** Of the files with some ascending ids. */
    private final class Comparison {
        private final long[] some;
        private final int mostBundles = Math.clamp(surveys.taskRows() / TASK_ROWS_PER_BUNDLE, 4, 1 << 16);
        private final int bits;
        private final int bundles;
        private final Fingerprints inIndex;

        Comparison(long[] some) {
            this.some = some;
            this.bits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, some.length - 1) / mostBundles);
            this.bundles = Math.ceilDiv(some.length, 1 << bits);
            this.inIndex = Fingerprints.of(bundles);
        }

        /** Once both the data and the index have been read. */
        void conclude() {
            Fingerprints expected = expected();
            LongStream.Builder closer = LongStream.builder();
            long looks = bits == 0 ? 0 : Math.max(1, mostBundles >> bits);
            for (int bundle = 0; bundle < bundles; bundle++) {
                if (inIndex.matches(expected, bundle)) {
                    continue;
                }
                if (looks-- > 0) {
                    Arrays.stream(some, bundle << bits, Math.min(some.length, (bundle + 1) << bits))
                            .forEach(closer);
                    continue;
                }
                long surplus = inIndex.counts()[bundle] - expected.counts()[bundle];
                missing += surplus == 0 ? 1 : Math.max(0, -surplus);
                extra += surplus == 0 ? 1 : Math.max(0, surplus);
                if (bits == 0 && filesNamed++ < MAX_FILES_NAMED) {
                    DataFile file = Objects.requireNonNull(view.state().file(some[bundle]));
                    problems.add("The " + inIndex.counts()[bundle] + " entries for "
                            + file.source().location() + " differ from its " + file.rows() + " rows");
                }
            }
            long[] doubted = closer.build().toArray();
            if (doubted.length > 0) {
                Comparison closerLook = new Comparison(doubted);
                closerLook.readIndex();
                closerLook.conclude();
            }
        }

        private Fingerprints expected() {
            Fingerprints expected = Fingerprints.of(bundles);
            for (int i = 0; i < some.length; i++) {
                // Lookups read debt directly, so it has no entries.
                if (!index.coverage().debt().contains(some[i])) {
                    int place = placeOf(some[i]);
                    expected.add(i >> bits, inData.counts()[place], Fingerprints.weightOf(i) * inData.sums()[place]);
                }
            }
            return expected;
        }

        void readIndex() {
            List<Run> runs = RunFileList.labelled(index, id -> Math.max(Run.DROPPED, Arrays.binarySearch(some, id)));
            RunFileList roster = RunFileList.of(runs);
            Slice shared = surveys.share(roster);

            surveys.takeAll(
                    EntryRange.stripes(index.spec(), runs, surveys.taskRows()),
                    _ -> false,
                    range -> new EntrySurvey(index.spec(), shared, range.shardsOf(runs), range, bits, bundles),
                    survey -> survey.take(view.readers(), roster),
                    (_, ofRange) -> inIndex.addAll(ofRange, 0));
        }
    }

    /** Only a first import has duplicates, and their number never rises. */
    private void requireEntriesOfFirstImport() {
        boolean noneAtAll = index.duplicateKeys() instanceof Long counted && counted == 0;
        if (!noneAtAll && !DuplicateKeys.haveEntries(view.filesFrom(0), index)) {
            throw ErrorCode.UNAVAILABLE.error(
                    "Some imported files are still being indexed, so their duplicate keys cannot be counted yet. Repeat the request.");
        }
    }

    private long countDuplicates() {
        DuplicateKeys duplicates =
                new DuplicateKeys(view.readers(), surveys, view.state(), view.instant(), view.liveness(), index);
        long count = duplicates.countAmong(ids);
        duplicates.examples().forEach(key -> problems.add("Several live rows have the record key " + key));
        if (count == DuplicateKeys.MAX_COUNTED) {
            problems.add("Counting stopped at " + count + " duplicate record keys");
        }
        return count;
    }

    private int placeOf(long fileId) {
        return Arrays.binarySearch(ids, fileId);
    }
}
