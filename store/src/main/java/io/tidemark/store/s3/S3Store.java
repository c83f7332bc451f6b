package io.tidemark.store.s3;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Loopback;
import io.tidemark.store.Capabilities;
import io.tidemark.store.ListPage;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectEnd;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.OldVersion;
import io.tidemark.store.ReadChecks;
import io.tidemark.store.Slice;
import io.tidemark.store.Unfinished;
import io.tidemark.store.Upload;
import io.tidemark.store.gate.Gates;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.TaggingDirective;

/** A store below a prefix of an S3 bucket. It also reads {@code s3:} URIs, from the same endpoint. */
public final class S3Store implements ObjectStore {
    private static final int KEYS_PER_REQUEST = S3Listing.KEYS_PER_REQUEST;
    private static final int DELETE_ATTEMPTS = 3;
    private static final int NOT_IMPLEMENTED = 501;
    /** A store may say nothing while it copies, and a request times out after 20 s of silence. */
    private static final long LARGEST_COPY_BYTES = 600L << 20;

    /** Listings must show it, and MinIO with several drives can hide an object while it is written again. Its sequencer has other names to try. */
    private static final Pattern SLOT = Pattern.compile("log/[^/]+/terms/.*-slot-");

    /** What tasks write. It is far smaller than the 10,000 small parts that an object can have. */
    private static final Pattern WORK = Pattern.compile("tables/[^/]+/work/");

    private final S3Address root;
    private final S3Endpoint endpoint;
    private final Optional<String> remoteHost;
    private final ServiceKind kind;
    private final GatedClient client;
    private final S3Reads ownReads;
    private final S3Reads readsInPlace;

    public S3Store(S3Address root) {
        this(root, client -> {});
    }

    /** @param identity may give the client other credentials and another region than the environment's */
    public S3Store(S3Address root, Consumer<S3ClientBuilder> identity) {
        this.root = root.asFolder();
        this.endpoint = S3Endpoint.of(root.endpoint());
        this.kind = new ServiceKind(endpoint);
        this.client = S3Clients.create(this.root, endpoint, kind, identity);
        this.ownReads = new S3Reads(client);
        this.readsInPlace = new S3Reads(client.patient());
        Optional<String> host = Optional.ofNullable(endpoint.uri()).map(URI::getHost);
        this.remoteHost =
                host.isEmpty() ? Optional.of("s3://" + root.bucket()) : host.filter(name -> !Loopback.isHost(name));
    }

    public S3Endpoint endpoint() {
        return endpoint;
    }

    /** Whether it locks names is known after the first reply. */
    @Override
    public Capabilities capabilitiesOf(String location) {
        return kind.capabilities();
    }

    /** Names the machine behind the endpoint, or on AWS the bucket. Empty for this machine. */
    public Optional<String> remoteHost() {
        return remoteHost;
    }

    @Override
    public byte[] get(String location) {
        return readsOf(location).get(readable(location), location);
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        ReadChecks.requireValid(slice, target, targetOffset);
        readsOf(slice.location()).read(readable(slice.location()), slice, etag, target, targetOffset);
    }

    @Override
    public void put(String location, byte[] bytes) {
        S3Address object = own(location);
        S3Errors.call("write", object, () -> {
            Payload payload = new Payload(bytes, bytes.length);
            if (SLOT.matcher(location).lookingAt()) {
                payload.putOnceAt(client, object);
            } else {
                payload.putAt(client, object);
            }
            return true;
        });
    }

    @Override
    public boolean putIfAbsent(String location, byte[] bytes) {
        S3Address object = own(location);
        return S3Errors.call("write", object, () -> {
            try {
                // Log entries are small, so they keep the SDK's own checksum and a signature over the body.
                client.putObject(
                        put -> put.bucket(object.bucket())
                                .key(object.key())
                                .ifNoneMatch("*")
                                .checksumAlgorithm(ChecksumAlgorithm.CRC32),
                        new Payload(bytes, bytes.length).body());
                return true;
            } catch (S3Exception e) {
                if (S3Errors.hasCode(e, "PreconditionFailed")) {
                    return false;
                }
                throw e;
            }
        });
    }

