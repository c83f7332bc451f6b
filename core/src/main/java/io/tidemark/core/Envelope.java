package io.tidemark.core;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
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

    /** Whether the bytes claim to be of this kind. */
    public boolean begins(byte[] sealed) {
        return sealed.length >= OVERHEAD_BYTES
                && magic.equals(new String(sealed, 0, magic.length(), StandardCharsets.US_ASCII));
    }

    /** Checks the bytes and returns a little-endian view of the body. */
    public ByteBuffer open(byte[] sealed, String location) {
        int end = sealed.length - Integer.BYTES;
        if (!begins(sealed)) {
            throw new DamagedObjectException(location, "it does not start with " + magic);
        }
        ByteBuffer bytes = ByteBuffer.wrap(sealed).order(ByteOrder.LITTLE_ENDIAN);
        if (!isIntact(sealed)) {
            throw new DamagedObjectException(location, "its checksum does not match");
        }
        int found = Byte.toUnsignedInt(sealed[magic.length()]);
        if (found != version) {
            throw ErrorCode.INTERNAL.error("Cannot read " + location + ": it has format version " + found
                    + " and this release reads version " + version + ". Upgrade Tidemark.");
        }
        return bytes.slice(HEADER_BYTES, end - HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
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
