package io.tidemark.engine.merge;

import io.tidemark.engine.Storage;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.schema.Rank;
import io.tidemark.format.tail.Positions;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.log.Completion;
import io.tidemark.timeline.state.Marker;
import io.tidemark.timeline.state.Ranking;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Which of a commit's writes come after a newer one of their key. It starts from what the table held at some point, and replays
 * each later commit's effects on its own keys, the last few under the lock. Those set ranks outright, so it does no harm that
 * a read of the table has seen some of them already.
 */
public final class Verdicts implements Completion {
    private final RankHistory history;
    private final CommitWrites writes;

    // By key, before this commit. A rank that makes no difference to it may stand as the least.
    private final long[] rows;
    private final long[] markers;

    /** The keys whose rows must be read, and that no later commit has written. */
    private final BitSet unknown = new BitSet();

    private final BitSet unjudged = new BitSet();
    private final BitSet ignored = new BitSet();
    private final RankHistory.Writes effect;
    private RankHistory.Link seen;
    private boolean doubtful;
    private boolean revived;
    private BitSet promisedIgnored = new BitSet();

    public Verdicts(RankHistory history, CommitWrites writes) {
        int count = writes.keys().count();
        this.history = history;
        this.writes = writes;
        this.rows = new long[count];
        this.markers = new long[count];
        this.effect = new RankHistory.Writes(writes, new BitSet(count), new long[count]);
        this.seen = history.absorbed();
        Arrays.fill(rows, Rank.LEAST);
        Arrays.fill(markers, Rank.LEAST);
        unjudged.set(0, count);
        for (int from = 0; from < count; from += RankHistory.KEYS_PER_STEP) {
            history.recent().recall(writes, from, Math.min(count, from + RankHistory.KEYS_PER_STEP), rows, unknown);
        }
        replay();
    }

    /** The keys whose live rows it must be {@linkplain #noteRow shown}, from a state that is read after this call. */
    public BitSet unknownKeys() {
        return (BitSet) unknown.clone();
    }

    /** It passes over the rows of other keys. */
    public void noteRow(KeyDigest digest, long rank) {
        int key = writes.keys().find(digest.high(), digest.low());
        if (key >= 0 && unknown.get(key)) {
            rows[key] = Math.max(rows[key], rank);
        }
    }

    /** The markers that a state has, which was read after this was made. Another thread may search it meanwhile. */
    public List<Marker> findMarkers(Storage node, Ranking table) {
        return new MarkerSearch(node, table).among(writes.keys(), writes::unaffectedByMarkersUpTo);
    }

    public void noteMarker(Marker marker) {
        int key = writes.keys().find(marker.high(), marker.low());
        markers[key] = Math.max(markers[key], marker.rank());
    }

    /** A long search calls it now and then, so that the chain can let go of its links. */
    public void replay() {
        for (; seen.next instanceof RankHistory.Step next; seen = next.to()) {
            if (next.effect() instanceof RankHistory.Writes rival) {
                writes.keys().forEachSharedWith(rival.writes().keys(), (key, theirs) -> {
                    if (rival.written().get(theirs)) {
                        rows[key] = rival.rows()[theirs];
                        unknown.clear(key);
                    }
                    markers[key] = Math.max(markers[key], rival.writes().markerOf(theirs));
                    unjudged.set(key);
                });
            } else {
                doubtful = true;
                revived |= next.effect() instanceof RankHistory.Revival;
            }
        }
    }

    /** Once it has been shown all rows and markers. It then has little left to do under the lock. */
    public void judge() {
        replay();
        for (int key = unjudged.nextSetBit(0); key >= 0; key = unjudged.nextSetBit(key + 1)) {
            MergeRule rule = new MergeRule(rows[key], markers[key]);
            effect.written().set(key, writes.judge(key, rule, ignored));
            effect.rows()[key] = rule.row();
        }
        unjudged.clear();
    }

    /** The writes that are ignored so far, by part. The commit is {@link Overtaken} if one of them would be admitted after all. */
    public Map<Integer, Positions> promiseIgnored() {
        promisedIgnored = (BitSet) ignored.clone();
        return writes.byPart(ignored, Positions::new);
    }

    @Override
    public Change complete(Change change, TableState state) {
        history.noteOtherWrites(state);
        judge();
        promisedIgnored.andNot(ignored);
        // The row that a write has lost to may be gone, and one that it should lose to may be back.
        if (revived || (doubtful && !ignored.isEmpty()) || !promisedIgnored.isEmpty()) {
            throw new Overtaken();
        }
        Committed commit = (Committed) change;
        return commit.with(Objects.requireNonNull(commit.ranked()).ignoring(writes.byPart(ignored, Positions::new)));
    }

    @Override
    public void applied(TableState after) {
        history.append(after.instant(), effect);
    }
}
