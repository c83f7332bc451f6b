package io.tidemark.node.http;

import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.internal.HttpConnection;

/**
 * Connections that just close if their client leaves within a request's head. Jetty would start a thread outside its pool
 * to send each of them a 400, and thousands leave together when a balancer dies.
 */
final class QuietlyClosingConnections extends HttpConnectionFactory {
    QuietlyClosingConnections(HttpConfiguration http) {
        super(http);
    }

    @Override
    public Connection newConnection(Connector connector, EndPoint socket) {
        HttpConnection connection = new HttpConnection(getHttpConfiguration(), connector, socket) {
            @Override
            protected RequestHandler newRequestHandler() {
                return new RequestHandler() {
                    @Override
                    public void badMessage(HttpException failure) {
                        if (getParser().isAtEOF()) {
                            getEndPoint().close();
                        } else {
                            super.badMessage(failure);
                        }
                    }
                };
            }
        };
        connection.setTransferEncodingChunkMaxLength(getTransferEncodingChunkMaxLength());
        return configure(connection, connector, socket);
    }
}