    @Override
    public Upload upload(String location) {
        // Only a purge looks for marks, and only among the tables' own objects.
        return new S3Upload(
                client,
                own(location),
                location.startsWith("tables/") ? below(Unfinished.newMarkOf(location)) : null,
                WORK.matcher(location).lookingAt() && client.suffersFromBursts()
                        ? S3Upload.SMALL_PART_BYTES
                        : S3Upload.PART_BYTES);
    }

    @Override
    public boolean copyWithin(ObjectInfo original, String location) {
        S3Address from = readable(original.location());
        S3Address object = own(location);
        return original.size() <= LARGEST_COPY_BYTES
                && S3Errors.call("write", object, () -> {
                    try {
                        client.copyObject(copy -> copy.sourceBucket(from.bucket())
                                .sourceKey(from.key())
                                .copySourceIfMatch('"' + original.etag() + '"')
                                // A bucket's lifecycle rules may delete by the original's tags.
                                .taggingDirective(TaggingDirective.REPLACE)
                                .destinationBucket(object.bucket())
                                .destinationKey(object.key()));
                        return true;
                    } catch (S3Exception e) {
                        if (e.statusCode() != NOT_IMPLEMENTED && S3Errors.mayPass(e)) {
                            throw e;
                        }
                        return false;
                    }
                });
    }

    @Override
    public Optional<ObjectEnd> readEnd(String location, int bytes) {
        S3Address object = readable(location);
        return object.equals(object.asFolder())
                ? Optional.empty()
                : readsOf(location).end(object, location, bytes);
    }

    @Override
    public Optional<Instant> modifiedAt(String location) {
        return readsOf(location).headers(readable(location), location).map(HeadObjectResponse::lastModified);
    }

    @Override
    public boolean refusesRequestsFrom(Instant signed, String location) {
        return new OldSignatures(client).areRefused(signed, own(location));
    }

    @Override
    public Optional<ObjectInfo> stat(String location) {
        S3Address object = readable(location);
        return object.equals(object.asFolder())
                ? Optional.empty()
                : readsOf(location).stat(object, location);
    }

    @Override
    public List<ObjectInfo> list(String folder, int limit) {
        return listAfter(folder, folder, limit);
    }

    @Override
    public Optional<String> arrivalOf(String location) {
        return readsOf(location)
                .headers(own(location), location)
                // Replication keeps the time.
                .map(head ->
                        head.lastModified() + ("REPLICA".equals(head.replicationStatusAsString()) ? " replica" : ""));
    }

    @Override
    public List<ObjectInfo> listAfter(String folder, String after, int limit) {
        return page(folder, ListPage.after(after), limit).objects();
    }

    @Override
    public ListPage page(String folder, String from, int limit) {
        S3Address place = Locations.isUri(Locations.requireFolder(folder)) ? S3Address.ofFile(folder) : below(folder);
        if (limit <= 0) {
            return new ListPage(List.of(), from);
        }
        S3Listing listing = new S3Listing(client, place, folder);
        return S3Errors.call("list", place, () -> {
            // The first reply tells which service it is.
            ListPage page = kind.endsListingsEarly() ? null : listing.page(from, limit);
            return page != null && !kind.endsListingsEarly()
                    ? page
                    : new FolderByFolder(listing, limit)
                            .after(ListPage.nameIn(from, folder)
                                    .orElseThrow(() -> ErrorCode.UNAVAILABLE.error(
                                            "Cannot list " + folder + ": another service answers than at first")));
        });
    }

