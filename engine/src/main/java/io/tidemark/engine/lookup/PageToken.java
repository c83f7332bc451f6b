package io.tidemark.engine.lookup;

import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;

/** Where the next page starts. {@code query} notices a token that is brought to another table, index or condition. */
record PageToken(long instant, long lastAddress, int query) {
    private static final Envelope ENVELOPE = new Envelope("TMKP", 1);
    private static final int BYTES = 2 * Long.BYTES + Integer.BYTES;

    static PageToken parse(String text) {
        try {
            ByteBuffer body = ENVELOPE.open(Base64.getUrlDecoder().decode(text), "the page token");
            return new PageToken(body.getLong(), body.getLong(), body.getInt());
        } catch (RuntimeException e) {
            throw ErrorCode.INVALID.error("Invalid \"after\": pass the \"next\" of the previous page unchanged", e);
        }
    }

    String text() {
        ByteBuffer body = ByteBuffer.allocate(BYTES).order(ByteOrder.LITTLE_ENDIAN);
        body.putLong(instant).putLong(lastAddress).putInt(query);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(ENVELOPE.seal(body.array()));
    }
}
