package io.tidemark.timeline.state;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * The ids by which Iceberg clients know snapshots. An instant will not do as one, since a table that is made again uses
 * its instants again.
 *
 * <p>A commit's record has a random id. Other records have no room for one that release 0.3.0 could read, so their ids are
 * derived. That release shows their instants instead, and so a table's header says from which instant on they are.
 */
public final class SnapshotIds {

    /** No node at this level shows the instant of a snapshot whose id is derived. */
    public static final int FEATURE_LEVEL = 3;
    /** Part of the stored format. Instants may be higher, and then equal an id only by a chance of one in 2^63. */
    private static final long LOWEST = 1L << 32;

    private SnapshotIds() {}

    public static long draw(RandomGenerator random) {
        return random.nextLong(LOWEST, Long.MAX_VALUE - LOWEST);
    }

    /** Earlier snapshots keep the ids that clients know. */
    public static TableHeader derivedFrom(long instant, TableHeader header) {
        return areDerived(header) ? header : header.noting(HeaderNote.IDS_DERIVED_FROM, instant);
    }

    public static boolean areDerived(TableHeader header) {
        return HeaderNote.IDS_DERIVED_FROM.isIn(header);
    }

    /** The snapshot with the id that clients get. Not for a followed table, whose ids are its source's. */
    public static Snapshot served(TableState state, Snapshot stored) {
        if (stored.id() != stored.instant()
                || stored.instant()
                        < HeaderNote.IDS_DERIVED_FROM.in(state.header()).orElse(Long.MAX_VALUE)) {
            return stored;
        }
        return new Snapshot(
                stored.instant(),
                fingerprint(state, stored),
                stored.parentId(),
                stored.timeMillis(),
                stored.lastWrite(),
                stored.summary());
    }

    /** Tells what the table held at a retained instant from what it held at that instant before a restore. Never 0. */
    public static long fingerprintAt(TableState state, long instant) {
        Map.Entry<Long, Snapshot> inForce = state.snapshots().floorEntry(instant);
        if (inForce == null) {
            return LOWEST;
        }
        Snapshot stored = inForce.getValue();
        // A read may have had it before its record, which alone fixes its time and its place.
        return fingerprint(state, stored.mayHaveBeenNamed() ? new Snapshot(0, stored.id(), 0, 0, 0, Map.of()) : stored);
    }

    /** Clients keep these, so the formula is part of the stored format. */
    private static long fingerprint(TableState state, Snapshot stored) {
        String facts = state.id() + " " + stored.instant() + " " + stored.id() + " " + stored.parentId() + " "
                + stored.timeMillis();
        UUID digest = UUID.nameUUIDFromBytes(facts.getBytes(StandardCharsets.UTF_8));
        return LOWEST
                + Long.remainderUnsigned(
                        digest.getMostSignificantBits() ^ digest.getLeastSignificantBits(),
                        Long.MAX_VALUE - 2 * LOWEST);
    }
}