    @Override
    public void delete(List<String> locations) {
        List<ObjectIdentifier> keys = locations.stream()
                .map(location -> ObjectIdentifier.builder()
                        .key(below(Locations.requireDeletable(location)).key())
                        .build())
                .toList();
        List<S3Error> errors = deleteAll(client, root, keys);
        if (!errors.isEmpty()) {
            throw ErrorCode.UNAVAILABLE.error(
                    "Cannot delete " + errors.size() + " of " + keys.size() + " objects, such as s3://" + root.bucket()
                            + "/" + errors.get(0).key() + ": " + errors.get(0).message());
        }
    }

    static List<S3Error> deleteAll(S3Client client, S3Address root, List<ObjectIdentifier> keys) {
        List<S3Error> errors = new ArrayList<>();
        for (int start = 0; start < keys.size(); start += KEYS_PER_REQUEST) {
            errors.addAll(deleteTogether(
                    client,
                    root,
                    keys.subList(start, Math.min(keys.size(), start + KEYS_PER_REQUEST)),
                    DELETE_ATTEMPTS));
        }
        return errors;
    }

    /** Returns the errors that are left. The SDK does not repeat those of single keys. */
    private static List<S3Error> deleteTogether(
            S3Client client, S3Address root, List<ObjectIdentifier> keys, int attempts) {
        DeleteObjectsResponse reply = S3Errors.call(
                "delete from",
                root,
                () -> client.deleteObjects(request -> request.bucket(root.bucket())
                        .delete(all -> all.objects(keys).quiet(true))));
        List<S3Error> errors = reply.errors().stream()
                .filter(error -> !"NoSuchKey".equals(error.code()))
                .toList();
        Set<String> failed = errors.stream().map(S3Error::key).collect(Collectors.toSet());
        List<ObjectIdentifier> again =
                keys.stream().filter(key -> failed.contains(key.key())).toList();
        return again.isEmpty() || attempts == 1 ? errors : deleteTogether(client, root, again, attempts - 1);
    }

    @Override
    public List<OldVersion> eraseOldVersions(String folder, long deletedByMillis, Predicate<String> spared) {
        return new S3Versions(client, root).erase(Locations.requireFolder(folder), deletedByMillis, spared);
    }

    @Override
    public List<Unfinished> discardUnfinished(List<String> folders, Predicate<Unfinished> doomed) {
        // A mark shares the fate of its upload.
        Map<String, Boolean> listed = new HashMap<>();
        List<Unfinished> left = new ArrayList<>(new S3Multiparts(client, root).discard(folders, upload -> {
            boolean goes = doomed.test(upload);
            listed.merge(upload.target(), goes, Boolean::logicalAnd);
            return goes;
        }));
        Predicate<Unfinished> hiddenGoes =
                hidden -> Objects.requireNonNullElseGet(listed.get(hidden.target()), () -> doomed.test(hidden));
        folders.stream()
                .flatMap(folder -> new S3HiddenObjects(client, root).discard(folder, hiddenGoes).stream())
                .filter(hidden -> !listed.containsKey(hidden.target()))
                .forEach(left::add);
        return left;
    }

    @Override
    public Optional<Gates> gates() {
        return Optional.of(Gates.OF_PROCESS);
    }

    @Override
    public boolean hasSpareRoom(String location) {
        return client.hasSpareRoom(Locations.isUri(location) ? S3Address.ofFile(location) : below(location));
    }

    @Override
    public String uriOf(String location) {
        return Locations.isUri(location) ? location : below(location).location();
    }

    @Override
    public void close() {
        client.close();
    }

    private S3Reads readsOf(String location) {
        return Locations.isUri(location) ? readsInPlace : ownReads;
    }

    private S3Address own(String key) {
        return below(Locations.requireKey(key));
    }

    private S3Address below(String key) {
        return new S3Address(root.bucket(), root.key() + key, root.endpoint());
    }

    private S3Address readable(String location) {
        return Locations.isUri(location) ? S3Address.ofFile(location) : own(location);
    }
}
