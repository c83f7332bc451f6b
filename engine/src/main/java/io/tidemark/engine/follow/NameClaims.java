package io.tidemark.engine.follow;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.Since;
import io.tidemark.format.part.TablePaths;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.StoredForm;
import io.tidemark.timeline.state.Naming;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.SourceSnapshot;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Says for good which snapshot each {@linkplain SnapshotInstants name} belongs to. Whoever first uses one, a read or the follower, stores
 * its claim if there is none. That outlasts every server, and whatever the source forgets.
 */
public record NameClaims(ObjectStore store, TablePaths paths) {
    private static final StoredForm<Claim> FORM = new StoredForm<>(new Envelope("TMNC", 1), Claim.class);

    /**
     * @param checksum see {@link Naming}
     * @param after the name of the snapshot before
     * @param files the {@linkplain #hashOf hashes} of the data files that it adds
     */
    @Since(7)
    record Claim(long snapshotId, long checksum, long after, List<Long> files) {
        static final Claim OF_NOBODY = new Claim(SourceSnapshot.NO_ID, 0, 0, List.of());

        static Claim of(SnapshotInstants.Next next, long after, Stream<String> added) {
            return new Claim(
                    next.snapshot().id(),
                    Objects.requireNonNull(next.naming()).checksum(),
                    after,
                    added.map(NameClaims::hashOf).toList());
        }

        boolean isFor(long id, long itsChecksum) {
            return snapshotId == id && checksum == itsChecksum;
        }
    }

    /** The steps by which reads have reached a snapshot. */
    record Way(Map<Long, Long> nameByFile) {
        /** The name of the step that added the file. */
        Optional<Long> stepOf(String location) {
            return Optional.ofNullable(nameByFile.get(hashOf(location)));
        }
    }

    /**
     * Returns whether the name is that snapshot's. It takes two round trips.
     *
     * @param afterThePut a further condition, which is asked in the second
     */
    boolean claim(long name, Claim wanted, Scheduler scheduler, BooleanSupplier afterThePut) {
        String location = paths.claimOf(name);
        boolean first = store.putIfAbsent(location, FORM.encode(wanted));
        List<BooleanSupplier> conditions = List.of(
                () -> first
                        || find(name)
                                .filter(found -> found.isFor(wanted.snapshotId, wanted.checksum))
                                .isPresent(),
                () -> {
                    // A blank bucket takes any put.
                    store.health().requireClaimBeside(location);
                    return true;
                },
                afterThePut);
        return !scheduler
                .map(conditions, conditions.size(), BooleanSupplier::getAsBoolean)
                .contains(false);
    }

    /** Throws {@code expired} unless one of a snapshot's former names was given to it. */
    public void requireGivenTo(Snapshot bearer, long name) {
        if (find(name)
                .filter(found -> found.isFor(bearer.id(), bearer.checksum()))
                .isEmpty()) {
            store.health().requireClaimBeside(paths.claimOf(name));
            throw ErrorCode.EXPIRED.error("Instant " + name + " has expired, or was never given out: none of the"
                    + " snapshots that the table has recorded was read under it");
        }
    }

    /**
     * Empty if no read has reached the snapshot from that name. Then none ever will, since this takes the first name that it finds free.
     *
     * @param next counted from there
     */
    Optional<Way> wayTo(SnapshotInstants.Next next, long from) {
        OptionalLong last = SnapshotInstants.nameAfter(from, next, Long.MAX_VALUE);
        Map<Long, Long> nameByFile = new HashMap<>();
        long name = last.orElse(0);
        while (name > from) {
            Claim step = findOrClose(name);
            if (name == last.orElseThrow()
                    && !step.isFor(
                            next.snapshot().id(),
                            Objects.requireNonNull(next.naming()).checksum())) {
                return Optional.empty();
            }
            // Delta may state a file again, which leaves it in its first place.
            for (long file : step.files) {
                nameByFile.put(file, name);
            }
            name = step.after;
        }
        return name == from ? Optional.of(new Way(nameByFile)) : Optional.empty();
    }

    private Claim findOrClose(long name) {
        return find(name)
                .or(() -> store.putIfAbsent(paths.claimOf(name), FORM.encode(Claim.OF_NOBODY))
                        ? Optional.empty()
                        : find(name))
                .orElse(Claim.OF_NOBODY);
    }

    private Optional<Claim> find(long name) {
        String location = paths.claimOf(name);
        try {
            return Optional.of(FORM.decode(store.get(location), location));
        } catch (MissingObjectException absent) {
            return Optional.empty();
        } catch (DamagedObjectException damage) {
            // The name then expires, and the table goes on.
            return Optional.of(Claim.OF_NOBODY);
        }
    }

    private static long hashOf(String location) {
        return UUID.nameUUIDFromBytes(location.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
    }
}
