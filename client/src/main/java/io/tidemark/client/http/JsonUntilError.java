package io.tidemark.client.http;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A JSON answer is one line. A server that fails half-way sends its error on a second line, and cuts the connection. */
final class JsonUntilError extends InputStream {
    private final Reply reply;
    private @Nullable ByteArrayOutputStream secondLine;
    private boolean ended;

    JsonUntilError(Reply reply) {
        this.reply = reply;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        if (ended) {
            return -1;
        }
        if (secondLine == null) {
            int count = reply.read(target, offset, length);
            int kept = 0;
            while (kept < count && target[offset + kept] != '\n') {
                kept++;
            }
            if (kept >= count) {
                return count;
            }
            secondLine = new ByteArrayOutputStream();
            secondLine.write(target, offset + kept + 1, count - kept - 1);
            if (kept > 0) {
                return kept;
            }
        }
        requireEnd(secondLine);
        ended = true;
        target[offset] = '\n';
        return 1;
    }

    /** An {@link IOException} lets another server go on. */
    private void requireEnd(ByteArrayOutputStream rest) throws IOException {
        try {
            for (int next; rest.size() < Servers.MAX_ERROR_BYTES && (next = reply.read()) >= 0; ) {
                rest.write(next);
            }
        } catch (IOException cut) {
            if (rest.size() == 0) {
                throw cut;
            }
        }
        if (rest.size() > 0) {
            reply.close();
            Optional<TidemarkException> error = Servers.errorIn(rest.toByteArray());
            if (error.isPresent() && error.get().code() != ErrorCode.UNAVAILABLE) {
                throw error.get();
            }
            throw new IOException(error.map(Throwable::getMessage).orElse("the reply goes on after its end"));
        }
    }
}
