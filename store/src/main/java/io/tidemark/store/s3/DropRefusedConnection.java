package io.tidemark.store.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.Abortable;

/**
 * Keeps the connection of a lost conditional put out of the pool. MinIO closes it without saying so, and a few such
 * connections would use up all the attempts of a later request.
 */
final class DropRefusedConnection implements ExecutionInterceptor {
    private static final int PRECONDITION_FAILED = 412;

    @Override
    public Optional<InputStream> modifyHttpResponseContent(
            Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
        InputStream body = context.responseBody().orElse(null);
        if (context.httpResponse().statusCode() != PRECONDITION_FAILED || !(body instanceof Abortable connection)) {
            return context.responseBody();
        }
        // Reading past the body's last byte would give the connection back to the pool.
        int length = context.httpResponse()
                .firstMatchingHeader("Content-Length")
                .map(Integer::parseInt)
                .orElse(Integer.MAX_VALUE);
        try {
            return Optional.of(new ByteArrayInputStream(body.readNBytes(length)));
        } catch (IOException e) {
            throw RetryableException.create("the reply broke off: " + e.getMessage(), e);
        } finally {
            connection.abort();
        }
    }
}
