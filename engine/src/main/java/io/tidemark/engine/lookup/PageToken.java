package io.tidemark.engine.lookup;

import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.TableState;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where the next page starts.
 *
 * @param query notices a token that is brought to another table, index or condition
 * @param history gives the instant's {@link SnapshotIds#fingerprintAt fingerprint}, or {@link #ANY_HISTORY}
 * @param lastKey of the last row's entry, or null if the rows come in address order
 * @param keyLeftOut it was too long for a token, so it must be read from the row
 */
@SuppressWarnings("ArrayRecordComponent")
record PageToken(
        long instant,
        LongSupplier history,
        long lastAddress,
        int query,
        byte @Nullable [] lastKey,
        boolean keyLeftOut) {
    private static final Envelope BY_ADDRESS = new Envelope("TMKP", 1);
    private static final Envelope BY_ENTRY = new Envelope("TMKP", 2);
    private static final Envelope BY_ENTRY_OF_ROW = new Envelope("TMKP", 3);
    private static final Envelope BY_ENTRY_IN_HISTORY = new Envelope("TMKP", 4);
    private static final long ANY_HISTORY = 0;
    /** A token has to fit a command line and a request, and included values have no limit. */
    private static final int MOST_KEY_BYTES = 4 << 10;

    private static final String CHANGED = "Invalid \"after\": pass the \"next\" of the previous page unchanged";
    private static final int BYTES = 2 * Long.BYTES + Integer.BYTES;

    static PageToken first(TableState state, long instant, int query, boolean inIndexOrder) {
        // Most answers have one page, and never need it.
        LongSupplier history = () -> SnapshotIds.fingerprintAt(state, SnapshotInstants.resolve(state, instant));
        return new PageToken(instant, history, Address.BEFORE_ALL, query, inIndexOrder ? new byte[0] : null, false);
    }

    static PageToken parse(String text) {
        try {
            byte[] sealed = Base64.getUrlDecoder().decode(text);
            Envelope version = Envelope.versionOf(sealed, BY_ADDRESS, BY_ENTRY_OF_ROW, BY_ENTRY_IN_HISTORY, BY_ENTRY);
            ByteBuffer body = version.open(sealed, "the page token");
            long instant = body.getLong();
            long lastAddress = body.getLong();
            int query = body.getInt();
            long history = version.equals(BY_ENTRY) || !body.hasRemaining() ? ANY_HISTORY : body.getLong();
            byte[] key = new byte[body.remaining()];
            body.get(key);
            return new PageToken(
                    instant,
                    () -> history,
                    lastAddress,
                    query,
                    version.equals(BY_ADDRESS) ? null : key,
                    version.equals(BY_ENTRY_OF_ROW));
        } catch (RuntimeException e) {
            throw ErrorCode.INVALID.error(CHANGED, e);
        }
    }

    void checkHistory(TableState state) {
        long history = this.history.getAsLong();
        if (history != ANY_HISTORY
                && history != SnapshotIds.fingerprintAt(state, SnapshotInstants.resolve(state, instant))) {
            throw ErrorCode.EXPIRED.error("Cannot go on at instant " + instant + ": table '" + state.name()
                    + "' was restored from a backup since the first page. Read it from the start.");
        }
    }

    /** Where the same answer goes on after that row, or here if there is none. */
    PageToken after(@Nullable Row last) {
        return last == null ? this : new PageToken(instant, history, last.address(), query, last.entryKey(), false);
    }

    /** For an answer in the index's order. */
    Entry lastEntry(TableView view, FirstMatches matches) {
        if (!keyLeftOut) {
            return new Entry(Objects.requireNonNull(lastKey), lastAddress);
        }
        int position = Address.position(lastAddress);
        DataFile file = view.file(Address.fileId(lastAddress));
        if (file == null || position >= file.rows()) {
            throw ErrorCode.INVALID.error(CHANGED);
        }
        byte[] key = matches.firstOf(view.readers().parquet().open(file.source()), position)
                .orElseThrow(() -> ErrorCode.INVALID.error(CHANGED));
        return new Entry(key, lastAddress);
    }

    String text() {
        long history = this.history.getAsLong();
        boolean tooLong = keyLeftOut || (lastKey != null && lastKey.length > MOST_KEY_BYTES);
        Envelope withKey = history == ANY_HISTORY ? BY_ENTRY : BY_ENTRY_IN_HISTORY;
        Envelope version = lastKey == null ? BY_ADDRESS : tooLong ? BY_ENTRY_OF_ROW : withKey;
        byte[] key = lastKey == null || tooLong ? new byte[0] : lastKey;
        ByteBuffer body = ByteBuffer.allocate(BYTES + (history == ANY_HISTORY ? 0 : Long.BYTES) + key.length)
                .order(ByteOrder.LITTLE_ENDIAN);
        body.putLong(instant).putLong(lastAddress).putInt(query);
        if (history != ANY_HISTORY) {
            body.putLong(history);
        }
        body.put(key);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(version.seal(body.array()));
    }
}
