package io.tidemark.client;

import java.io.IOException;
import java.io.OutputStream;

/** An answer in the media type that was asked for, such as {@code text/csv} or {@code application/vnd.apache.parquet}. */
public final class Download implements AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 16;

    private final ResumingReply reply;

    Download(ResumingReply reply) {
        this.reply = reply;
    }

    public long instant() {
        return reply.instant();
    }

    /** Throws {@code unavailable} if the answer is cut short, and {@link IOException} if the target fails. */
    public void transferTo(OutputStream target) throws IOException {
        byte[] buffer = new byte[BUFFER_BYTES];
        for (int count = read(buffer); count >= 0; count = read(buffer)) {
            target.write(buffer, 0, count);
        }
    }

    @Override
    public void close() {
        reply.close();
    }

    private int read(byte[] buffer) {
        try {
            return reply.read(buffer);
        } catch (IOException e) {
            throw reply.cutShort(e);
        }
    }
}
