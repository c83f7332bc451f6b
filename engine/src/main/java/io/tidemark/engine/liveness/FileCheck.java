package io.tidemark.engine.liveness;

import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.tail.Positions;
import io.tidemark.format.tail.TailHit;
import io.tidemark.format.tail.TailSearch;
import io.tidemark.format.tail.WriteOrder;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.timeline.state.DataFile;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What is known of some rows of one file, and what their keys have added to that. See {@link Liveness}. */
public final class FileCheck {
    private record Doubt(long instant, KeyDigest killer) {}

    private final DataFile file;
    private final long instant;
    private final TailSearch tail;
    private final long settledThrough;
    private final boolean meetsOwnWrites;

    /** What applies to the key that callers offer. Null if the tail has no such write that the file is not settled past. */
    private SourceScopes.@Nullable Reach offered;

    private List<SourceScopes.Reach> otherKeys = List.of();

    private final DeletionVector folded;
    private final DeletionVector.Builder found = new DeletionVector.Builder();
    private final NavigableMap<Integer, List<Doubt>> doubts = new TreeMap<>();
    private final List<TailHit> hits = new ArrayList<>();
    private final List<Integer> hitPositions = new ArrayList<>();
    private @Nullable DeletionVector built;
    private IntPredicate untouched = _ -> false;
    private Positions ignored = Positions.NONE;

    /** @param writes the tail has the keys of commits' rows, and not a source's deletes */
    FileCheck(
            DataFile file, DeletionVector folded, long instant, TailSearch tail, long settledThrough, boolean writes) {
        this.file = file;
        this.folded = folded;
        this.instant = instant;
        this.tail = tail;
        this.settledThrough = settledThrough;
        // Only a file fresh from its commit can meet its own writes. A compacted one may be settled further back.
        this.meetsOwnWrites = writes && settledThrough == file.addedAt() - 1;
    }

    void expect(SourceScopes.Reach reach, boolean isOffered) {
        if (isOffered) {
            offered = reach;
        } else {
            otherKeys = Stream.concat(otherKeys.stream(), Stream.of(reach)).toList();
        }
    }

    /** These rows are dead from the file's first instant. */
    void ignore(Positions late) {
        ignored = late;
    }

    /** What applies to columns that no caller offers. */
    List<SourceScopes.Reach> otherKeys() {
        return otherKeys;
    }

    public DataFile file() {
        return file;
    }

    /** False for a live row, and for one whose key has yet to show that it is dead. */
    public boolean kills(int position) {
        return ignored.has(position) || folded.kills(position, instant) || found().kills(position, instant);
    }

    /** Whether a row that is not yet known to be dead must be {@linkplain #offer offered}. */
    public boolean needsKey(int position) {
        return (offered != null && !untouched.test(position)) || doubts.containsKey(position);
    }

    /** Gives positions whose keys are known to have no write in the tail. */
    public void exemptFromTail(IntPredicate positions) {
        untouched = positions;
    }

    /** Gives the record key of a row. What the tail says of it counts after {@link Liveness#confirm}. */
    public void offer(int position, byte[] bytes, int start, int end) {
        offerToDoubts(position, bytes, start, end);
        offerToTail(position, bytes, start, end);
    }

    /** Ends any doubt about a row, given the digest of its key. */
    public void decide(int position, KeyDigest key) {
        if (doubts.remove(position) instanceof List<Doubt> ofRow) {
            addMatching(position, ofRow, key);
        }
    }

    /** Takes each row that one of these keys may have killed to have that key. */
    void presume(Set<KeyDigest> keys) {
        for (int position : inDoubt()) {
            doubts.getOrDefault(position, List.of()).stream()
                    .map(Doubt::killer)
                    .filter(keys::contains)
                    .findAny()
                    .ifPresent(key -> decide(position, key));
        }
    }

    void addLogged(int position, long delete, KeyDigest killer) {
        if (delete <= file.foldedThrough() || delete > instant) {
            return;
        }
        if (killer.equals(KeyDigest.NONE)) {
            add(position, delete);
        } else if (!folded.kills(position, delete)) {
            doubts.computeIfAbsent(position, _ -> new ArrayList<>(1)).add(new Doubt(delete, killer));
        }
    }

    public boolean unsettled() {
        return offered != null;
    }

    /** The positions whose logged deletes hold only if they are of the row's own key. */
    public int[] inDoubt() {
        return doubts.keySet().stream().mapToInt(Integer::intValue).toArray();
    }

    /** Gives the keys of consecutive rows, of which the tail gets only those whose hash passes its filter. */
    void offer(int firstPosition, KeyBatch keys, LongPredicate filter) {
        int[] offsets = keys.offsets();
        for (int position :
                doubts.subMap(firstPosition, firstPosition + keys.count()).keySet()) {
            offerToDoubts(
                    position, keys.bytes(), offsets[position - firstPosition], offsets[position - firstPosition + 1]);
        }
        if (offered != null) {
            offerToTail(firstPosition, keys, filter, offered);
        }
    }

    void offerToTail(int firstPosition, KeyBatch keys, LongPredicate filter, SourceScopes.Reach reach) {
        int[] offsets = keys.offsets();
        for (int row : KeyHash.passing(keys, filter)) {
            offerToTail(firstPosition + row, keys.bytes(), offsets[row], offsets[row + 1], reach);
        }
    }

    KeyVisitor offersTo(SourceScopes.Reach reach) {
        return (position, bytes, start, end) -> offerToTail(position, bytes, start, end, reach);
    }

    int doubtCount() {
        return doubts.size();
    }

    List<TailHit> pendingHits() {
        return hits;
    }

    void keepConfirmed() {
        for (int i = 0; i < hits.size(); i++) {
            int position = hitPositions.get(i);
            hits.get(i).write().ifPresent(write -> add(position, write.part().instant()));
        }
        hits.clear();
        hitPositions.clear();
    }

    /** Once every row in doubt has been offered. */
    void endDoubts() {
        doubts.clear();
    }

    /** Once every row that needs its key has been offered, and confirmed. */
    void endOffers() {
        endDoubts();
        offered = null;
    }

    /** For a caller that checks many files at once, whose loose deletes would add up. */
    void pack() {
        found.pack();
        built = null;
    }

    DeletionVector vector() {
        if (ignored.count() > 0) {
            return folded.union(found()).union(ignored.deletedAt(file.addedAt()));
        }
        return folded.union(found());
    }

    void offerToDoubts(int position, byte[] bytes, int start, int end) {
        if (doubts.get(position) instanceof List<Doubt> ofRow) {
            addMatching(position, ofRow, KeyDigest.of(bytes, start, end));
        }
    }

    private void addMatching(int position, List<Doubt> ofRow, KeyDigest key) {
        ofRow.stream().filter(doubt -> doubt.killer().equals(key)).forEach(doubt -> add(position, doubt.instant()));
    }

    void offerToTail(int position, byte[] bytes, int start, int end) {
        if (offered != null) {
            offerToTail(position, bytes, start, end, offered);
        }
    }

    private void offerToTail(int position, byte[] bytes, int start, int end, SourceScopes.Reach reach) {
        WriteOrder after = meetsOwnWrites
                ? new WriteOrder(file.addedAt(), file.part(), position)
                : WriteOrder.endOf(settledThrough);
        if (tail.first(bytes, start, end, after, reach.parts()) instanceof TailHit hit) {
            hits.add(hit);
            hitPositions.add(position);
        }
    }

    private void add(int position, long delete) {
        found.add(position, delete);
        built = null;
    }

    private DeletionVector found() {
        if (built == null) {
            built = found.build();
        }
        return built;
    }
}
