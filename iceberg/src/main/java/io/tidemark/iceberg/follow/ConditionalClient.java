package io.tidemark.iceberg.follow;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.rest.ErrorHandler;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.RESTRequest;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.auth.AuthSession;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.apache.iceberg.rest.responses.LoadTableResponse;

/**
 * Sends a {@link MetadataLoad}'s ETag. Iceberg's catalog sends one only for a table whose whole metadata it keeps, so it is shown
 * none.
 */
record ConditionalClient(RESTClient inner) implements RESTClient {
    private static final int TOO_MANY_REQUESTS = 429;

    /** The catalog works, and wants fewer requests. */
    static final class Throttled extends RESTException {
        Throttled(ErrorResponse refusal) {
            super("Too many requests: %s", refusal.message());
        }
    }

    @Override
    public <T extends RESTResponse> T get(
            String path,
            Map<String, String> query,
            Class<T> type,
            Map<String, String> headers,
            Consumer<ErrorResponse> onError,
            Consumer<Map<String, String>> onHeaders) {
        if (type != LoadTableResponse.class) {
            return inner.get(path, query, type, headers, tellingThrottles(onError), onHeaders);
        }
        if (!(MetadataLoad.current().filter(MetadataLoad::beginFirstRequest).orElse(null)
                instanceof MetadataLoad load)) {
            return get(path, query, type, headers, onError);
        }
        Map<String, String> conditional = new HashMap<>(headers);
        if (load.tagToSkip() instanceof String tag) {
            conditional.put("If-None-Match", tag);
        }
        T reply = inner.get(
                path,
                query,
                type,
                conditional,
                tellingThrottles(onError),
                replied -> load.noteTag(replied.get("ETag")));
        if (reply == null && load.tagToSkip() != null) {
            throw load.endAsUnchanged();
        }
        return reply;
    }

    @Override
    public <T extends RESTResponse> T get(
            String path,
            Map<String, String> query,
            Class<T> type,
            Map<String, String> headers,
            Consumer<ErrorResponse> onError) {
        return inner.get(path, query, type, headers, tellingThrottles(onError));
    }

    private static Consumer<ErrorResponse> tellingThrottles(Consumer<ErrorResponse> onError) {
        return !(onError instanceof ErrorHandler handler)
                ? onError
                : new ErrorHandler() {
                    @Override
                    public ErrorResponse parseResponse(int code, String json) {
                        return handler.parseResponse(code, json);
                    }

                    @Override
                    public void accept(ErrorResponse error) {
                        if (error.code() == TOO_MANY_REQUESTS) {
                            throw new Throttled(error);
                        }
                        handler.accept(error);
                    }
                };
    }

    @Override
    public void head(String path, Map<String, String> headers, Consumer<ErrorResponse> onError) {
        inner.head(path, headers, onError);
    }

    @Override
    public <T extends RESTResponse> T delete(
            String path, Class<T> type, Map<String, String> headers, Consumer<ErrorResponse> onError) {
        return inner.delete(path, type, headers, onError);
    }

    @Override
    public <T extends RESTResponse> T post(
            String path,
            RESTRequest body,
            Class<T> type,
            Map<String, String> headers,
            Consumer<ErrorResponse> onError) {
        return inner.post(path, body, type, headers, onError);
    }

    @Override
    public <T extends RESTResponse> T postForm(
            String path,
            Map<String, String> form,
            Class<T> type,
            Map<String, String> headers,
            Consumer<ErrorResponse> onError) {
        return inner.postForm(path, form, type, headers, onError);
    }

    @Override
    public RESTClient withAuthSession(AuthSession session) {
        return new ConditionalClient(inner.withAuthSession(session));
    }

    @Override
    public void close() throws IOException {
        inner.close();
    }
}
