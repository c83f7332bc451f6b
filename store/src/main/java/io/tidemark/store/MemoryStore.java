package io.tidemark.store;

import io.tidemark.core.MissingObjectException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A deterministic store on the heap, for tests. It also takes writes to URIs, which stand in for users' files. */
public final class MemoryStore implements ObjectStore {
    private record Stored(byte[] bytes, ObjectInfo info, long arrival) {}

    private final NavigableMap<String, Stored> objects = new ConcurrentSkipListMap<>();
    private final AtomicLong arrivals = new AtomicLong();

    @Override
    public byte[] get(String location) {
        return find(location).bytes().clone();
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        ReadChecks.requireValid(slice, target, targetOffset);
        Stored stored = find(slice.location());
        ReadChecks.requireMatch(slice, etag, stored.info());
        System.arraycopy(stored.bytes(), (int) slice.offset(), target, targetOffset, (int) slice.length());
    }

    @Override
    public void put(String location, byte[] bytes) {
        objects.put(location, stored(location, bytes));
    }

    @Override
    public boolean putIfAbsent(String location, byte[] bytes) {
        return objects.putIfAbsent(location, stored(location, bytes)) == null;
    }

    @Override
    public Upload upload(String location) {
        return Upload.buffered(bytes -> put(location, bytes));
    }

    @Override
    public Optional<ObjectInfo> stat(String location) {
        return Optional.ofNullable(objects.get(location)).map(Stored::info);
    }

    @Override
    public List<ObjectInfo> list(String folder, int limit) {
        List<ObjectInfo> found = new ArrayList<>();
        for (Stored stored : objects.tailMap(Locations.requireFolder(folder)).values()) {
            if (found.size() >= limit || !stored.info().location().startsWith(folder)) {
                break;
            }
            found.add(stored.info());
        }
        return found;
    }

    @Override
    public Optional<String> arrivalOf(String location) {
        return Optional.ofNullable(objects.get(location)).map(stored -> Long.toString(stored.arrival()));
    }

    @Override
    public void delete(List<String> locations) {
        locations.forEach(objects::remove);
    }

    @Override
    public String uriOf(String location) {
        return Locations.isUri(location) ? location : "memory:///" + location;
    }

    private Stored find(String location) {
        Stored stored = objects.get(location);
        if (stored == null) {
            throw new MissingObjectException(location);
        }
        return stored;
    }

    private Stored stored(String location, byte[] bytes) {
        if (!Locations.isUri(location)) {
            Locations.requireKey(location);
        }
        String etag = bytes.length + "-" + Integer.toHexString(Arrays.hashCode(bytes));
        return new Stored(bytes.clone(), new ObjectInfo(location, bytes.length, etag), arrivals.incrementAndGet());
    }
}
