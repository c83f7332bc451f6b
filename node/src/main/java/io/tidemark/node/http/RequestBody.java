package io.tidemark.node.http;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A request's body, counted against its limits as it arrives, because a chunked one states no size. */
final class RequestBody extends InputStream {
    private final InputStream source;
    private final Admission.Ticket ticket;
    private long bytesRead;
    private volatile boolean ended;
    private @Nullable TidemarkException failure;

    RequestBody(InputStream source, Admission.Ticket ticket) {
        this.source = source;
        this.ticket = ticket;
    }

    @Override
    public int read() {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) {
        if (failure == null) {
            try {
                int count = ticket.pace.transfer(() -> source.read(target, offset, length));
                bytesRead += Math.max(count, 0);
                ended = count < 0;
                ticket.allowBody(bytesRead);
                return count;
            } catch (IOException e) {
                failure = ErrorCode.INVALID.error("Cannot read the request's body: " + e.getMessage(), e);
            } catch (TidemarkException e) {
                failure = e;
            }
        }
        throw failure;
    }

    /** As {@link #readAllBytes}, which takes a buffer of 16 KB for the shortest body. The length is -1 if none was stated. */
    byte[] readAll(long statedLength) throws IOException {
        return statedLength < 0 || statedLength >= Integer.MAX_VALUE
                ? readAllBytes()
                : readNBytes((int) statedLength + 1);
    }

    boolean hasEnded() {
        return ended;
    }

    void discardRest() {
        if (read() >= 0) {
            byte[] buffer = new byte[8192];
            while (read(buffer, 0, buffer.length) >= 0) {}
        }
    }

    /** Why reading stopped. Parsers may report it as bad input of their own kind. */
    Optional<TidemarkException> failure() {
        return Optional.ofNullable(failure);
    }
}
