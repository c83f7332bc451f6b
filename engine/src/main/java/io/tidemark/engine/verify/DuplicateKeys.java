package io.tidemark.engine.verify;

import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Liveness;
import io.tidemark.engine.liveness.LoggedDeletes;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Search;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Values;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the live rows of some files that share a record key. Equal hashes in the index point them out, and their real
 * keys decide. Suspects are read a batch at a time, so that each file is opened once for all that it has in the batch.
 */
public final class DuplicateKeys {
    /** Each duplicate costs a read of the data, so this number stands for any higher one too. */
    public static final long MAX_COUNTED = 100_000;

    private static final int MAX_EXAMPLES = 5;
    private static final int FILES_PER_SURVEY = 256;

    /** A key range, and how far it has been searched. */
    private static final class Stripe {
        final EntryRange range;
        SuspectSurvey.@Nullable Place next = SuspectSurvey.Place.FIRST;
        /** The keys of the live suspects in the step that the last counted page ended in. */
        Set<KeyDigest> seen = new HashSet<>();

        Stripe(EntryRange range) {
            this.range = range;
        }
    }

    private record Found(Stripe stripe, int firstStep, SuspectSurvey.Page page) {}

    /** Neighbours among a batch's addresses. */
    private record Rows(List<DataFile> files, int from, int to) {}

    private final Readers readers;
    private final Surveys surveys;
    private final TableState state;
    private final long instant;
    private final Liveness liveness;
    private final Index index;
    private final int pageRows;
    private final List<Long> examples = new ArrayList<>();
    private long found;

    DuplicateKeys(Readers readers, Surveys surveys, TableState state, long instant, Liveness liveness, Index index) {
        this.readers = readers;
        this.surveys = surveys;
        this.state = state;
        this.instant = instant;
        this.liveness = liveness;
        this.index = index;
        this.pageRows = Math.clamp(surveys.taskRows() / Surveys.MOST_AT_ONCE, 2, 1 << 16);
    }

    /** Duplicates are found through entries, so a count needs those of each file that no upsert wrote. */
    static boolean haveEntries(Stream<DataFile> files, Index index) {
        return files.allMatch(
                file -> file.upserted() || !index.coverage().debt().contains(file.id()));
    }

    /** The ids ascend. */
    long countAmong(long[] ids) {
        List<Run> runs = RunFileList.labelled(index, id -> Arrays.binarySearch(ids, id) < 0 ? Run.DROPPED : id);
        if (runs.isEmpty()) {
            return 0;
        }
        RunFileList roster = RunFileList.of(runs);
        Slice shared = surveys.share(roster);
        List<Stripe> left = EntryRange.stripes(index.spec(), runs, surveys.taskRows()).stream()
                .map(Stripe::new)
                .toList();
        List<Found> batch = new ArrayList<>();
        while (!left.isEmpty() && found < MAX_COUNTED) {
            surveys.takeAll(
                    left.subList(0, Math.min(left.size(), Surveys.MOST_AT_ONCE)),
                    _ -> false,
                    stripe -> nextSurvey(stripe, runs, shared),
                    survey -> survey.take(readers, roster),
                    (stripe, page) -> note(batch, stripe, page));
            left = left.stream().filter(stripe -> stripe.next != null).toList();
            if (left.isEmpty() || addressesOf(batch).count() >= surveys.taskRows()) {
                count(batch);
                batch.clear();
            }
        }
        return Math.min(found, MAX_COUNTED);
    }

    /** A few of the keys that were counted, as text. */
    List<String> examples() {
        List<Column> columns = index.spec().terms().sources();
        return examples.stream()
                .map(address -> readers.parquet()
                        .open(fileOf(address).source())
                        .fetch(columns, new int[] {Address.position(address)})
                        .getFirst())
                .map(key -> IntStream.range(0, key.length)
                        .mapToObj(i -> key[i] == null
                                ? "null"
                                : Values.text(columns.get(i).type(), key[i]))
                        .collect(Collectors.joining(", ", "(", ")")))
                .distinct()
                .sorted()
                .toList();
    }

    private SuspectSurvey nextSurvey(Stripe stripe, List<Run> runs, @Nullable Slice roster) {
        return new SuspectSurvey(
                index.spec(),
                roster,
                stripe.range.shardsOf(runs),
                stripe.range,
                Math.ceilDiv(surveys.taskRows(), 8),
                Objects.requireNonNull(stripe.next),
                pageRows);
    }

    private synchronized void note(List<Found> batch, Stripe stripe, SuspectSurvey.Page page) {
        batch.add(new Found(stripe, Objects.requireNonNull(stripe.next).step(), page));
        stripe.next = page.next();
    }

    private static LongStream addressesOf(List<Found> batch) {
        return batch.stream()
                .flatMapToLong(pending -> Arrays.stream(pending.page().addresses()));
    }

    private void count(List<Found> batch) {
        long[] addresses = addressesOf(batch).toArray();
        Arrays.sort(addresses);
        long[] digests = readKeys(addresses);
        for (Found pending : batch) {
            readers.scheduler().giveWay();
            Set<KeyDigest> ofPage = new HashSet<>();
            for (long address : pending.page().addresses()) {
                int row = Arrays.binarySearch(addresses, address);
                KeyDigest key = new KeyDigest(digests[2 * row], digests[2 * row + 1]);
                if (!key.equals(KeyDigest.NONE)
                        && (!ofPage.add(key) || pending.stripe().seen.contains(key))) {
                    found++;
                    if (examples.size() < MAX_EXAMPLES) {
                        examples.add(address);
                    }
                }
            }
            carryOver(pending, ofPage);
        }
    }

    /** A page may end among the rows of one key, but a step does not. */
    private static void carryOver(Found counted, Set<KeyDigest> ofPage) {
        SuspectSurvey.Place next = counted.page().next();
        if (next == null || next.step() != counted.firstStep()) {
            counted.stripe().seen = new HashSet<>();
        }
        if (next != null) {
            counted.stripe().seen.addAll(ofPage);
        }
    }

    private long[] readKeys(long[] addresses) {
        long[] digests = new long[2 * addresses.length];
        surveys.takeAll(
                divide(addresses),
                rows -> rows.files().stream().anyMatch(liveness::unsettled),
                rows -> new RowSurvey(
                        state.schema().keyColumns(),
                        rows.files(),
                        Arrays.copyOfRange(addresses, rows.from(), rows.to()),
                        LoggedDeletes.of(state.tail().log(), rows.files()).upTo(instant)),
                survey -> survey.take(readers, liveness),
                (rows, read) -> System.arraycopy(read, 0, digests, 2 * rows.from(), read.length));
        return digests;
    }

    private List<Rows> divide(long[] addresses) {
        List<Rows> parts = new ArrayList<>();
        for (int from = 0, to = 0; from < addresses.length; from = to) {
            List<DataFile> files = new ArrayList<>();
            int end = Math.min(addresses.length, from + pageRows);
            while (to < end && files.size() < FILES_PER_SURVEY) {
                DataFile file = fileOf(addresses[to]);
                files.add(file);
                to = Search.first(to, end, row -> Address.fileId(addresses[row]) > file.id());
            }
            parts.add(new Rows(files, from, to));
        }
        return parts;
    }

    private DataFile fileOf(long address) {
        return Objects.requireNonNull(state.file(Address.fileId(address)));
    }
}
