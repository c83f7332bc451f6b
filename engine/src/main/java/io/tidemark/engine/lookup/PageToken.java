package io.tidemark.engine.lookup;

import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.key.KeyHash;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.TableState;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Where the next page starts.
 *
 * @param query notices a token that is brought to another table, index or condition
 * @param history gives the instant's {@link SnapshotIds#fingerprintAt fingerprint} for a last address, or {@link #ANY_HISTORY}. Most answers
 *     have one page, and never need it.
 * @param lastKey of the last row's entry, or null if the rows come in address order
 * @param keyLeftOut it was too long for a token, so it must be read from the row
 */
@SuppressWarnings("ArrayRecordComponent")
record PageToken(
        long instant,
        LongUnaryOperator history,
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
        return new PageToken(
                instant,
                historyAt(state, instant),
                Address.BEFORE_ALL,
                query,
                inIndexOrder ? new byte[0] : null,
                false);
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
                    _ -> history,
                    lastAddress,
                    query,
                    version.equals(BY_ADDRESS) ? null : key,
                    version.equals(BY_ENTRY_OF_ROW));
        } catch (RuntimeException e) {
            throw ErrorCode.INVALID.error(CHANGED, e);
        }
    }

    /** The same token, for going on in this state. Throws {@code expired} if its instant had other rows when it was made. */
    PageToken checkedIn(TableState state) {
        long had = history.applyAsLong(lastAddress);
        if (had == ANY_HISTORY) {
            return this;
        }
        LongUnaryOperator now = historyAt(state, instant);
        if (had != now.applyAsLong(lastAddress)) {
            throw ErrorCode.EXPIRED.error("Cannot go on at instant " + instant + ": table '" + state.name()
                    + "' was restored from a backup since the first page. Read it from the start.");
        }
        return new PageToken(instant, now, lastAddress, query, lastKey, keyLeftOut);
    }

    PageToken withInstant(long other) {
        return new PageToken(other, history, lastAddress, query, lastKey, keyLeftOut);
    }

    /** For the instant at which a {@linkplain RenumberedReads renumbered} snapshot was recorded. Files from before its name keep their ids. */
    PageToken movedTo(TableState state, long recorded) {
        if (lastAddress == Address.BEFORE_ALL) {
            return withInstant(recorded);
        }
        long had = history.applyAsLong(lastAddress);
        LongUnaryOperator now = historyAt(state, recorded);
        LongStream newer = LongStream.iterate(state.files().nextId() - 1, id -> id >= 0, id -> id - 1)
                .takeWhile(id -> !(state.file(id) instanceof DataFile file) || file.addedAt() > instant)
                .map(id -> Address.of(id, Address.position(lastAddress)));
        long[] same = LongStream.concat(LongStream.of(lastAddress), newer)
                .filter(address -> now.applyAsLong(address) == had)
                .distinct()
                .toArray();
        if (same.length > 1) {
            throw ErrorCode.EXPIRED.error("Cannot go on at instant " + instant + ": the source of table '"
                    + state.name() + "' lists the last row's file twice. Read it from the start.");
        }
        return new PageToken(recorded, _ -> had, same.length == 0 ? lastAddress : same[0], query, lastKey, keyLeftOut);
    }

    /** A snapshot that reads can name may be recorded with other file ids, so its tokens tell their file. */
    private static LongUnaryOperator historyAt(TableState state, long instant) {
        return address -> {
            long at = SnapshotInstants.resolve(state, instant);
            long fingerprint = SnapshotIds.fingerprintAt(state, at);
            Map.Entry<Long, Snapshot> snapshot = state.snapshots().floorEntry(at);
            return address != Address.BEFORE_ALL
                            && snapshot != null
                            && snapshot.getValue().mayHaveBeenNamed()
                            && state.file(Address.fileId(address)) instanceof DataFile file
                            && file.visibleAt(at)
                    ? 1 | KeyHash.of((fingerprint + file.source().location()).getBytes(StandardCharsets.UTF_8))
                    : fingerprint;
        };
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
        long history = this.history.applyAsLong(lastAddress);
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
