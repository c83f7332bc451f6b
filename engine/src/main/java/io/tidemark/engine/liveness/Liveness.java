package io.tidemark.engine.liveness;

import io.tidemark.core.Allowance;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.HeapGate;
import io.tidemark.core.HeapLimit;
import io.tidemark.core.ReadRoom;
import io.tidemark.engine.Fanout;
import io.tidemark.engine.job.Groups;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.run.Search;
import io.tidemark.format.schema.Column;
import io.tidemark.format.tail.Positions;
import io.tidemark.format.tail.TailHit;
import io.tidemark.format.tail.TailIndex;
import io.tidemark.format.tail.TailSearch;
import io.tidemark.format.vector.DeleteLogReader;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLogRun;
import io.tidemark.timeline.state.SourceKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The one rule for which rows of a file are live at an instant. A row is dead if, by then, the file's vector has it, or the
 * delete log has it with no doubt or with the row's own key, or the tail writes its key again after it, or ignores it. In a followed table
 * the tail has the source's equality deletes, each of which counts within its {@link io.tidemark.timeline.state.DeleteScope}.
 */
public final class Liveness {
    private static final int PARALLEL_FILES = 8;
    private static final int FEW_PASSES = 8;

    /** Fetching one key by position costs about as much as reading this many in a row. */
    private static final int ROWS_PER_FETCH = 1024;

    /** Hits and doubts wait to be confirmed. This bounds them in a group of files, to under 4% of the heap. */
    private static final int GROUP_ROWS = (int) Math.min(1 << 19, Heap.OF_PROCESS.sizeOf(HeapAccount.ALL) >> 12);

    /** A check with no more hits than this takes no turn, and so never waits behind a large one. */
    private static final int FREE_HITS = 4096;

    /**
     * The commits that some file is not settled past, up to the instant {@code lastWrite}.
     *
     * @param scopes null unless they are a source's
     * @param ignored gives {@link io.tidemark.timeline.state.Tail#ignoredIn}
     */
    record Unsettled(
            TailSearch search,
            long lastWrite,
            ToLongFunction<DataFile> settledThrough,
            @Nullable SourceScopes scopes,
            Function<DataFile, Positions> ignored) {
        Unsettled(TailSearch search, long lastWrite, ToLongFunction<DataFile> settledThrough) {
            this(search, lastWrite, settledThrough, null, _ -> Positions.NONE);
        }

        static Unsettled none(Readers readers) {
            return new Unsettled(inMemory(readers, TailIndex.EMPTY, 0), 0, _ -> 0);
        }

        static TailSearch inMemory(Readers readers, TailIndex keys, long lastWrite) {
            return new TailSearch(keys, lastWrite, readers.keySets(), readers.scheduler());
        }
    }

    private final Readers readers;
    private final List<Column> keyColumns;
    /** Set where the key is no record key, so that callers do not read it and a check has to. */
    private final @Nullable Fanout keyReads;

    private final LoggedDeletes log;
    private final Unsettled tail;
    private final TailSearch search;
    private final List<SourceScopes.Reach> allParts;

    /** For files that are settled through the log's instant. */
    public Liveness(Readers readers, List<Column> keyColumns, LoggedDeletes log) {
        this(readers, keyColumns, null, log, Unsettled.none(readers));
    }

    Liveness(Readers readers, List<Column> keyColumns, @Nullable Fanout keyReads, LoggedDeletes log, Unsettled tail) {
        this.readers = readers;
        this.keyColumns = keyColumns;
        this.keyReads = keyReads;
        this.log = log;
        this.tail = tail;
        this.search = tail.search();
        this.allParts = List.of(new SourceScopes.Reach(keyColumns, TailSearch.ALL_PARTS));
    }

    /** The same rule, by the deletes that the store holds now. */
    public Liveness afresh() {
        return new Liveness(readers.afresh(), keyColumns, keyReads, log, tail);
    }

    /** The same rule, made faster for checking this many rows if that is worth its set-up. */
    public Liveness forRows(long rows) {
        return new Liveness(
                readers,
                keyColumns,
                keyReads,
                log,
                new Unsettled(
                        search.forKeys(rows), tail.lastWrite(), tail.settledThrough(), tail.scopes(), tail.ignored()));
    }

    public TailSearch search() {
        return search;
    }

    /** Whether a scan of so many of the files' rows goes through a tail in the store again and again. */
    public boolean takesManyPasses(List<DataFile> files, long mostRows) {
        return search.isInStore()
                && Math.min(
                                mostRows,
                                files.stream()
                                        .filter(this::unsettled)
                                        .mapToLong(DataFile::rows)
                                        .sum())
                        > (long) FEW_PASSES * GROUP_ROWS;
    }

