package io.tidemark.engine.commit;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.part.OfferedPart;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Refuses a commit if another since an instant may have written one of its keys. Its server then looks more closely. */
final class UnwrittenKeys {
    private final Leadership leader;
    private final long[] own;
    private long compared;

    UnwrittenKeys(Leadership leader, List<OfferedPart> parts, long since) {
        this.leader = leader;
        this.own = hashesOf(keysOf(parts)).sorted().toArray();
        this.compared = since;
    }

    /** @param queued the parts that the state may lack */
    void require(List<OfferedPart> queued) {
        TableState now = leader.term().state();
        // A deletion by condition has no keys, and passes no queue.
        boolean unknown = CatalogFiles.isDeleting(now)
                || now.horizon() > compared
                || now.snapshots().tailMap(compared, false).values().stream()
                        .anyMatch(write ->
                                !write.compaction() && !now.tail().commits().containsKey(write.instant()));
        Stream<KeysRef> decided =
                now.tail().keysBetween(compared, now.instant()).stream().map(PartKeys::keys);
        if (unknown
                || hashesOf(Stream.concat(decided, keysOf(queued)))
                        .anyMatch(hash -> Arrays.binarySearch(own, hash) >= 0)) {
            // So that the server's next look finds the rival.
            throw ErrorCode.REFUSED.error("Another commit came first, by instant "
                    + leader.term().confirmedState().instant());
        }
        compared = Math.max(compared, now.instant());
    }

    private static Stream<KeysRef> keysOf(List<OfferedPart> parts) {
        return parts.stream().flatMap(offer -> Stream.ofNullable(offer.part().keys()));
    }

    private LongStream hashesOf(Stream<KeysRef> sets) {
        return sets.filter(keys -> keys.count() > 0)
                .map(keys -> leader.hashes()
                        .hashesOf(keys)
                        .orElseGet(
                                () -> Readers.of(leader.term().node()).keySets().hashes(keys)))
                .flatMapToLong(Arrays::stream);
    }
}
