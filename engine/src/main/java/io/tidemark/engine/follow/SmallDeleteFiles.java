package io.tidemark.engine.follow;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.format.parquet.TakeIn;
import io.tidemark.store.ObjectEnd;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.ReadChecks;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One task's view of the store, in which the first look at a small delete file brings all of it. */
final class SmallDeleteFiles extends ForwardingStore {
    private static final int MOST_BYTES_OF_ONE = 1 << 20;
    private static final long MOST_BYTES = 64 << 20;

    private final Set<String> expected;
    private final Map<String, ObjectEnd> held = new ConcurrentHashMap<>();
    private final AtomicLong heldBytes = new AtomicLong();

    private SmallDeleteFiles(ObjectStore store, Stream<SourceFile> files) {
        super(store);
        this.expected = files.filter(file -> file.size() <= MOST_BYTES_OF_ONE)
                .map(SourceFile::location)
                .collect(Collectors.toSet());
    }

    /** It also reads each footer only once. */
    static NodeContext keptBy(NodeContext node, Stream<SourceFile> files) {
        return node.during(TakeIn.partOf(new SmallDeleteFiles(node.store(), files), true));
    }

    @Override
    public Optional<ObjectInfo> stat(String location) {
        if (!hasRoomFor(location)) {
            return inner.stat(location);
        }
        Optional<ObjectEnd> end = inner.readEnd(location, MOST_BYTES_OF_ONE);
        Optional<ObjectInfo> found = end.map(ObjectEnd::info).or(() -> inner.stat(location));
        found.filter(info -> info.size() > 0 && info.size() <= MOST_BYTES_OF_ONE)
                .ifPresent(info -> {
                    held.put(location, end.orElseGet(() -> readWhole(location, info)));
                    heldBytes.addAndGet(info.size());
                });
        return found;
    }

    @Override
    public Optional<ObjectEnd> readEnd(String location, int bytes) {
        return hasRoomFor(location) ? Optional.empty() : inner.readEnd(location, bytes);
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        if (held.get(slice.location()) instanceof ObjectEnd whole) {
            ReadChecks.requireValid(slice, target, targetOffset);
            ReadChecks.requireMatch(slice, etag, whole.info());
            System.arraycopy(whole.bytes(), (int) slice.offset(), target, targetOffset, (int) slice.length());
        } else {
            inner.read(slice, etag, target, targetOffset);
        }
    }

    private boolean hasRoomFor(String location) {
        return expected.contains(location) && heldBytes.get() < MOST_BYTES;
    }

    private ObjectEnd readWhole(String location, ObjectInfo info) {
        byte[] bytes = new byte[(int) info.size()];
        inner.read(new Slice(location, 0, bytes.length), info.etag(), bytes, 0);
        return new ObjectEnd(info, bytes);
    }
}