    /** Whether only their keys can tell which of the file's rows are live. */
    public boolean unsettled(DataFile file) {
        return !reaching(file, tail.settledThrough().applyAsLong(file)).isEmpty();
    }

    private List<SourceScopes.Reach> reaching(DataFile file, long settledThrough) {
        if (settledThrough >= tail.lastWrite()) {
            return List.of();
        }
        return tail.scopes() instanceof SourceScopes scopes ? scopes.reaching(file.id(), settledThrough) : allParts;
    }

    /** Starts checking some rows. The files are in id order and hold the addresses, which ascend. */
    public List<FileCheck> check(List<DataFile> files, long[] addresses) {
        try (ReadRoom room = ReadRoom.ofReader(readers.scheduler())) {
            return checkSeeking(files, addresses, Set::of, room);
        }
    }

    /** @param sought keys such that the caller wants no row with the hash of one, unless it has that key */
    public List<FileCheck> checkSeeking(
            List<DataFile> files, long[] addresses, Supplier<Set<KeyDigest>> sought, Allowance memory) {
        List<FileCheck> checks = checkOffering(files, addresses, memory);
        if (keyReads != null && checks.stream().anyMatch(check -> check.unsettled() || check.doubtCount() > 0)) {
            Set<KeyDigest> keys = sought.get();
            if (keys.size() == 1 || log.runs().stream().noneMatch(DeleteLogRun::byPart)) {
                checks.forEach(check -> check.presume(keys));
            }
            keyReads.map(
                    checks.stream()
                            .filter(check -> check.unsettled() || check.doubtCount() > 0)
                            .toList(),
                    check -> offerKeys(
                            check,
                            check.unsettled() ? undecided(check, addresses) : check.inDoubt(),
                            keyColumns,
                            check::offer));
            confirm(checks);
            checks.forEach(FileCheck::endOffers);
        }
        return checks;
    }

    /**
     * As {@link #check}, for a caller that {@linkplain FileCheck#offer offers} what its rows have in the table's {@code deleteKey}, and then has
     * that {@linkplain #confirm confirmed}. If a source has also deleted by other columns, those are read here.
     */
    public List<FileCheck> checkOffering(List<DataFile> files, long[] addresses, Allowance memory) {
        Allowance ofDoubts = new HeapLimit("the deletes that may be those of some rows").on(memory);
        List<DeleteLogShard> shards = shardsFor(files);
        List<FileCheck> checks = check(files, shards, () -> readers.deletes().of(shards, addresses, ofDoubts));
        if (keyReads != null
                && checks.stream().anyMatch(check -> !check.otherKeys().isEmpty())) {
            keyReads.map(checks, check -> {
                int[] positions = undecided(check, addresses);
                check.otherKeys().forEach(other -> offerKeys(check, positions, other.columns(), check.offersTo(other)));
                return check;
            });
            confirm(checks);
        }
        return checks;
    }

    /** The positions among the addresses that are the check's, and not known to be dead. */
    private static int[] undecided(FileCheck check, long[] addresses) {
        long id = check.file().id();
        int from = Search.first(0, addresses.length, at -> Address.fileId(addresses[at]) >= id);
        int to = Search.first(from, addresses.length, at -> Address.fileId(addresses[at]) > id);
        return Arrays.stream(addresses, from, to)
                .mapToInt(Address::position)
                .filter(position -> !check.kills(position))
                .distinct()
                .toArray();
    }

    private static List<FileCheck> inDoubt(List<FileCheck> checks) {
        return checks.stream().filter(check -> check.inDoubt().length > 0).toList();
    }

    /** Checks ascending positions of a settled file, and reads the keys of those in doubt. */
    public FileCheck decide(DataFile file, int[] positions) {
        long[] addresses = Arrays.stream(positions)
                .mapToLong(position -> Address.of(file.id(), position))
                .toArray();
        return offerDoubted(check(List.of(file), addresses).getFirst());
    }

    /** As {@link FileCheck#offer} for rows of any files, each with its check, its position and its key. */
    public void offer(List<FileCheck> checks, IntUnaryOperator positions, KeyBatch keys) {
        IntPredicate inTail = search.candidates(KeyHash.ofAll(keys));
        int[] offsets = keys.offsets();
        for (int i = 0; i < keys.count(); i++) {
            checks.get(i).offerToDoubts(positions.applyAsInt(i), keys.bytes(), offsets[i], offsets[i + 1]);
            if (inTail.test(i)) {
                checks.get(i).offerToTail(positions.applyAsInt(i), keys.bytes(), offsets[i], offsets[i + 1]);
            }
        }
    }

    /** Confirms the tail's hits of several checks together, which takes fewer reads than one by one. */
    public void confirm(List<FileCheck> checks) {
        confirmBy(checks, this::confirmHits);
    }

