package io.tidemark.bench.rig;

import io.tidemark.core.TidemarkException;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.eclipse.jetty.http.ByteRange;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/** Objects of one bucket that readers see whole, though they are stored in pieces, of which some are shared. */
final class PiecedObjects {
    static final PiecedObjects NONE = new PiecedObjects("", new MemoryStore(), new MemoryStore());

    private static final int READ_BYTES = 8 << 20;
    private static final Pattern LISTED = Pattern.compile("(<Key>([^<]*)</Key>.*?<Size>)[0-9]+");

    private record Pieced(String key, String etag, List<Slice> pieces) {
        long size() {
            return pieces.stream().mapToLong(Slice::length).sum();
        }
    }

    private final String root;
    private final ObjectStore store;
    private final ObjectStore ownBytes;
    private final Map<String, Pieced> objects = new ConcurrentHashMap<>();

    /** @param ownBytes holds the pieces that are not shared. It may be the store itself, or one that costs less CPU. */
    PiecedObjects(String bucket, ObjectStore store, ObjectStore ownBytes) {
        this.ownBytes = ownBytes;
        this.root = "/" + bucket + "/";
        this.store = store;
    }

    void put(String key, byte[] own, List<Slice> pieces) {
        ownBytes.put(key, own);
        if (!ownBytes.equals(store)) {
            // For listings.
            store.put(key, key.getBytes(StandardCharsets.UTF_8));
        }
        objects.put(root + key, new Pieced(key, store.stat(key).orElseThrow().etag(), List.copyOf(pieces)));
    }

    void delete(List<String> keys) {
        Stream.of(store, ownBytes).distinct().forEach(holder -> holder.delete(keys));
        keys.forEach(key -> objects.remove(root + key));
    }

    /** Mends a page of a listing. */
    String withWholeSizes(String page) {
        return LISTED.matcher(page)
                .replaceAll(entry -> Matcher.quoteReplacement(
                        objects.get(root + entry.group(2)) instanceof Pieced object
                                ? entry.group(1) + object.size()
                                : entry.group()));
    }

    /** Answers a GET or a HEAD. Returns false if it is for the backend to answer, or to refuse. */
    boolean serve(Request request, Response response, OutputStream body) throws IOException {
        Pieced object = objects.get(request.getHttpURI().getPath());
        if (object == null) {
            return false;
        }
        Optional<ByteRange> range = Ranges.announce(request, response, object.size(), object.etag());
        if (range.isEmpty()) {
            return false;
        }
        if (request.getMethod().equals("GET")) {
            try {
                copy(object, range.get(), body);
            } catch (TidemarkException deletedOrStopping) {
                throw new IOException(deletedOrStopping);
            }
        }
        return true;
    }

    private void copy(Pieced object, ByteRange range, OutputStream body) throws IOException {
        long start = 0;
        for (Slice piece : object.pieces()) {
            ObjectStore holder = piece.location().equals(object.key()) ? ownBytes : store;
            long end = Math.min(piece.length(), range.last() + 1 - start);
            for (long at = Math.max(0, range.first() - start); at < end; at += READ_BYTES) {
                body.write(holder.read(piece.slice(at, Math.min(READ_BYTES, end - at))));
            }
            start += piece.length();
        }
    }
}
