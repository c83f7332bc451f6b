package io.tidemark.engine.lookup;

import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.timeline.state.DataFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where the next page starts.
 *
 * @param query notices a token that is brought to another table, index or condition
 * @param lastKey of the last row's entry, or null if the rows come in address order
 * @param keyLeftOut it was too long for a token, so it must be read from the row
 */
@SuppressWarnings("ArrayRecordComponent")
record PageToken(long instant, long lastAddress, int query, byte @Nullable [] lastKey, boolean keyLeftOut) {
    private static final Envelope BY_ADDRESS = new Envelope("TMKP", 1);
    private static final Envelope BY_ENTRY = new Envelope("TMKP", 2);
    private static final Envelope BY_ENTRY_OF_ROW = new Envelope("TMKP", 3);
    /** A token has to fit a command line and a request, and included values have no limit. */
    private static final int MOST_KEY_BYTES = 4 << 10;

    private static final String CHANGED = "Invalid \"after\": pass the \"next\" of the previous page unchanged";
    private static final int BYTES = 2 * Long.BYTES + Integer.BYTES;

    static PageToken first(long instant, int query, boolean inIndexOrder) {
        return new PageToken(instant, Address.BEFORE_ALL, query, inIndexOrder ? new byte[0] : null, false);
    }

    static PageToken parse(String text) {
        try {
            byte[] sealed = Base64.getUrlDecoder().decode(text);
            Envelope version = Envelope.versionOf(sealed, BY_ADDRESS, BY_ENTRY_OF_ROW, BY_ENTRY);
            ByteBuffer body = version.open(sealed, "the page token");
            byte[] key = new byte[body.remaining() - BYTES];
            body.get(body.position() + BYTES, key);
            return new PageToken(
                    body.getLong(),
                    body.getLong(),
                    body.getInt(),
                    version.equals(BY_ADDRESS) ? null : key,
                    version.equals(BY_ENTRY_OF_ROW));
        } catch (RuntimeException e) {
            throw ErrorCode.INVALID.error(CHANGED, e);
        }
    }

    /** Where the same answer goes on after that row, or here if there is none. */
    PageToken after(@Nullable Row last) {
        return last == null ? this : new PageToken(instant, last.address(), query, last.entryKey(), false);
    }

    /** For an answer in the index's order. */
    Entry lastEntry(TableView view, IndexSpec index) {
        if (!keyLeftOut) {
            return new Entry(Objects.requireNonNull(lastKey), lastAddress);
        }
        int position = Address.position(lastAddress);
        DataFile file = view.file(Address.fileId(lastAddress));
        if (file == null || position >= file.rows()) {
            throw ErrorCode.INVALID.error(CHANGED);
        }
        List<byte[]> keys = new ArrayList<>();
        index.entries(view.readers().parquet().open(file.source()))
                .run(
                        position,
                        position + 1,
                        batch -> batch.forEach(
                                position, (_, bytes, start, end) -> keys.add(Arrays.copyOfRange(bytes, start, end))));
        return new Entry(keys.getFirst(), lastAddress);
    }

    String text() {
        boolean tooLong = keyLeftOut || (lastKey != null && lastKey.length > MOST_KEY_BYTES);
        Envelope version = lastKey == null ? BY_ADDRESS : tooLong ? BY_ENTRY_OF_ROW : BY_ENTRY;
        byte[] key = lastKey == null || tooLong ? new byte[0] : lastKey;
        ByteBuffer body = ByteBuffer.allocate(BYTES + key.length).order(ByteOrder.LITTLE_ENDIAN);
        body.putLong(instant).putLong(lastAddress).putInt(query).put(key);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(version.seal(body.array()));
    }
}
