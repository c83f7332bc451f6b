package io.tidemark.engine.lookup;

import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.liveness.Address;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Where the next page starts.
 *
 * @param query notices a token that is brought to another table, index or condition
 * @param lastKey of the last row's entry, or null if the rows come in address order
 */
@SuppressWarnings("ArrayRecordComponent")
record PageToken(long instant, long lastAddress, int query, byte @Nullable [] lastKey) {
    private static final Envelope BY_ADDRESS = new Envelope("TMKP", 1);
    private static final Envelope BY_ENTRY = new Envelope("TMKP", 2);
    private static final int BYTES = 2 * Long.BYTES + Integer.BYTES;

    static PageToken first(long instant, int query, boolean inIndexOrder) {
        return new PageToken(instant, Address.BEFORE_ALL, query, inIndexOrder ? new byte[0] : null);
    }

    static PageToken parse(String text) {
        try {
            byte[] sealed = Base64.getUrlDecoder().decode(text);
            Envelope version = Envelope.versionOf(sealed, BY_ADDRESS, BY_ENTRY);
            ByteBuffer body = version.open(sealed, "the page token");
            byte[] key = new byte[body.remaining() - BYTES];
            body.get(body.position() + BYTES, key);
            return new PageToken(body.getLong(), body.getLong(), body.getInt(), version.equals(BY_ENTRY) ? key : null);
        } catch (RuntimeException e) {
            throw ErrorCode.INVALID.error("Invalid \"after\": pass the \"next\" of the previous page unchanged", e);
        }
    }

    /** Where the same answer goes on after that row, or here if there is none. */
    PageToken after(@Nullable Row last) {
        return last == null ? this : new PageToken(instant, last.address(), query, last.entryKey());
    }

    String text() {
        byte[] key = lastKey == null ? new byte[0] : lastKey;
        ByteBuffer body = ByteBuffer.allocate(BYTES + key.length).order(ByteOrder.LITTLE_ENDIAN);
        body.putLong(instant).putLong(lastAddress).putInt(query).put(key);
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString((lastKey == null ? BY_ADDRESS : BY_ENTRY).seal(body.array()));
    }
}
