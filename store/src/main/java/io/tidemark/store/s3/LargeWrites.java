package io.tidemark.store.s3;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.hc.client5.http.HttpRoute;
import org.apache.hc.client5.http.impl.DefaultSchemePortResolver;
import org.apache.hc.client5.http.impl.routing.DefaultRoutePlanner;
import org.apache.hc.client5.http.routing.HttpRoutePlanner;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.io.entity.HttpEntityWrapper;
import org.apache.hc.core5.http.protocol.HttpContext;

/**
 * Has large bodies sent in large writes. The SDK's client makes a system call, and mostly a packet, of every 8 KB. It has no setting
 * for that, and the planner of routes is the only one of its hooks that is given the request.
 */
final class LargeWrites implements HttpRoutePlanner {
    /** The most that Java hands a socket at once. */
    private static final int WRITE_BYTES = 128 << 10;

    private static long next;
    private final HttpRoutePlanner direct = new DefaultRoutePlanner(DefaultSchemePortResolver.INSTANCE);

    @Override
    public HttpRoute determineRoute(HttpHost target, HttpContext context) throws HttpException {
        return direct.determineRoute(target, context);
    }

    @Override
    public HttpRoute determineRoute(HttpHost target, HttpRequest request, HttpContext context) throws HttpException {
        if (request instanceof ClassicHttpRequest sent
                && sent.getEntity() != null
                && sent.getEntity().getContentLength() > WRITE_BYTES) {
            sent.setEntity(new HttpEntityWrapper(sent.getEntity()) {
                @Override
                public void writeTo(OutputStream socket) throws IOException {
                    OutputStream gathered = new BufferedOutputStream(io.tidemark.core.Trace.paces() ? new java.io.FilterOutputStream(socket) {
                        @Override
                        public void write(byte[] bytes, int offset, int length) throws IOException {
                            long wait;
                            synchronized (LargeWrites.class) {
                                long now = System.nanoTime();
                                next = Math.max(next, now - 500_000) + length * 5L;
                                wait = next - now;
                            }
                            java.util.concurrent.locks.LockSupport.parkNanos(wait);
                            out.write(bytes, offset, length);
                        }
                    } : socket, WRITE_BYTES);
                    super.writeTo(gathered);
                    gathered.flush();
                }
            });
        }
        return direct.determineRoute(target, request, context);
    }
}
