package io.tidemark.timeline.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.github.luben.zstd.Zstd;
import io.tidemark.core.Envelope;
import io.tidemark.timeline.change.Change;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The start of a {@link Batch} that holds one large change, encoded before the table's lock. The batch's other fields follow in a
 * second zstd frame, and the two read as one Smile object. None of their names repeats, so none is a reference into the first frame.
 */
final class EncodedChange {
    /** Smile's header, and the start of the object. */
    private static final int OPENING_BYTES = 5;

    private record Start(List<Change> changes) {}

    private record Rest(
            String token,
            String previousToken,
            long timeMillis,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
            Map<Integer, String> callers) {}

    private final byte[] frame;

    /** Throws unless the change can be read back. Null for a small one, which will share a batch. */
    static @Nullable EncodedChange prove(Change change) {
        byte[] start = Smile.write(new Start(List.of(change)));
        Smile.requireReadable(start, Start.class);
        return change.large() ? new EncodedChange(start) : null;
    }

    private EncodedChange(byte[] start) {
        // Without its last byte, the object stays open.
        frame = Zstd.compress(Arrays.copyOf(start, start.length - 1), StoredForm.COMPRESSION_LEVEL);
    }

    byte[] seal(Envelope envelope, Batch batch) {
        byte[] rest = Smile.write(new Rest(batch.token(), batch.previousToken(), batch.timeMillis(), batch.callers()));
        byte[] last = Zstd.compress(Arrays.copyOfRange(rest, OPENING_BYTES, rest.length), StoredForm.COMPRESSION_LEVEL);
        return envelope.seal(frame.length + last.length, body -> body.put(frame).put(last));
    }
}
