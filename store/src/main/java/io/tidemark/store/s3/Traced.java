package io.tidemark.store.s3;

import io.tidemark.core.Trace;
import software.amazon.awssdk.core.interceptor.*;

final class Traced implements ExecutionInterceptor {
    private static final ExecutionAttribute<Long> START = new ExecutionAttribute<>("traceStart");

    @Override
    public void beforeTransmission(Context.BeforeTransmission context, ExecutionAttributes attributes) {
        attributes.putAttribute(START, System.nanoTime());
    }

    @Override
    public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
        Trace.note(
                attributes.getAttribute(SdkExecutionAttribute.OPERATION_NAME),
                context.httpRequest().encodedPath(),
                attributes.getAttribute(START),
                Long.parseLong(context.httpRequest().firstMatchingHeader("Content-Length").orElse("0"))
                        + Long.parseLong(context.httpRequest().method().name().equals("HEAD") ? "0" : context.httpResponse().firstMatchingHeader("Content-Length").orElse("0")),
                context.httpResponse().statusCode());
    }
}
