package io.tidemark.core;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Gives stored bytes a kind, a version and a checksum.
 *
 * <pre>envelope = magic:4 version:u8 body crc32c:u32le</pre>
 */
public record Envelope(String magic, int version) {
    public static final int HEADER_BYTES = 5;
    public static final int OVERHEAD_BYTES = HEADER_BYTES + Integer.BYTES;

    /** The one whose version the bytes claim, or else the last, whose {@link #open} then says what is wrong. */
    public static Envelope versionOf(byte[] sealed, Envelope... versions) {
        for (Envelope envelope : versions) {
            if (sealed.length >= HEADER_BYTES && sealed[HEADER_BYTES - 1] == envelope.version) {
                return envelope;
            }
        }
        return versions[versions.length - 1];
    }

    public byte[] seal(byte[] body) {
        return seal(body.length, target -> target.put(body));
    }

    /** Spares a copy of the body, which {@code writeBody} puts, whole, into a little-endian buffer. */
    public byte[] seal(int bodyLength, Consumer<ByteBuffer> writeBody) {
        ByteBuffer sealed =
                ByteBuffer.allocate(Math.addExact(bodyLength, OVERHEAD_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
        writeBody.accept(sealed.put(magic.getBytes(StandardCharsets.US_ASCII)).put((byte) version));
        return sealed.putInt(checksum(sealed.array(), 0, sealed.position())).array();
    }

    /** For a body that is too long to hold. {@code writeBody} hands it over in pieces. */
    public void sealInto(Consumer<byte[]> target, Consumer<Consumer<byte[]>> writeBody) {
        CRC32C crc = new CRC32C();
        Consumer<byte[]> summed = target.andThen(crc::update);
        summed.accept(Arrays.copyOf(seal(new byte[0]), HEADER_BYTES));
        writeBody.accept(summed);
        target.accept(ByteBuffer.allocate(Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt((int) crc.getValue())
                .array());
    }

    /** Whether the bytes claim to be of this kind. */
    public boolean begins(byte[] sealed) {
        return sealed.length >= OVERHEAD_BYTES
                && magic.equals(new String(sealed, 0, magic.length(), StandardCharsets.US_ASCII));
    }

    /** Checks the bytes and returns a little-endian view of the body. */
    public ByteBuffer open(byte[] sealed, String location) {
        check(sealed, isIntact(sealed), location);
        return ByteBuffer.wrap(sealed)
                .slice(HEADER_BYTES, sealed.length - OVERHEAD_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Sealed bytes that are too many to hold. */
    public interface Source {
        void read(long offset, int length, byte[] target, int targetOffset);
    }

    /**
     * Shows the body through a window. What the reader leaves of one begins the next, and it is told which is the last. The
     * bytes have been checked only once this returns.
     */
    public void openInWindows(
            Source source, long length, int windowBytes, String location, BiConsumer<ByteBuffer, Boolean> reader) {
        ByteBuffer window = ByteBuffer.allocate(windowBytes).order(ByteOrder.LITTLE_ENDIAN);
        CRC32C crc = new CRC32C();
        byte[] start = new byte[OVERHEAD_BYTES];
        long end = length - Integer.BYTES;
        for (long offset = 0; offset < end; ) {
            int kept = window.position();
            int count = (int) Math.min(window.remaining() - Integer.BYTES, end - offset);
            boolean last = offset + count == end;
            source.read(offset, last ? count + Integer.BYTES : count, window.array(), kept);
            crc.update(window.array(), kept, count);
            if (offset == 0) {
                window.get(0, start);
            }
            if (last) {
                check(start, window.getInt(kept + count) == (int) crc.getValue(), location);
            }
            if (begins(start) && start[HEADER_BYTES - 1] == version) {
                reader.accept(window.limit(kept + count).position(offset == 0 ? HEADER_BYTES : 0), last);
                window.compact();
            }
            offset += count;
        }
    }

    private void check(byte[] start, boolean intact, String location) {
        if (!begins(start)) {
            throw new DamagedObjectException(location, "it does not start with " + magic);
        }
        if (!intact) {
            throw new DamagedObjectException(location, "its checksum does not match");
        }
        int found = Byte.toUnsignedInt(start[magic.length()]);
        if (found != version) {
            throw ErrorCode.INTERNAL.error("Cannot read " + location + ": it has format version " + found
                    + " and this release reads version " + version + ". Upgrade Tidemark.");
        }
    }

    /** Whether the checksum of an envelope of any kind matches. */
    public static boolean isIntact(byte[] sealed) {
        int end = sealed.length - Integer.BYTES;
        return sealed.length >= OVERHEAD_BYTES
                && ByteBuffer.wrap(sealed).order(ByteOrder.LITTLE_ENDIAN).getInt(end) == checksum(sealed, 0, end);
    }

    public static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
