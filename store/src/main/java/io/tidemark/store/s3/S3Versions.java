package io.tidemark.store.s3;

import io.tidemark.store.OldVersion;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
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

    private List<OldVersion> eraseListed(String folder, long deletedByMillis, Predicate<String> spared) {
        Map<String, OldVersion> left = new TreeMap<>();
        Set<String> due = new HashSet<>();
        Set<String> notYetDue = new HashSet<>();
        List<ObjectIdentifier> versions = new ArrayList<>();
        List<ObjectIdentifier> markers = new ArrayList<>();
        // A key's latest entry is listed before its others.
        for (ListObjectVersionsResponse page : client.listObjectVersionsPaginator(
                request -> request.bucket(root.bucket()).prefix(root.key() + folder))) {
            long dueByMillis = deletedByMillis - clockLeadMillis(page);
            for (DeleteMarkerEntry marker : page.deleteMarkers()) {
                if (marker.isLatest() && !spared.test(locationOf(marker.key()))) {
                    (marker.lastModified().toEpochMilli() <= dueByMillis ? due : notYetDue).add(marker.key());
                }
                if (due.contains(marker.key()) && !SHARED_ID.equals(marker.versionId())) {
                    markers.add(identifier(marker.key(), marker.versionId()));
                }
            }
            for (ObjectVersion version : page.versions()) {
                if (due.contains(version.key())) {
                    versions.add(identifier(version.key(), version.versionId()));
                } else if (notYetDue.contains(version.key())) {
                    left.put(
                            version.key(),
                            new OldVersion(locationOf(version.key()), "the bucket keeps an old version", false));
                }
            }
        }
        for (S3Error error : S3Store.deleteAll(client, root, versions)) {
            left.put(
                    error.key(),
                    new OldVersion(
                            locationOf(error.key()), "its old version cannot be deleted: " + error.message(), true));
        }
        // Without its marker, a version that is left would be an object again.
        S3Store.deleteAll(
                client,
                root,
                markers.stream()
                        .filter(marker -> !left.containsKey(marker.key()))
                        .toList());
        return List.copyOf(left.values());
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
