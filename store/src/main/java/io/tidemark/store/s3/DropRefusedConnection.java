package io.tidemark.store.s3;

import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.Abortable;

/**
 * Keeps the connection of a lost conditional put out of the pool. MinIO closes it without saying so, and a few such
 * connections would use up all the attempts of a later request.
 */
final class DropRefusedConnection implements ExecutionInterceptor {
    @Override
    public Optional<InputStream> modifyHttpResponseContent(
            Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
        if (context.httpResponse().statusCode() == S3Store.PRECONDITION_FAILED
                && context.responseBody().orElse(null) instanceof Abortable body) {
            body.abort();
            return Optional.of(InputStream.nullInputStream());
        }
        return context.responseBody();
    }
}
