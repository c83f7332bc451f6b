package io.tidemark.store.wrapper;

import io.tidemark.store.Capabilities;
import io.tidemark.store.Distance;
import io.tidemark.store.Excerpt;
import io.tidemark.store.ListPage;
import io.tidemark.store.ObjectEnd;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.OldVersion;
import io.tidemark.store.Slice;
import io.tidemark.store.Unfinished;
import io.tidemark.store.Upload;
import io.tidemark.store.gate.Gates;
import io.tidemark.store.health.StoreHealth;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Passes every call to another store, through one hook. */
public abstract class ForwardingStore implements ObjectStore {
    protected final ObjectStore inner;

    protected ForwardingStore(ObjectStore inner) {
        this.inner = inner;
    }

    /** Runs one request, which moves {@code bytes} of its result. An upload is one request, made when it finishes. */
    protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
        return request.get();
    }

    /** For the requests whose size is known beforehand. */
    protected <T> T around(RequestKind kind, long bytes, Supplier<T> request) {
        return around(kind, request, result -> bytes);
    }

    @Override
    public StoreHealth health() {
        return inner.health();
    }

    /** The store that takes the requests for one object. */
    protected ObjectStore holder(String location) {
        return inner;
    }

    @Override
    public byte[] get(String location) {
        return around(RequestKind.GET, () -> holder(location).get(location), bytes -> bytes.length);
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        run(RequestKind.READ, slice.length(), () -> holder(slice.location()).read(slice, etag, target, targetOffset));
    }

    @Override
    public void readInTurn(Excerpt excerpt, ObjIntConsumer<ByteBuffer> visitor) {
        around(
                RequestKind.READ,
                excerpt.parts().stream().mapToLong(Slice::length).sum(),
                () -> {
                    holder(excerpt.extent().location()).readInTurn(excerpt, visitor);
                    return true;
                });
    }

    @Override
    public void put(String location, byte[] bytes) {
        run(RequestKind.PUT, bytes.length, () -> holder(location).put(location, bytes));
    }

    @Override
    public boolean putIfAbsent(String location, byte[] bytes) {
        return around(
                RequestKind.PUT_IF_ABSENT, bytes.length, () -> holder(location).putIfAbsent(location, bytes));
    }

    @Override
    public Upload upload(String location) {
        Upload upload = holder(location).upload(location);
        return new Upload() {
            private long written;

            @Override
            public void write(byte[] bytes, int offset, int length) {
                send(bytes, offset, length);
            }

            @Override
            public CompletableFuture<?> send(byte[] bytes, int offset, int length) {
                written += length;
                return upload.send(bytes, offset, length);
            }

            @Override
            public void finish() {
                run(RequestKind.UPLOAD, written, upload::finish);
            }

            @Override
            public void close() {
                upload.close();
            }
        };
    }

    @Override
    public boolean copyWithin(ObjectInfo original, String location) {
        return around(RequestKind.UPLOAD, () -> holder(location).copyWithin(original, location), copied -> 0);
    }

    @Override
    public Optional<ObjectEnd> readEnd(String location, int bytes) {
        return around(RequestKind.READ, bytes, () -> holder(location).readEnd(location, bytes));
    }

    @Override
    public Optional<Instant> modifiedAt(String location) {
        return around(RequestKind.STAT, () -> holder(location).modifiedAt(location), time -> 0);
    }

    @Override
    public boolean refusesRequestsFrom(Instant signed, String location) {
        return around(RequestKind.STAT, () -> holder(location).refusesRequestsFrom(signed, location), refuses -> 0);
    }

    @Override
    public Optional<ObjectInfo> stat(String location) {
        return around(RequestKind.STAT, () -> holder(location).stat(location), info -> 0);
    }

    @Override
    public List<ObjectInfo> list(String folder, int limit) {
        return around(RequestKind.LIST, () -> inner.list(folder, limit), infos -> 0);
    }

    @Override
    public ListPage page(String folder, String from, int limit) {
        return around(RequestKind.LIST, () -> inner.page(folder, from, limit), page -> 0);
    }

    @Override
    public List<ObjectInfo> listAfter(String folder, String after, int limit) {
        return around(RequestKind.LIST, () -> inner.listAfter(folder, after, limit), infos -> 0);
    }

    @Override
    public Optional<String> arrivalOf(String location) {
        return around(RequestKind.STAT, () -> holder(location).arrivalOf(location), arrival -> 0);
    }

    @Override
    public void delete(List<String> locations) {
        if (!locations.isEmpty()) {
            run(RequestKind.DELETE, 0, () -> inner.delete(locations));
        }
    }

    @Override
    public List<OldVersion> eraseOldVersions(String folder, long deletedByMillis, Predicate<String> spared) {
        return inner.eraseOldVersions(folder, deletedByMillis, spared);
    }

    @Override
    public List<Unfinished> discardUnfinished(List<String> folders, Predicate<Unfinished> doomed) {
        return inner.discardUnfinished(folders, doomed);
    }

    @Override
    public void eraseCached(@Nullable String alsoFrom) {
        inner.eraseCached(alsoFrom);
    }

    @Override
    public Distance distance() {
        return inner.distance();
    }

    @Override
    public Optional<String> sharedEndpointOf(String location) {
        return inner.sharedEndpointOf(location);
    }

    @Override
    public Capabilities capabilitiesOf(String location) {
        return inner.capabilitiesOf(location);
    }

    @Override
    public void ping(String location) {
        run(RequestKind.STAT, 0, () -> holder(location).ping(location));
    }

    @Override
    public Optional<Gates> gates() {
        return inner.gates();
    }

    @Override
    public boolean hasSpareRoom(String location) {
        return inner.hasSpareRoom(location);
    }

    @Override
    public String uriOf(String location) {
        return inner.uriOf(location);
    }

    @Override
    public void close() {
        inner.close();
    }

    private void run(RequestKind kind, long bytes, Runnable request) {
        around(kind, bytes, () -> {
            request.run();
            return true;
        });
    }
}
