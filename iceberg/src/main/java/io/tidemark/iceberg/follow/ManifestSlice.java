package io.tidemark.iceberg.follow;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.MissingObjectException;
import io.tidemark.engine.source.SourcePart;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.SeekableInput;
import org.apache.avro.generic.GenericDatumReader;

/**
 * Shows a large manifest as a smaller one, of its header and the Avro blocks of one range, so that many workers can read it.
 * Iceberg's reader takes only whole files. A block belongs to the range in which the marker before it begins.
 * The first range begins at a true block. So then does each next one, since a slice, like any file, must end with a whole block.
 */
final class ManifestSlice extends ForwardingStore {
    /** More than a usual header or block. */
    private static final int BYTES_READ_AHEAD = 64 << 10;

    private final long size;
    private final SourcePart.Range range;

    ManifestSlice(ObjectStore store, long size, SourcePart.Range range) {
        super(store);
        this.size = size;
        this.range = range;
    }

    /** By the object's real size, since its list may give another. */
    static List<SourcePart> divide(SourcePart whole, int pieces, ObjectStore store, String location) {
        ObjectInfo object = store.stat(location).orElseThrow(() -> new MissingObjectException(location));
        long count = Math.min(pieces, object.size() / BYTES_READ_AHEAD);
        return count < 2
                ? List.of(whole)
                : LongStream.range(0, count)
                        .mapToObj(piece -> new SourcePart(
                                whole.path(),
                                whole.sequence(),
                                whole.deletes(),
                                (int) ((whole.files() + piece) / count),
                                whole.specId(),
                                whole.snapshotId(),
                                object.size(),
                                new SourcePart.Range(
                                        object.etag(),
                                        object.size() * piece / count,
                                        object.size() * (piece + 1) / count)))
                        .toList();
    }

    @Override
    public byte[] get(String location) {
        Input input = new Input(location);
        try (DataFileReader<Object> reader = new DataFileReader<>(input, new GenericDatumReader<>())) {
            int header = Math.toIntExact(reader.previousSync());
            long start = blockAfter(range.from(), reader, header);
            int length = Math.toIntExact(blockAfter(range.to(), reader, header) - start);
            byte[] bytes = new byte[header + length];
            input.copy(0, bytes, 0, header);
            input.copy(start, bytes, header, length);
            return bytes;
        } catch (IOException e) {
            throw new DamagedObjectException(location, "it is not a whole Avro file", e);
        }
    }

    private long blockAfter(long position, DataFileReader<Object> reader, int header) throws IOException {
        if (position == size) {
            return size;
        }
        if (position <= header - DataFileConstants.SYNC_SIZE) {
            return header;
        }
        reader.sync(position);
        return reader.previousSync();
    }

    /** It keeps what it has read, and takes the range in one request. */
    private final class Input implements SeekableInput {
        private final String location;
        private final NavigableMap<Long, byte[]> known = new TreeMap<>();
        private long position;

        Input(String location) {
            this.location = location;
        }

        void copy(long from, byte[] target, int offset, int length) {
            seek(from);
            for (int done = 0; done < length; ) {
                done += read(target, offset + done, length - done);
            }
        }

        @Override
        public int read(byte[] target, int offset, int length) {
            if (position >= size) {
                return -1;
            }
            Map.Entry<Long, byte[]> chunk = known.floorEntry(position);
            if (chunk == null || position - chunk.getKey() >= chunk.getValue().length) {
                long wanted = position < range.from() ? position : Math.max(position, range.to());
                long end = Math.min(size, wanted + BYTES_READ_AHEAD);
                chunk = Map.entry(position, inner.read(new Slice(location, position, end - position), range.etag()));
                known.put(position, chunk.getValue());
            }
            int skipped = (int) (position - chunk.getKey());
            int count = Math.min(length, chunk.getValue().length - skipped);
            System.arraycopy(chunk.getValue(), skipped, target, offset, count);
            position += count;
            return count;
        }

        @Override
        public void seek(long to) {
            position = to;
        }

        @Override
        public long tell() {
            return position;
        }

        @Override
        public long length() {
            return size;
        }

        @Override
        public void close() {}
    }
}
