package io.tidemark.bench.rig;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.commons.io.IOUtils;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.ParseException;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.io.entity.InputStreamEntity;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.io.CloseMode;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/** Passes requests on to a MinIO, letter for letter. */
final class MinioRelay implements Backend {
    private static final int BUFFER_BYTES = 128 << 10;
    private static final Set<String> OF_ONE_HOP = Set.of("connection", "content-length", "expect", "transfer-encoding");

    private final HttpHost minio;
    private final CloseableHttpClient client = HttpClients.custom()
            .setConnectionManager(PoolingHttpClientConnectionManagerBuilder.create()
                    .setMaxConnTotal(S3Gateway.MOST_REQUESTS)
                    .setMaxConnPerRoute(S3Gateway.MOST_REQUESTS)
                    .build())
            // MinIO hangs up after it has refused a put, and does not say so.
            .setConnectionReuseStrategy((request, reply, context) ->
                    (request.getMethod().equals("GET") || reply.getCode() < HttpStatus.BAD_REQUEST_400)
                            && DefaultConnectionReuseStrategy.INSTANCE.keepAlive(request, reply, context))
            .disableAutomaticRetries()
            .disableContentCompression()
            .build();

    MinioRelay(URI minio) {
        this.minio = HttpHost.create(minio);
    }

    @Override
    public void answer(Request request, Response response, OutputStream body, UnaryOperator<String> mendListing)
            throws IOException {
        boolean listing = Request.extractQueryParameters(request).getValue("prefix") != null;
        BasicClassicHttpRequest relayed = new BasicClassicHttpRequest(
                request.getMethod(), minio, request.getHttpURI().getPathQuery());
        for (HttpField header : request.getHeaders()) {
            if (!OF_ONE_HOP.contains(header.getLowerCaseName())) {
                relayed.addHeader(header.getName(), header.getValue());
            }
        }
        if (request.getHeaders().contains(HttpHeader.CONTENT_LENGTH)) {
            relayed.setEntity(new InputStreamEntity(Content.Source.asInputStream(request), request.getLength(), null));
        }
        try (ClassicHttpResponse reply = client.executeOpen(minio, relayed, null)) {
            response.setStatus(reply.getCode());
            for (Header header : reply.getHeaders()) {
                String name = header.getName().toLowerCase(Locale.ROOT);
                if (!OF_ONE_HOP.contains(name) || (name.equals("content-length") && !listing)) {
                    response.getHeaders().put(header.getName(), header.getValue());
                }
            }
            if (reply.getEntity() == null) {
                return;
            }
            if (listing) {
                String page = EntityUtils.toString(reply.getEntity(), StandardCharsets.UTF_8);
                body.write(mendListing.apply(page).getBytes(StandardCharsets.UTF_8));
            } else {
                IOUtils.copy(reply.getEntity().getContent(), body, BUFFER_BYTES);
            }
        } catch (ParseException e) {
            throw new IOException(e);
        }
    }

    @Override
    public void close() {
        client.close(CloseMode.IMMEDIATE);
    }
}