    /** For a batch of a lookup. Those that wait for a pass over the store would pile up, so it is refused if there is no room. */
    public void confirmHits(List<TailHit> hits) {
        Heap heap = readers.scheduler().heap();
        try (ReadRoom room = search.isInStore() ? ReadRoom.frugalIn(heap) : ReadRoom.holding(heap, 0)) {
            room.take(bytesOf(hits.size()));
            search.confirm(hits);
        }
    }

    /** At most a group's, so that there can always be room. */
    private static long bytesOf(long hits) {
        return Math.min(hits, GROUP_ROWS) * TailHit.HEAP_BYTES;
    }

    private static void confirmBy(List<FileCheck> checks, Consumer<List<TailHit>> confirming) {
        List<TailHit> hits = new ArrayList<>();
        checks.forEach(check -> hits.addAll(check.pendingHits()));
        confirming.accept(hits);
        checks.forEach(FileCheck::keepConfirmed);
    }

    /** All the deletes of files that are in id order. It reads the keys of rows in doubt, and all those of unsettled files. */
    public List<DeletionVector> vectors(List<DataFile> files) {
        return vectors(files, _ -> {});
    }

    /** @param firstSay is called for each stretch of the deletes, and may {@linkplain FileCheck#decide decide} doubts in some cheaper way */
    public List<DeletionVector> vectors(List<DataFile> files, Consumer<List<FileCheck>> firstSay) {
        try (Heap.Claim memory = readers.scheduler().heap().claim(HeapAccount.DOUBTS)) {
            return vectors(files, firstSay, memory);
        }
    }

    private List<DeletionVector> vectors(List<DataFile> files, Consumer<List<FileCheck>> firstSay, Heap.Claim memory) {
        List<DeleteLogShard> shards = shardsFor(files);
        Deque<Supplier<DigestRows>> stretches = new ArrayDeque<>();
        List<FileCheck> checks = check(files, shards, () -> {
            stretches.addAll(readers.deletes().inStretches(shards, LoggedDeletes.addressesOf(files), GROUP_ROWS));
            return stretches.remove().get();
        });
        // One file may have any number of deletes, so the doubts of each stretch end before the next is read.
        for (Supplier<DigestRows> next : stretches) {
            count(checks, memory);
            firstSay.accept(checks);
            readers.scheduler().map(inDoubt(checks), PARALLEL_FILES, check -> {
                readers.scheduler().betweenSteps();
                offerDoubted(check).endDoubts();
                return check;
            });
            checks.forEach(FileCheck::pack);
            addLogged(checks, next.get());
        }
        count(checks, memory);
        firstSay.accept(checks);
        long mostHits = files.stream()
                .filter(this::unsettled)
                .mapToLong(file -> search.mostHitsAmong(file.rows()))
                .sum();
        if (mostHits <= FREE_HITS) {
            return byKeys(files, checks, memory);
        }
        if (search.isInStore()) {
            readers.scheduler().stepAside();
        }
        return HeapGate.during(
                readers.scheduler(),
                readers.scheduler().heap().claim(HeapAccount.TAIL_HITS),
                bytesOf(mostHits),
                () -> byKeys(files, checks, memory));
    }

    private List<DeletionVector> byKeys(List<DataFile> files, List<FileCheck> checks, Heap.Claim memory) {
        int done = 0;
        int hits = 0;
        for (List<DataFile> group : groups(files)) {
            List<FileCheck> ofGroup = checks.subList(done, done += group.size());
            List<FileCheck> open = ofGroup.stream()
                    .filter(check -> check.unsettled()
                            || check.doubtCount() > 0
                            || !check.otherKeys().isEmpty())
                    .toList();
            readers.scheduler().map(open, PARALLEL_FILES, check -> {
                readers.scheduler().betweenSteps();
                check.otherKeys()
                        .forEach(other -> offerAll(
                                check,
                                other.columns(),
                                (first, keys) -> check.offerToTail(first, keys, search::mayContain, other)));
                return check.unsettled()
                        ? offerAll(check, keyColumns, (first, keys) -> check.offer(first, keys, search::mayContain))
                        : offerDoubted(check);
            });
            // Each confirmation reads from nearly every commit of the tail, so it waits for as many hits as fit.
            hits += ofGroup.stream()
                    .mapToInt(check -> check.pendingHits().size())
                    .sum();
            count(hits, memory);
            if (hits >= GROUP_ROWS) {
                confirmBy(checks, search::confirm);
                hits = 0;
            }
        }
        confirmBy(checks, search::confirm);
        return checks.stream().map(FileCheck::vector).toList();
    }

    private static void count(List<FileCheck> checks, Heap.Claim memory) {
        count(checks.stream().mapToLong(FileCheck::doubtCount).sum(), memory);
    }

