package io.tidemark.store.s3;

import io.tidemark.core.Envelope;
import io.tidemark.store.OldVersion;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.DateUtils;

/** Erases what a versioned bucket keeps of deleted objects. */
record S3Versions(S3Client client, S3Address root) {
    private static final int NOT_IMPLEMENTED = 501;
    private static final int FORBIDDEN = 403;

    /** The header has whole seconds, and a long page takes time to arrive. */
    private static final Duration UNNOTICED_LEAD = Duration.ofSeconds(10);

    /** While versioning is suspended, a new object takes over this id. */
    private static final String SHARED_ID = "null";

    /** The entries of a key whose latest one is a marker or a stub. */
    private record Deleted(boolean due, List<ObjectIdentifier> versions, List<ObjectIdentifier> markers) {
        Deleted(boolean due) {
            this(due, new ArrayList<>(), new ArrayList<>());
        }
    }

    /** Names the first keys whose old versions are left, and counts the rest. */
    private static final class Left {
        private static final int MOST_NAMED = 1000;

        private final List<OldVersion> named = new ArrayList<>();
        private long others;
        private long othersStuck;

        void add(OldVersion version) {
            if (named.size() < MOST_NAMED) {
                named.add(version);
            } else {
                others++;
                othersStuck += version.stuck() ? 1 : 0;
            }
        }

        List<OldVersion> list(String folder) {
            String why = "the bucket keeps old versions of " + others + " more objects"
                    + (othersStuck == 0 ? "" : ", and those of " + othersStuck + " cannot be deleted");
            Stream<OldVersion> rest =
                    others == 0 ? Stream.empty() : Stream.of(new OldVersion(folder, why, othersStuck > 0));
            return Stream.concat(named.stream().sorted(Comparator.comparing(OldVersion::location)), rest)
                    .toList();
        }
    }

    List<OldVersion> erase(String folder, long deletedByMillis, Predicate<String> spared) {
        return S3Errors.call("erase old versions in", root, () -> {
            if (!wasEverVersioned(folder)) {
                return List.of();
            }
            try {
                return eraseListed(folder, deletedByMillis, spared);
            } catch (S3Exception refusal) {
                requireRefusal(refusal);
                return List.of(new OldVersion(
                        folder,
                        "the bucket keeps old versions, and erasing them takes s3:ListBucketVersions and s3:DeleteObjectVersion",
                        true));
            }
        });
    }

    private boolean wasEverVersioned(String folder) {
        try {
            return client.getBucketVersioning(request -> request.bucket(root.bucket()))
                            .statusAsString()
                    != null;
        } catch (S3Exception refusal) {
            requireRefusal(refusal);
            // A delete needs no further right, and its reply shows versioning even if the object does not exist.
            DeleteObjectResponse reply = client.deleteObject(
                    request -> request.bucket(root.bucket()).key(root.key() + folder + "versioning-probe"));
            return Boolean.TRUE.equals(reply.deleteMarker()) || reply.versionId() != null;
        }
    }

    /** It holds about a page at a time, since ten days of a busy table's log are millions of keys. */
    private List<OldVersion> eraseListed(String folder, long deletedByMillis, Predicate<String> spared) {
        Left left = new Left();
        Map<String, Deleted> deleted = new LinkedHashMap<>();
        Set<String> unfinished = Set.of();
        for (ListObjectVersionsResponse page : client.listObjectVersionsPaginator(
                request -> request.bucket(root.bucket()).prefix(root.key() + folder))) {
            long dueByMillis = deletedByMillis - clockLeadMillis(page);
            // A key's latest entry is listed before its others.
            for (ObjectVersion version : page.versions()) {
                if (isStub(version) && !spared.test(locationOf(version.key()))) {
                    deleted.put(
                            version.key(), new Deleted(version.lastModified().toEpochMilli() <= dueByMillis));
                }
            }
            for (DeleteMarkerEntry marker : page.deleteMarkers()) {
                if (marker.isLatest() && !spared.test(locationOf(marker.key()))) {
                    deleted.put(marker.key(), new Deleted(marker.lastModified().toEpochMilli() <= dueByMillis));
                }
                Deleted key = deleted.get(marker.key());
                if (key != null && !SHARED_ID.equals(marker.versionId())) {
                    key.markers().add(identifier(marker.key(), marker.versionId()));
                }
            }
            for (ObjectVersion version : page.versions()) {
                Deleted key = deleted.get(version.key());
                if (key != null && !isStub(version)) {
                    key.versions().add(identifier(version.key(), version.versionId()));
                }
            }
            unfinished = lastKeysOf(page).orElse(unfinished);
            eraseAllBut(unfinished, deleted, left);
        }
        eraseAllBut(Set.of(), deleted, left);
        return left.list(folder);
    }

    /** An envelope with nothing in it stands in for an object that is gone, where its name must stay taken. */
    private static boolean isStub(ObjectVersion version) {
        return Boolean.TRUE.equals(version.isLatest()) && version.size() == Envelope.OVERHEAD_BYTES;
    }

    /** One of them may go on in the next page, which is asked for by its last entry. */
    private static Optional<Set<String>> lastKeysOf(ListObjectVersionsResponse page) {
        Set<String> keys = new HashSet<>();
        if (!page.deleteMarkers().isEmpty()) {
            keys.add(page.deleteMarkers().get(page.deleteMarkers().size() - 1).key());
        }
        if (!page.versions().isEmpty()) {
            keys.add(page.versions().get(page.versions().size() - 1).key());
        }
        return keys.isEmpty() ? Optional.empty() : Optional.of(keys);
    }

    /** Takes the keys that it has dealt with out of the map. */
    private void eraseAllBut(Set<String> unfinished, Map<String, Deleted> deleted, Left left) {
        List<ObjectIdentifier> versions = new ArrayList<>();
        List<ObjectIdentifier> markers = new ArrayList<>();
        deleted.forEach((key, entries) -> {
            if (unfinished.contains(key)) {
                return;
            }
            if (entries.due()) {
                versions.addAll(entries.versions());
                markers.addAll(entries.markers());
            } else if (!entries.versions().isEmpty()) {
                left.add(new OldVersion(locationOf(key), "the bucket keeps an old version", false));
            }
        });
        deleted.keySet().retainAll(unfinished);
        Set<String> stuck = new HashSet<>();
        for (S3Error error : S3Store.deleteAll(client, root, versions)) {
            if (stuck.add(error.key())) {
                left.add(new OldVersion(
                        locationOf(error.key()), "its old version cannot be deleted: " + error.message(), true));
            }
        }
        // Without its marker, a version that is left would be an object again.
        markers.removeIf(marker -> stuck.contains(marker.key()));
        S3Store.deleteAll(client, root, markers);
    }

    /** The markers bear the store's time, so a clock here that is ahead of it would erase early. */
    private static long clockLeadMillis(ListObjectVersionsResponse page) {
        return page.sdkHttpResponse()
                .firstMatchingHeader("Date")
                .map(date -> Duration.between(DateUtils.parseRfc822Date(date), Instant.now()))
                .filter(lead -> lead.compareTo(UNNOTICED_LEAD) > 0)
                .map(Duration::toMillis)
                .orElse(0L);
    }

    private String locationOf(String key) {
        return key.substring(root.key().length());
    }

    private static ObjectIdentifier identifier(String key, String version) {
        return ObjectIdentifier.builder().key(key).versionId(version).build();
    }

    static void requireRefusal(S3Exception failure) {
        if (failure.statusCode() != FORBIDDEN && failure.statusCode() != NOT_IMPLEMENTED) {
            throw failure;
        }
    }
}
