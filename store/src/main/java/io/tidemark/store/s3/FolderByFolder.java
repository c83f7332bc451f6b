package io.tidemark.store.s3;

import io.tidemark.core.ErrorCode;
import io.tidemark.store.ListPage;
import io.tidemark.store.ObjectInfo;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Makes one page of a listing on SeaweedFS. That store looks at only as many entries of a folder as a page has room for, and takes the
 * folder for finished if emptied subfolders, delete markers or folders that it hides leave the page short. With a delimiter an emptied folder fills its place,
 * and a listing of versions shows how far the others reach.
 */
final class FolderByFolder {
    /** The store's own, in which a folder's name has no slash. */
    private static final Comparator<String> ORDER =
            Comparator.comparing(name -> name.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

    private static final int LEAST_KEYS = 32;

    /** What it puts for a character that XML cannot hold. */
    private static final char UNWRITABLE = '\uFFFD';

    private final S3Listing listing;
    private final int limit;
    private final int keys;
    private final List<ObjectInfo> found = new ArrayList<>();

    FolderByFolder(S3Listing listing, int limit) {
        this.listing = listing;
        this.limit = limit;
        this.keys = Math.max(LEAST_KEYS, Math.min(limit, S3Listing.KEYS_PER_REQUEST));
    }

    ListPage after(String name) {
        walk(listing.place().key(), name.substring(listing.folder().length()));
        String next = ListPage.endingByName(found, limit).next();
        found.sort(Comparator.comparing(ObjectInfo::location, ORDER));
        return new ListPage(found, next);
    }

    /** @param start a path below the prefix, or empty */
    private void walk(String prefix, String start) {
        int slash = start.indexOf('/');
        if (slash >= 0) {
            walk(prefix + start.substring(0, slash + 1), start.substring(slash + 1));
        }
        Optional<String> after = Optional.of(slash < 0 ? start : start.substring(0, slash));
        while (after.isPresent() && found.size() < limit) {
            after = takeEntries(prefix, after.get());
        }
    }

    /** Returns the name after which the folder goes on. */
    private Optional<String> takeEntries(String prefix, String after) {
        ListObjectsV2Response reply = listing.client()
                .listObjectsV2(entriesOf(prefix, keys)
                        .startAfter(after.isEmpty() ? null : prefix + after)
                        .build());
        String last = take(prefix, after, reply.commonPrefixes(), reply.contents());
        if (found.size() == limit) {
            return Optional.empty();
        }
        Optional<String> next =
                Boolean.TRUE.equals(reply.isTruncated()) ? Optional.of(last) : takeVersions(prefix, after, last);
        if (next.equals(Optional.of(after))) {
            throw ErrorCode.UNAVAILABLE.error(
                    "Cannot list " + listing.folder() + ": the store does not go on after " + prefix + after);
        }
        return next;
    }

    /** Takes those after a name while there is room, and returns the last name. */
    private String take(String prefix, String after, List<CommonPrefix> folders, List<S3Object> objects) {
        NavigableMap<String, Optional<S3Object>> entries = new TreeMap<>(ORDER);
        folders.forEach(folder -> entries.put(nameOf(folder.prefix(), prefix), Optional.empty()));
        objects.forEach(object -> entries.put(nameOf(object.key(), prefix), Optional.of(object)));
        NavigableMap<String, Optional<S3Object>> later = entries.tailMap(after, false);
        later.forEach((name, entry) -> {
            if (found.size() < limit) {
                entry.ifPresentOrElse(
                        object -> listing.infoOf(object).ifPresent(found::add), () -> walk(prefix + name + "/", ""));
            }
        });
        return later.isEmpty() ? after : later.lastKey();
    }

    private ListObjectsV2Request.Builder entriesOf(String prefix, int most) {
        // It claims to encode the names of subfolders, and does not.
        return listing.request(prefix, most).delimiter("/").encodingType((EncodingType) null);
    }

    /** A hidden folder takes no place in a page of versions, so that can reach live entries which the store has not looked at. */
    private Optional<String> takeVersions(String prefix, String after, String last) {
        ListObjectVersionsResponse reply = listing.client()
                .listObjectVersions(request -> request.bucket(listing.place().bucket())
                        .prefix(prefix)
                        .delimiter("/")
                        .keyMarker(after.isEmpty() ? null : prefix + after)
                        .maxKeys(keys));
        List<S3Object> live = reply.versions().stream()
                .filter(version -> Boolean.TRUE.equals(version.isLatest())
                        && !version.key().endsWith("/"))
                .map(version -> S3Object.builder()
                        .key(version.key())
                        .size(version.size())
                        .eTag(version.eTag())
                        .lastModified(version.lastModified())
                        .build())
                .toList();
        take(prefix, last, reply.commonPrefixes(), live);
        if (!Boolean.TRUE.equals(reply.isTruncated())) {
            return Optional.empty();
        }
        return Stream.of(
                        reply.versions().stream().map(ObjectVersion::key),
                        reply.deleteMarkers().stream().map(DeleteMarkerEntry::key),
                        reply.commonPrefixes().stream().map(CommonPrefix::prefix),
                        Stream.of(prefix + last))
                .flatMap(all -> all.map(key -> nameOf(key, prefix)))
                .max(ORDER);
    }

    private String nameOf(String key, String prefix) {
        String name =
                key.substring(prefix.length(), Math.max(prefix.length(), key.length() - (key.endsWith("/") ? 1 : 0)));
        if (name.indexOf(UNWRITABLE) >= 0 && !isSpelledSo(key, prefix, name)) {
            throw ErrorCode.INVALID.error(
                    "Cannot list " + key + ": its name has a character that the store cannot give. Rename it.");
        }
        return name;
    }

    /** Badly decoded text has that very character. The store then finds the entry by its name, and shows no other in the same way. */
    private boolean isSpelledSo(String key, String prefix, String name) {
        return Stream.of(name, name.substring(0, name.indexOf(UNWRITABLE)))
                .allMatch(start -> timesShown(key, prefix + start) == 1);
    }

    private long timesShown(String key, String start) {
        return listing
                .client()
                .listObjectsV2Paginator(
                        entriesOf(start, S3Listing.KEYS_PER_REQUEST).build())
                .stream()
                .flatMap(reply -> Stream.concat(
                        reply.commonPrefixes().stream().map(CommonPrefix::prefix),
                        reply.contents().stream().map(S3Object::key)))
                .filter(key::equals)
                .count();
    }
}
