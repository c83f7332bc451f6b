package io.tidemark.bench.rig;

import java.util.List;
import java.util.Optional;
import org.eclipse.jetty.http.ByteRange;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/** The part of an object that a GET or a HEAD asks for. */
final class Ranges {
    private Ranges() {}

    /** Sets the reply's status and headers. Empty, with nothing set, if the object does not have the range. */
    static Optional<ByteRange> announce(Request request, Response response, long size, String etag) {
        ByteRange range = new ByteRange(0, size - 1);
        List<String> asked = request.getHeaders().getValuesList(HttpHeader.RANGE);
        if (!asked.isEmpty()) {
            List<ByteRange> ranges = size == 0 ? List.of() : ByteRange.parse(asked, size);
            if (ranges.isEmpty()) {
                return Optional.empty();
            }
            range = ranges.getFirst();
            response.setStatus(HttpStatus.PARTIAL_CONTENT_206);
            response.getHeaders().put(HttpHeader.CONTENT_RANGE, range.toHeaderValue(size));
        }
        response.getHeaders().put(HttpHeader.ETAG, '"' + etag + '"');
        response.getHeaders().put(HttpHeader.CONTENT_LENGTH, range.getLength());
        return Optional.of(range);
    }
}
