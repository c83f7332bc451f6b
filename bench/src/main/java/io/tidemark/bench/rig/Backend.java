package io.tidemark.bench.rig;

import java.io.IOException;
import java.io.OutputStream;
import java.util.function.UnaryOperator;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/** What holds the objects behind a {@link S3Gateway}. */
interface Backend extends AutoCloseable {
    /** @param mendListing changes a page of a listing before it is sent */
    void answer(Request request, Response response, OutputStream body, UnaryOperator<String> mendListing)
            throws IOException;

    @Override
    void close();
}
