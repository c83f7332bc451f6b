package io.tidemark.store.s3;

import java.util.function.Supplier;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.HttpStatusCode;

/** Tells a caller of each 503 that its request meets, which the SDK's retries would hide. */
public final class Refusals implements ExecutionInterceptor {
    private static final ThreadLocal<Runnable> LISTENER = ThreadLocal.withInitial(() -> () -> {});

    public static <T> T heardBy(Runnable listener, Supplier<T> request) {
        LISTENER.set(listener);
        try {
            return request.get();
        } finally {
            LISTENER.remove();
        }
    }

    /** Of the request that this thread is making. */
    public static Runnable listener() {
        return LISTENER.get();
    }

    @Override
    public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
        if (context.httpResponse().statusCode() == HttpStatusCode.SERVICE_UNAVAILABLE) {
            listener().run();
        }
    }
}
