package io.tidemark.node.http;

import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Response;

/**
 * A reply's body. Its start is held back, so that a small reply takes one write and an early failure is an ordinary
 * error. Closing it does nothing: only {@link #complete} ends a reply, so a failed one never looks whole.
 */
final class ReplyBody extends OutputStream {
    private static final int CHUNK_BYTES = 256 << 10;

    private final Response response;
    private final Admission.Ticket ticket;
    private byte[] held = new byte[1024];
    private int heldBytes;
    private long totalBytes;
    private boolean taken;
    private boolean preempted;

    ReplyBody(Response response, Admission.Ticket ticket) {
        this.ticket = ticket;
        this.response = response;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        totalBytes += length;
        for (int done = 0; done < length; ) {
            if (heldBytes == CHUNK_BYTES) {
                push();
            }
            int count = Math.min(length - done, CHUNK_BYTES - heldBytes);
            if (heldBytes + count > held.length) {
                held = Arrays.copyOf(held, Math.min(CHUNK_BYTES, 2 * (heldBytes + count)));
            }
            System.arraycopy(bytes, offset + done, held, heldBytes, count);
            heldBytes += count;
            done += count;
        }
    }

    long totalBytes() {
        return totalBytes;
    }

    /** Lets another thread answer in the route's place, unless the route has begun to send or has ended. */
    synchronized void preempt(Runnable answer) {
        if (!taken) {
            taken = true;
            preempted = true;
            answer.run();
        }
    }

    synchronized boolean wasPreempted() {
        return preempted;
    }

    /** For the route's changes to the status and the headers. */
    synchronized void edit(Runnable change) {
        if (!preempted) {
            change.run();
        }
    }

    /** Keeps the response for the route. Throws if it has been {@linkplain #preempt preempted}. */
    synchronized void take() throws EofException {
        taken = true;
        if (preempted) {
            throw new EofException("The request has been answered already");
        }
    }

    /** Sends what is held, with more to come. */
    void push() throws IOException {
        take();
        if (!response.isCommitted() && !response.getHeaders().contains(HttpHeader.CONTENT_LENGTH)) {
            if (response.getRequest().getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_0) {
                throw ErrorCode.INVALID.error(
                        "Cannot stream a reply over HTTP/1.0, where one that is cut short looks whole. Use HTTP/1.1.");
            }
            // Without this, a client that asks for "Connection: close" gets a body that ends when the connection does.
            response.getHeaders().put(HttpHeader.TRANSFER_ENCODING, HttpHeaderValue.CHUNKED);
        }
        send(false);
    }

    void complete() throws IOException {
        take();
        send(true);
    }

    private void send(boolean last) throws IOException {
        ticket.pace.transfer(() -> {
            Content.Sink.write(response, last, ByteBuffer.wrap(held, 0, heldBytes));
            return heldBytes;
        });
        heldBytes = 0;
        ticket.noteProgress();
    }
}
