package io.tidemark.store;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.OwnerRecords.Owner;
import io.tidemark.store.StorePlace.Sighting;
import io.tidemark.store.health.WatchedStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A main store's right to change one log, data or upload store. A copy of the main store names the same further stores, and its
 * cleanup would delete the original's files there.
 *
 * <p>An owner that is gone from its address may merely be out of reach, so a copy succeeds it only on the operator's word. Even
 * then the newcomer bids and waits. Meanwhile each of the owner's nodes either turns the bid down or stops changing the store.
 */
final class Tenancy {
    private static final Logger LOG = LoggerFactory.getLogger(Tenancy.class);

    static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(2);
    private static final Duration LEASE = Duration.ofSeconds(4);
    private static final Duration BID_WAIT = Duration.ofSeconds(6);
    private static final Duration BIDDER_CHECK = Duration.ofSeconds(1);
    private static final Duration ANSWER_CHECK = Duration.ofMillis(250);

    /** @param newest the newest record, if that is the owner's */
    private record Lease(Owner owner, Optional<ObjectInfo> newest, long sinceNanos) {}

    private final StorePlace main;
    private final StorePlace further;
    private final Runnable checkClaim;
    private final OwnerRecords records;
    private final OwnerLocations ownerLocations;
    private final Scheduler scheduler;
    private volatile @Nullable Lease lease;
    private volatile @Nullable String loss;
    private volatile boolean offered;
    private volatile StorePlace.@Nullable Main expected;
    private volatile Supplier<RememberedStore> remembered = () -> RememberedStore.NONE;

    Tenancy(StorePlace main, StorePlace further, Runnable checkClaim, Scheduler scheduler) {
        this.main = main;
        this.further = further;
        this.checkClaim = checkClaim;
        this.records = new OwnerRecords(further.store());
        this.ownerLocations = new OwnerLocations(main, further);
        this.scheduler = scheduler;
    }

    /** Why this process may never change the store, once that is known. */
    Optional<String> loss() {
        return Optional.ofNullable(loss);
    }

    void offer() {
        offered = true;
    }

    void consult(Supplier<RememberedStore> ofThisNode) {
        remembered = ofThisNode;
    }

    /** Another node has probably acquired the store for this main store. Then its record is all that this one reads. */
    void expect(StorePlace.Main owner) {
        expected = owner;
    }

    /** Throws {@code invalid} if the store is another main store's. */
    void require() {
        Lease held = lease;
        if (held == null || scheduler.since(held.sinceNanos()).compareTo(LEASE) > 0) {
            renew();
        }
    }

    /** Returns whether it turned a bid down. */
    boolean renew() {
        Lease held = lease;
        if (held != null) {
            return renew(held.owner(), held.newest());
        }
        StorePlace.Main here = expected;
        if (here != null) {
            long startNanos = scheduler.nanoTime();
            List<ObjectInfo> listed = records.list();
            Optional<ObjectInfo> newest = listed.stream().findFirst();
            Optional<Owner> last = newest.map(records::read);
            Optional<Owner> owner = last.filter(Owner::settled)
                    .or(() -> records.owner(listed))
                    .filter(settled -> settled.main().equals(here));
            if (owner.isPresent() && owner.equals(last)) {
                lease = new Lease(owner.get(), newest, startNanos);
                return false;
            }
            if (owner.isPresent()) {
                return renew(owner.get(), Optional.empty());
            }
        }
        return renew(acquire(), Optional.empty());
    }

    /** @param lastSeen the newest record at the last renewal */
    private boolean renew(Owner known, Optional<ObjectInfo> lastSeen) {
        for (boolean objected = false; ; objected = true) {
            long startNanos = scheduler.nanoTime();
            List<ObjectInfo> listed = records.list();
            Optional<ObjectInfo> newest = listed.stream().findFirst();
            if (newest.isPresent() && lastSeen.equals(newest)) {
                lease = new Lease(known, newest, startNanos);
                return objected;
            }
            Owner owner = records.owner(listed).orElse(known);
            if (!owner.main().equals(known.main()) && !isOwn(owner)) {
                throw lose("The store " + further.address() + " now belongs to the main store "
                        + owner.main().address() + ". Stop this node, or start it with that address.");
            }
            if (newest.map(records::read)
                    .filter(last -> last.equals(owner) || isSoonSeenToBeOwn(last))
                    .isPresent()) {
                lease = new Lease(owner, newest, startNanos);
                return objected;
            }
            if (listed.isEmpty()) {
                // What went to a blank disk would be missing once the right one is back.
                WatchedStore.requireClaim(further.store());
            }
            // That turns a bid down, or makes up for records that a restore took away.
            records.append(listed, repeated(owner));
        }
    }