    /** The claim keeps its peak, since the next group may need as much. It is in whole MiB, so that a small check takes no lock. */
    private static void count(long doubts, Heap.Claim memory) {
        memory.set(Math.max(memory.bytes(), (doubts * DeleteLogReader.BYTES_PER_DOUBT) >> 20 << 20));
    }

    /** Divides files, in order, into groups that are best checked together. */
    public static List<List<DataFile>> groups(List<DataFile> files) {
        return Groups.packed(files, file -> (double) file.rows() / GROUP_ROWS);
    }

    private List<DeleteLogShard> shardsFor(List<DataFile> files) {
        long foldedThrough = Long.MAX_VALUE;
        for (DataFile file : files) {
            foldedThrough = Math.min(foldedThrough, file.foldedThrough());
        }
        List<DeleteLogShard> shards = new ArrayList<>();
        for (DeleteLogRun run : log.runs()) {
            if (run.through() > foldedThrough) {
                shards.addAll(run.shards());
            }
        }
        return shards;
    }

    private List<FileCheck> check(List<DataFile> files, List<DeleteLogShard> shards, Supplier<DigestRows> findDeletes) {
        CompletableFuture<List<DeletionVector>> reading = shards.isEmpty() || readers.hasVectorsOf(files)
                ? CompletableFuture.completedFuture(readers.vectorsOf(files))
                : readers.scheduler().fork(() -> readers.vectorsOf(files));
        DigestRows deletes = findDeletes.get();
        Iterator<DeletionVector> vectors =
                readers.scheduler().awaitWhileWanted(reading).iterator();
        List<FileCheck> checks = new ArrayList<>(files.size());
        for (DataFile file : files) {
            long settledThrough = tail.settledThrough().applyAsLong(file);
            FileCheck check =
                    new FileCheck(file, vectors.next(), log.through(), search, settledThrough, tail.scopes() == null);
            for (SourceScopes.Reach reach : reaching(file, settledThrough)) {
                check.expect(reach, tail.scopes() == null || SourceKey.same(reach.columns(), keyColumns));
            }
            if (settledThrough < file.addedAt()) {
                check.ignore(tail.ignored().apply(file));
            }
            checks.add(check);
        }
        addLogged(checks, deletes);
        return checks;
    }

    private static void addLogged(List<FileCheck> checks, DigestRows deletes) {
        long[] ids = new long[checks.size()];
        Arrays.setAll(ids, i -> checks.get(i).file().id());
        for (int delete = 0; delete < deletes.size(); delete++) {
            checks.get(Arrays.binarySearch(ids, Address.fileId(deletes.key(delete))))
                    .addLogged(Address.position(deletes.key(delete)), deletes.value(delete), deletes.digest(delete));
        }
    }

    private FileCheck offerDoubted(FileCheck check) {
        return offerKeys(check, check.inDoubt(), keyColumns, check::offer);
    }

    /** Reads what some rows have in these columns. The positions ascend. */
    private FileCheck offerKeys(FileCheck check, int[] positions, List<Column> columns, KeyVisitor offer) {
        if (positions.length > check.file().rows() / ROWS_PER_FETCH + 1) {
            int[] rowsBefore = {positions[0]};
            int[] next = {0};
            readers.parquet()
                    .open(check.file().source())
                    .keys(columns)
                    .run(positions[0], positions[positions.length - 1] + 1, batch -> {
                        readers.scheduler().giveWay();
                        int[] offsets = batch.offsets();
                        for (;
                                next[0] < positions.length && positions[next[0]] < rowsBefore[0] + batch.count();
                                next[0]++) {
                            int row = positions[next[0]] - rowsBefore[0];
                            offer.visit(positions[next[0]], batch.bytes(), offsets[row], offsets[row + 1]);
                        }
                        rowsBefore[0] += batch.count();
                    });
        } else if (positions.length > 0) {
            KeyEncoder encoder = new KeyEncoder(columns);
            List<Object[]> rows = readers.parquet().open(check.file().source()).fetch(columns, positions);
            for (int i = 0; i < positions.length; i++) {
                byte[] key = encoder.encode(rows.get(i));
                offer.visit(positions[i], key, 0, key.length);
            }
        }
        return check;
    }

    /** @param offer takes the position of a batch's first row, and its keys */
    private FileCheck offerAll(FileCheck check, List<Column> columns, BiConsumer<Integer, KeyBatch> offer) {
        int[] rowsBefore = {0};
        readers.parquet().open(check.file().source()).readKeys(columns, batch -> {
            readers.scheduler().giveWay();
            offer.accept(rowsBefore[0], batch);
            rowsBefore[0] += batch.count();
            if (check.pendingHits().size() > GROUP_ROWS) {
                confirmBy(List.of(check), search::confirm);
                check.pack();
            }
        });
        return check;
    }
}
