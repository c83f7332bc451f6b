package io.tidemark.node.http;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.HttpStream;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.BufferUtil;

/** Looks for the end of a connection, which Jetty does not read while it handles a request. */
final class ClientConnection {
    private static final int LOOK_AHEAD_BYTES = 16 << 10;
    /** Ample for a TLS handshake between continents. */
    private static final long PROMPT_MILLIS = 2000;

    private ClientConnection() {}

    /** The request's body must have been read. */
    static boolean isOpen(Request request) {
        EndPoint socket = request.getConnectionMetaData().getConnection().getEndPoint();
        ByteBuffer ahead = BufferUtil.allocate(LOOK_AHEAD_BYTES);
        try {
            int count = socket.fill(ahead);
            if (count > 0) {
                closeAfterReply(request);
                count = socket.fill(ahead);
            }
            return count >= 0;
        } catch (IOException reset) {
            return false;
        }
    }

    /** A client that opens a connection for a request sends it at once. The age of a later one does not show. */
    static boolean heldUp(Request request) {
        Connection connection = request.getConnectionMetaData().getConnection();
        return connection.getMessagesIn() == 1
                && Request.getTimeStamp(request) - connection.getCreatedTimeStamp() > PROMPT_MILLIS;
    }

    /** Fails the read or write that the request is waiting for. */
    static void cut(Request request) {
        request.getConnectionMetaData()
                .getConnection()
                .getEndPoint()
                .close(new EofException("Its client stalled while others waited"));
    }

    /** The look took the start of a pipelined request, which HTTP has the client send again after such a reply. */
    private static void closeAfterReply(Request request) {
        request.addHttpStreamWrapper(stream -> new HttpStream.Wrapper(stream) {

            @Override
            public void prepareResponse(HttpFields.Mutable headers) {
                headers.put(HttpFields.CONNECTION_CLOSE);
                super.prepareResponse(headers);
            }

            /** The reply's head may have gone out before the look. */
            @Override
            public void succeeded() {
                request.getConnectionMetaData().getConnection().getEndPoint().shutdownOutput();
                super.succeeded();
            }
        });
    }
}
