package io.tidemark.store;

import io.tidemark.core.Envelope;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.s3.S3Address;
import io.tidemark.store.s3.S3Endpoint;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * One of a cluster's stores, which can tell itself from its copies. They have the same claim, but not what it has just been given.
 *
 * @param fullAddress with the endpoint that this process uses, which another's environment may not name
 */
record StorePlace(URI address, URI fullAddress, ObjectStore store, Scheduler scheduler, Mounts mounts) {
    static final String MARKS = LayoutDescriptor.FOLDER + "marks/";

    /** Holds {@code envelope("TMOR", 1, utf8(the claim's arrival))}, as of when this bucket last owned all its further stores. */
    private static final String ORIGIN = LayoutDescriptor.FOLDER + "origin";

    private static final Duration LONGEST_LOOK = Duration.ofSeconds(10);

    /** Of two folders at one path, the claim's ETag tells a copy of the files, and the disk a snapshot. */
    record Main(URI address, String claimEtag, String disk) {}

    StorePlace(URI address, ObjectStore store, Scheduler scheduler) {
        this(address, store, scheduler, Mounts.OF_THIS_MACHINE);
    }

    StorePlace(URI address, ObjectStore store, Scheduler scheduler, Mounts mounts) {
        this(address, fullAddressOf(address), store, scheduler, mounts);
    }

    enum Sighting {
        ITSELF,
        /** A {@linkplain #isVague vague} address leads here, as it would in a copy's own environment. */
        PERHAPS_ITSELF,
        A_COPY,
        /** Or nothing that this process can reach. */
        NOTHING
    }

    static URI fullAddressOf(URI address) {
        if (!Locations.isS3Uri(address.toString())) {
            return address;
        }
        S3Address s3 = S3Address.parse(address.toString());
        return URI.create(new S3Address(
                        s3.bucket(), s3.key(), S3Endpoint.of(s3.endpoint()).uri())
                .toString());
    }

    /**
     * Whether this process takes a recorded address elsewhere than its author may have meant. One with no endpoint stood for AWS,
     * or up to release 0.5.0 for whatever a profile named.
     */
    static boolean isVague(URI recorded) {
        return Locations.isS3Uri(recorded.toString())
                && S3Address.parse(recorded.toString()).endpoint() == null
                && !S3Endpoint.of(null).isAws();
    }

    static boolean shareAnEndpoint(URI one, URI other) {
        return Locations.isS3Uri(one.toString())
                && Locations.isS3Uri(other.toString())
                && Objects.equals(
                        S3Address.parse(one.toString()).endpoint(),
                        S3Address.parse(other.toString()).endpoint());
    }

    Main asMain() {
        return new Main(
                fullAddress(),
                store.stat(LayoutDescriptor.CLAIM)
                        .orElseThrow(() -> new MissingObjectException(store.uriOf(LayoutDescriptor.CLAIM)))
                        .etag(),
                mounts.diskOf(address));
    }

    static String digestOf(String sign) {
        return Long.toHexString(
                UUID.nameUUIDFromBytes(sign.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits());
    }

    boolean isFolder() {
        return !Locations.isS3Uri(address.toString());
    }

    /** Whether the addresses differ at most in their options, such as the endpoint. */
    boolean isNamedLike(URI other) {
        return Locations.withoutOptions(address.toString()).equals(Locations.withoutOptions(other.toString()));
    }

    /** Whether this has the very objects of a main store that is out of sight, as after a rename or by another endpoint. */
    boolean seemsToBe(Main other) {
        Main here = asMain();
        if (!here.claimEtag().equals(other.claimEtag())) {
            return false;
        }
        return isFolder()
                ? isNamedLike(other.address()) || isTheFolderOf(other)
                : isNamedLike(other.address())
                        && (store.stat(ORIGIN).isEmpty() || Arrays.equals(store.get(ORIGIN), origin()));
    }

    /** Whether this has that one's claim itself, whatever its path. Only the same boot of a machine can tell. */
    boolean isTheFolderOf(Main other) {
        Main here = asMain();
        return isFolder()
                && here.claimEtag().equals(other.claimEtag())
                && here.disk().equals(other.disk())
                && !hasLinkedClaim();
    }

    /** A copy of a bucket has the same ETags. */
    void noteOrigin() {
        if (!isFolder() && (store.stat(ORIGIN).isEmpty() || !Arrays.equals(store.get(ORIGIN), origin()))) {
            store.put(ORIGIN, origin());
        }
    }

    private byte[] origin() {
        return new Envelope("TMOR", 1)
                .seal(store.arrivalOf(LayoutDescriptor.CLAIM).orElse("").getBytes(StandardCharsets.UTF_8));
    }

    private boolean hasLinkedClaim() {
        try {
            return FileStatus.of(Locations.pathOf(store.uriOf(LayoutDescriptor.CLAIM)))
                    .filter(claim -> claim.links() == 1)
                    .isEmpty();
        } catch (IOException e) {
            throw FolderStore.failure("look at", LayoutDescriptor.CLAIM, e);
        }
    }

    String mark() {
        return mark(scheduler.uniqueName());
    }

    String mark(String mark) {
        store.put(MARKS + mark, new Envelope("TMMK", 1).seal(new byte[0]));
        return mark;
    }

    boolean has(String mark) {
        return store.stat(MARKS + mark).isPresent();
    }

    /** For callers that refuse something if so. */
    boolean mayBeAt(URI other) {
        Sighting there = lookAt(other);
        return there == Sighting.ITSELF || there == Sighting.PERHAPS_ITSELF;
    }

    /** Only reads at the other address. */
    Sighting lookAt(URI recorded) {
        Sighting there = lookAtFull(fullAddressOf(recorded));
        return there == Sighting.ITSELF && isVague(recorded) ? Sighting.PERHAPS_ITSELF : there;
    }

    private Sighting lookAtFull(URI other) {
        if (other.equals(fullAddress())) {
            return Sighting.ITSELF;
        }
        byte[] claim = store.get(LayoutDescriptor.CLAIM);
        String mark = mark();
        try {
            CompletableFuture<Sighting> look = scheduler.fork(() -> look(other, claim, mark));
            return scheduler.awaitDone(look, LONGEST_LOOK) ? scheduler.await(look) : Sighting.NOTHING;
        } finally {
            store.delete(List.of(MARKS + mark));
        }
    }

    private static Sighting look(URI other, byte[] claim, String mark) {
        try (ObjectStore there = Stores.openPlain(other)) {
            if (!Arrays.equals(claim, there.get(LayoutDescriptor.CLAIM))) {
                return Sighting.NOTHING;
            }
            return there.stat(MARKS + mark).isPresent() ? Sighting.ITSELF : Sighting.A_COPY;
        } catch (TidemarkException gone) {
            return Sighting.NOTHING;
        }
    }
}
