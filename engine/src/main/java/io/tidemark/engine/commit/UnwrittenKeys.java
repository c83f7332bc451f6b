package io.tidemark.engine.commit;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.liveness.DeletesSince;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.part.OfferedPart;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.timeline.change.SnapshotTerms;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Refuses a commit if another since an instant may have written one of its keys. Its server then looks more closely. */
final class UnwrittenKeys {
    private static final int PARALLEL_READS = 16;

    private final Leadership leader;
    private final long[] own;
    private final boolean onlyDeletes;
    private long compared;

    /** @param onlyDeletes the commit may replace rows, and only must not bring one back */
    UnwrittenKeys(Leadership leader, List<OfferedPart> parts, long since, boolean onlyDeletes) {
        this.onlyDeletes = onlyDeletes;
        this.leader = leader;
        this.own = new long[Math.toIntExact(countOf(parts))];
        int[] filled = {0};
        hashesOf(keysOf(parts)).forEach(hash -> own[filled[0]++] = hash);
        Arrays.sort(own);
        this.compared = since;
    }

    static long countOf(List<OfferedPart> parts) {
        return keysOf(parts).mapToLong(KeysRef::count).sum();
    }

    /**
     * Returns the instant through which it has compared. A first import or a deletion by condition has no keys to compare, so the commit's terms must rule out a later one.
     *
     * @param queued the parts that the state may lack
     */
    long require(List<OfferedPart> queued) {
        TableState now = leader.term().state();
        Stream<KeysRef> decided = now.tail().keysBetween(compared, now.instant()).stream()
                .filter(part -> !onlyDeletes || now.files().addedBy(part) == null)
                .map(PartKeys::keys);
        List<OfferedPart> rivals = queued.stream()
                .filter(offer -> !onlyDeletes || offer.part().data() == null)
                .toList();
        if (now.horizon() > compared || mayShareAKey(now, Stream.concat(decided, keysOf(rivals)))) {
            // So that the server's next look finds the rival.
            throw ErrorCode.REFUSED.error("Another commit came first, by instant "
                    + leader.term().confirmedState().instant());
        }
        compared = Math.max(compared, now.instant());
        return compared;
    }

    private boolean mayShareAKey(TableState now, Stream<KeysRef> unsettled) {
        try {
            return includesOwn(hashesOf(unsettled)) || sharesAKeyOutsideTheTail(now);
        } catch (DamagedObjectException cleanedMeanwhile) {
            return true;
        }
    }

    /** A large commit takes longer to load than a busy table takes to settle, so only the rows can tell. */
    private boolean sharesAKeyOutsideTheTail(TableState now) {
        List<Snapshot> writes = SnapshotTerms.writesOutsideTheTail(now, compared);
        if (writes.isEmpty()) {
            return false;
        }
        Readers readers = Readers.of(leader.term().node());
        AtomicBoolean shared = new AtomicBoolean();
        Consumer<long[]> compare = hashes -> shared.compareAndSet(false, includesOwn(Arrays.stream(hashes)));
        if (onlyDeletes) {
            new DeletesSince(readers, now, compared).readHashes(compare);
            return shared.get();
        }
        List<DataFile> added = writes.stream()
                .flatMap(write -> now.files().addedAt(write.instant()).stream())
                .toList();
        readers.scheduler().map(added, PARALLEL_READS, file -> {
            readers.parquet()
                    .open(file.source())
                    .readKeys(now.schema().keyColumns(), keys -> compare.accept(KeyHash.ofAll(keys)));
            return file;
        });
        return shared.get();
    }

    private boolean includesOwn(LongStream hashes) {
        return hashes.anyMatch(hash -> Arrays.binarySearch(own, hash) >= 0);
    }

    static Stream<KeysRef> keysOf(List<OfferedPart> parts) {
        return parts.stream().flatMap(offer -> Stream.ofNullable(offer.part().keys()));
    }

    private LongStream hashesOf(Stream<KeysRef> sets) {
        return sets.map(leader::hashesOf).flatMapToLong(Arrays::stream);
    }
}