    void requireNoOtherOwner() {
        records.owner(records.list())
                .filter(owner -> !isOwnUnderAnotherName(owner))
                .ifPresent(this::requireRightToBid);
    }

    /** A bid comes just when the main store is away or hangs, and must be turned down in time all the same. */
    private boolean isSoonSeenToBeOwn(Owner bidder) {
        CompletableFuture<Boolean> own = scheduler.fork(() -> isOwn(bidder));
        return scheduler.awaitDone(own, BIDDER_CHECK) && !own.isCompletedExceptionally() && scheduler.await(own);
    }

    /** Does not wait for the main store. The mark is new, since the bidder's copy has the old one. */
    private Owner repeated(Owner owner) {
        String mark = scheduler.uniqueName();
        CompletableFuture<String> unused = scheduler.fork(() -> main.mark(mark));
        return new Owner(owner.main(), further.fullAddress(), mark, true);
    }

    private Owner acquire() {
        Owner owner = becomeOwner();
        try {
            ownerLocations.note();
        } catch (TidemarkException e) {
            // A full store must still start.
            LOG.debug("Cannot note where the main store is: {}", e.getMessage());
        }
        return owner;
    }

    private Owner becomeOwner() {
        checkClaim.run();
        StorePlace.Main here = main.asMain();
        while (true) {
            List<ObjectInfo> listed = records.list();
            Optional<Owner> owner = records.owner(listed);
            if (owner.isEmpty()) {
                records.append(listed, newRecord(true));
            } else if (owner.get().main().equals(here) || isOwnUnderAnotherName(owner.get())) {
                return owner.get();
            } else if (!offered && isKnownOnlyVaguely(owner.get())) {
                if (provesToBe(listed, owner.get())) {
                    recordOwnAddress(owner.get());
                }
            } else {
                requireRightToBid(owner.get());
                Optional<Owner> won = bid(listed, owner.get());
                if (won.isPresent()) {
                    if (offered) {
                        ownerLocations.forget();
                    }
                    return won.get();
                }
            }
        }
    }

    /** Throws if the owner is still there, and this is its store rather than a copy. */
    private boolean isOwnUnderAnotherName(Owner owner) {
        if (owner.main().address().equals(main.fullAddress())) {
            return false;
        }
        Sighting there = main.lookAt(owner.main().address());
        if (there == Sighting.A_COPY && further.mayBeAt(owner.store())) {
            throw refuse(
                    owner,
                    "is still there",
                    "stop that one's nodes and delete its " + LayoutDescriptor.CLAIM + ", which retires it");
        }
        return there == Sighting.ITSELF;
    }

    private boolean isKnownOnlyVaguely(Owner owner) {
        return StorePlace.isVague(owner.main().address())
                && main.mayBeAt(owner.main().address());
    }

    /**
     * Makes a bid with no mark, which a running node of the owner takes for a stranger's. It turns that down with a new mark in
     * its own main store, and so shows whether that is this one. Returns false if another record came in between.
     */
    private boolean provesToBe(List<ObjectInfo> before, Owner owner) {
        if (StorePlace.shareAnEndpoint(owner.main().address(), owner.store())
                && StorePlace.shareAnEndpoint(main.fullAddress(), further.fullAddress())) {
            // Both stores are the originals, or both are copies.
            return true;
        }
        if (records.read(before.get(0)).settled()) {
            records.append(before, new Owner(main.asMain(), further.fullAddress(), scheduler.uniqueName(), false));
        }
        Owner answer = owner;
        for (long start = scheduler.nanoTime(); scheduler.since(start).compareTo(BID_WAIT) < 0; ) {
            scheduler.sleep(ANSWER_CHECK);
            answer = records.owner(records.list()).orElse(owner);
            if (!answer.main().equals(owner.main())) {
                return false;
            }
            if (!answer.equals(owner) && main.has(answer.mark())) {
                return true;
            }
        }
        if (!answer.equals(owner)) {
            throw refuse(owner, "has nodes that are running at another endpoint", "stop those nodes");
        }
        return switch (remembered.get()) {
            case OF_THIS_STORE -> true;
            case NOT_KEPT ->
                throw ErrorCode.UNAVAILABLE.error(
                        "Cannot use " + further.address() + " until a server has shown that it is this main store's");
            case NONE ->
                throw lose("Cannot use " + further.address() + " with " + main.fullAddress()
                        + ": it belongs to the main store " + owner.main().address()
                        + ", whose endpoint is not on record, so this one may be a copy. If it is the original, first start a"
                        + " server that still has its --dir, or run: tidemark restored --take-stores '" + main.address()
                        + "'");
        };
    }

