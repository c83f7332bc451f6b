package io.tidemark.timeline.log;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.store.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes values as Smile, cut into compressed objects of bounded size, and reads them back a part at a time.
 *
 * <pre>part = an {@link Envelope} "TMCQ", version 1, around a zstd frame</pre>
 *
 * A part's name holds its number and checksum, so two writers of one checkpoint never give a name different bytes.
 *
 * @param locations gives a part's location for its name
 */
record CheckpointParts(ObjectStore store, UnaryOperator<String> locations, int partBytes) {
    private static final Envelope PART = new Envelope("TMCQ", 1);

    /** Returns the names of the parts, which all begin with {@code prefix}, and adds up their bytes. */
    List<String> write(Object value, String prefix, LongConsumer written) {
        Cutter cutter = new Cutter(prefix, written);
        try {
            cutter.take(value);
            cutter.endPart();
            return cutter.names;
        } finally {
            cutter.endFrame();
        }
    }

    /** As {@link #write}, but a value that fits one part is not stored, and gives no names. */
    List<String> writeIfLarge(Object value, String prefix, LongConsumer written, Consumer<byte[]> frameIfSmall) {
        Cutter cutter = new Cutter(prefix, written);
        try {
            cutter.take(value);
            if (cutter.names.isEmpty()) {
                frameIfSmall.accept(cutter.frame());
            } else {
                cutter.endPart();
            }
            return cutter.names;
        } finally {
            cutter.endFrame();
        }
    }

    /** The log is trimmed on the strength of a checkpoint, so a reply to its put is not enough. */
    static void putWhole(ObjectStore store, String location, byte[] bytes) {
        // Another writer may have cut the same head in other slices.
        store.putIfAbsent(location, bytes);
        if (!isIntact(store, location)) {
            store.put(location, bytes);
            if (!isIntact(store, location)) {
                throw ErrorCode.UNAVAILABLE.error(
                        "Cannot write a checkpoint: " + location + " reads back with other bytes");
            }
        }
    }

    private static boolean isIntact(ObjectStore store, String location) {
        try {
            return Envelope.isIntact(store.get(location));
        } catch (MissingObjectException lostOrTrimmed) {
            // One that has just been trimmed must not come back.
            throw ErrorCode.UNAVAILABLE.error("Cannot write a checkpoint: " + location + " is missing");
        } catch (DamagedObjectException unreadable) {
            return false;
        }
    }

    /** Returns the names once their parts have been decoded. */
    List<String> readBack(List<String> names, StoredForm<?> form) {
        try {
            read(names, form);
            return names;
        } catch (DamagedObjectException flaw) {
            throw ErrorCode.UNAVAILABLE.error("Cannot write a checkpoint. " + flaw.getMessage());
        }
    }

    <T> T read(List<String> names, StoredForm<T> form) {
        return form.read(new Joiner(names.iterator()), locations.apply(names.getFirst()));
    }

    private InputStream open(String name) {
        String location = locations.apply(name);
        byte[] sealed = store.get(location);
        int length = PART.open(sealed, location).remaining();
        if (!name.endsWith(checksumOf(sealed))) {
            throw new DamagedObjectException(location, "it holds another part of a checkpoint");
        }
        return StoredForm.decompressed(sealed, length);
    }

    private static String checksumOf(byte[] sealed) {
        return HexFormat.of().formatHex(sealed, sealed.length - Integer.BYTES, sealed.length);
    }

    /** It compresses as it goes, since a plain part and its copies would take four times its size. */
    private final class Cutter extends OutputStream {
        final List<String> names = new ArrayList<>();
        private final ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        private final String prefix;
        private final LongConsumer written;
        private @Nullable OutputStream compressor;
        private long plainBytes;

        Cutter(String prefix, LongConsumer written) {
            this.prefix = prefix;
            this.written = written;
        }

        void take(Object value) {
            StoredForm.write(value, this);
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            if (plainBytes >= partBytes) {
                endPart();
            }
            if (compressor == null) {
                compressor = new ZstdOutputStreamNoFinalizer(
                        compressed, RecyclingBufferPool.INSTANCE, StoredForm.COMPRESSION_LEVEL);
            }
            compressor.write(bytes, offset, length);
            plainBytes += length;
        }

        byte[] frame() {
            endFrame();
            return compressed.toByteArray();
        }

        /** It frees the compressor's native memory. */
        void endFrame() {
            try (OutputStream _ = compressor) {
                compressor = null;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        void endPart() {
            byte[] sealed = PART.seal(frame());
            names.add(prefix + "-" + names.size() + "-" + checksumOf(sealed));
            putWhole(store, locations.apply(names.getLast()), sealed);
            written.accept(sealed.length);
            compressed.reset();
            plainBytes = 0;
        }
    }

    /** Unlike a {@link java.io.SequenceInputStream}, it does not fetch the parts that are left when it is closed. */
    private final class Joiner extends InputStream {
        private final Iterator<String> left;
        private InputStream part = nullInputStream();

        Joiner(Iterator<String> names) {
            this.left = names;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            int read = part.read(bytes, offset, length);
            while (read < 0 && left.hasNext()) {
                part.close();
                part = open(left.next());
                read = part.read(bytes, offset, length);
            }
            return read;
        }

        @Override
        public void close() throws IOException {
            part.close();
        }
    }
}
