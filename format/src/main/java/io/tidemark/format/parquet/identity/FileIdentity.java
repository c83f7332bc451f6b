package io.tidemark.format.parquet.identity;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.ReadChecks;
import io.tidemark.store.Slice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks that files are still those that were committed, for whoever hands them to a reader that will not check. */
public record FileIdentity(ObjectStore store, Scheduler scheduler, ReadCache cache) {
    private static final int PARALLEL_REQUESTS = 32;

    /** These hardly wait, and many busy threads starve the pings until another server takes the table. */
    private static final int PARALLEL_LOOKS_IN_FOLDERS = 4;

    /** A page of a listing costs about as much as asking for this many objects, and tells of a thousand. */
    private static final int FILES_WORTH_A_LISTING = 16;

    /**
     * @param etag the one to read the file under
     * @param problem null if the file is sound
     */
    public record Status(
            ParquetSource source, String etag, @Nullable String problem) {
        public Status requireSound() {
            if (problem != null) {
                throw new DamagedObjectException(source.location(), problem);
            }
            return this;
        }
    }

    /** Throws for the first changed or missing file. Leaves out those that Tidemark wrote, which nobody else touches. */
    public void requireUnchanged(List<ParquetSource> sources) {
        check(sources.stream().filter(source -> source.etag() != null).toList()).forEach(Status::requireSound);
    }

    /** In the same order. Nothing is taken from a cache: a file can change at any time. */
    public List<Status> check(List<ParquetSource> sources) {
        Map<String, String> denied = new ConcurrentHashMap<>();
        Map<String, ObjectInfo> present = find(
                sources.stream().map(ParquetSource::location).toList(),
                denial -> denied.put(denial.location(), denial.problem()));
        return scheduler.map(sources, PARALLEL_REQUESTS, source -> {
            ObjectInfo now = present.get(source.location());
            return now == null
                    ? new Status(source, "", denied.getOrDefault(source.location(), "it is missing"))
                    : statusOf(source, now);
        });
    }

    /** By location, those of the objects that exist and may be looked at. */
    public Map<String, ObjectInfo> find(List<String> locations, Consumer<DamagedObjectException> onDenial) {
        Map<String, Long> perFolder = locations.stream()
                .filter(Locations::isS3Uri)
                .collect(Collectors.groupingBy(
                        uri -> uri.substring(0, uri.lastIndexOf('/') + 1), TreeMap::new, Collectors.counting()));
        perFolder.values().removeIf(count -> count < FILES_WORTH_A_LISTING);
        Map<String, ObjectInfo> listed = new HashMap<>();
        scheduler
                .map(List.copyOf(perFolder.entrySet()), PARALLEL_REQUESTS, this::list)
                .forEach(objects -> objects.forEach(object -> listed.put(object.location(), object)));
        Map<String, ObjectInfo> found = new HashMap<>();
        scheduler
                .map(
                        locations,
                        locations.stream().allMatch(Locations::isFileUri)
                                ? PARALLEL_LOOKS_IN_FOLDERS
                                : PARALLEL_REQUESTS,
                        location -> Optional.ofNullable(listed.get(location)).or(() -> stat(location, onDenial)))
                .forEach(object -> object.ifPresent(info -> found.put(info.location(), info)));
        return found;
    }

    private Optional<ObjectInfo> stat(String location, Consumer<DamagedObjectException> onDenial) {
        try {
            return store.stat(location);
        } catch (DamagedObjectException denial) {
            onDenial.accept(denial);
            return Optional.empty();
        } catch (TidemarkException e) {
            // S3 gives a refused look as the mistake of whoever offers the file.
            if (e.code() != ErrorCode.INVALID) {
                throw e;
            }
            onDenial.accept(new DamagedObjectException(location, "access to it is denied. " + e.getMessage(), e));
            return Optional.empty();
        }
    }

    private List<ObjectInfo> list(Map.Entry<String, Long> folder) {
        try {
            return store.list(folder.getKey(), (int) Math.min(1 << 20, FILES_WORTH_A_LISTING * folder.getValue()));
        } catch (TidemarkException refused) {
            // Reading a lake's files does not take the right to list them.
            return List.of();
        }
    }

    private Status statusOf(ParquetSource source, ObjectInfo now) {
        try {
            String etag = source.etag();
            if (etag == null || source.outsideStore() || etag.equals(now.etag())) {
                ReadChecks.requireMatch(new Slice(source.location(), 0, source.size()), etag, now);
            } else {
                RestoredFile.check(store, cache, source, now);
            }
            return new Status(
                    source, now.etag(), now.size() == source.size() ? null : Examination.otherSize(source, now));
        } catch (DamagedObjectException damage) {
            return new Status(source, now.etag(), damage.problem());
        }
    }
}