    /** The owner's running nodes find the record's mark, and go on. */
    private void recordOwnAddress(Owner vague) {
        List<ObjectInfo> listed = records.list();
        if (records.owner(listed).filter(now -> now.main().equals(vague.main())).isPresent()) {
            records.append(listed, newRecord(true));
        }
    }

    private void requireRightToBid(Owner owner) {
        // Another node of this main store may have won meanwhile, and noted its own location.
        if (!offered
                && !standsFor(owner.main())
                && !cameAlong(owner)
                && records.owner(records.list()).orElse(owner).main().equals(owner.main())) {
            throw refuse(
                    owner,
                    "may only be down or out of reach",
                    "run: tidemark restored --take-stores '" + main.address() + "'");
        }
    }

    /** Whether this is the owner, or a restore in its place. */
    private boolean standsFor(StorePlace.Main owner) {
        if (!main.isFolder()) {
            return hasReplaced(owner) || (main.seemsToBe(owner) && ownerLocations.knowThisEndpoint());
        }
        return main.isTheFolderOf(owner)
                || ((hasReplaced(owner) || main.seemsToBe(owner)) && !ownerLocations.showAnotherFolder());
    }

    /** Another machine can have the same path, but it shares no folder with this one. */
    private boolean hasReplaced(StorePlace.Main owner) {
        StorePlace.Main here = main.asMain();
        return owner.address().equals(here.address()) && (owner.disk().equals(here.disk()) || further.isFolder());
    }

    /** Whether both stores are copies under their old names, at another endpoint. */
    private boolean cameAlong(Owner owner) {
        boolean inOneService = StorePlace.shareAnEndpoint(owner.main().address(), owner.store())
                && StorePlace.shareAnEndpoint(main.fullAddress(), further.fullAddress());
        return main.isNamedLike(owner.main().address())
                && !further.mayBeAt(owner.store())
                && (inOneService || !ownerLocations.knowTheFurtherStore());
    }

    /** Empty if a record came in between, and all must be read again. */
    private Optional<Owner> bid(List<ObjectInfo> before, Owner owner) {
        Owner newest = records.read(before.get(0));
        if (!newest.main().equals(main.asMain())) {
            // Two newcomers must not outbid each other for ever.
            scheduler.sleep(newest.settled() ? Duration.ZERO : BID_WAIT.multipliedBy(2));
            records.append(before, newRecord(false));
        }
        List<ObjectInfo> listed = records.list();
        Owner last = records.read(listed.get(0));
        if (!last.settled() && isOwn(last)) {
            scheduler.sleep(BID_WAIT);
            records.append(listed, newRecord(true));
        }
        Owner winner = records.owner(records.list()).orElse(owner);
        if (winner.equals(owner)) {
            return Optional.empty();
        }
        if (!isOwn(winner)) {
            throw refuse(winner, "has nodes that are running", "stop those nodes");
        }
        return Optional.of(winner);
    }

    /** Only for a record that was made while this process ran, since a copy has the marks of the earlier ones. */
    private boolean isOwn(Owner owner) {
        return main.has(owner.mark()) || owner.main().equals(main.asMain());
    }

    private Owner newRecord(boolean settled) {
        return new Owner(main.asMain(), further.fullAddress(), main.mark(), settled);
    }

    private TidemarkException refuse(Owner owner, String sign, String retirement) {
        return lose("Cannot use " + further.address() + " with " + main.address() + ": it belongs to the main store "
                + owner.main().address() + ", which " + sign
                + ". To try a backup, copy every store and give the copies'"
                + " addresses with --log-store, --data-store and --upload-store. To replace the other main store, "
                + retirement + ".");
    }

    private TidemarkException lose(String why) {
        loss = why;
        return ErrorCode.INVALID.error(why);
    }
}
