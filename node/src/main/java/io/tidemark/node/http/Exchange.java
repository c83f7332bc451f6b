package io.tidemark.node.http;

import io.tidemark.core.Deadline;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapAccount;
import io.tidemark.node.access.Access;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/** One request and its reply, as a route sees them. */
public final class Exchange {
    private static final List<String> ONLY_JSON = List.of(Json.MEDIA_TYPE);

    private final Request request;
    private final Response response;
    private final Map<String, String> pathParameters;
    private final Map<String, List<String>> query;
    private final Admission.Ticket ticket;
    private final RequestBody body;
    private final ReplyBody reply;
    private final AuthorizedRequest visit;

    Exchange(
            Response response,
            Map<String, String> pathParameters,
            Admission.Ticket ticket,
            RequestBody body,
            ReplyBody reply,
            AuthorizedRequest visit) {
        this.request = response.getRequest();
        this.response = response;
        this.pathParameters = pathParameters;
        this.query = Request.extractQueryParameters(request).toMultiMap();
        this.ticket = ticket;
        this.body = body;
        this.reply = reply;
        this.visit = visit;
    }

    /** For a request that needs more than its route does. Throws {@code forbidden}. */
    public void require(Access access) {
        visit.require(access);
    }

    public AuthorizedRequest visit() {
        return visit;
    }

    public String method() {
        return request.getMethod();
    }

    String clientAddress() {
        return Request.getRemoteAddr(request);
    }

    /** Lets a route that serves a whole protocol tell its requests apart in the metrics. */
    public void countUnder(String pathTemplate) {
        request.setAttribute(Dispatcher.ROUTE_NAME, method() + " " + pathTemplate);
    }

    public String rawPath() {
        return request.getHttpURI().getPath();
    }

    public String pathParameter(String name) {
        return Objects.requireNonNull(pathParameters.get(name), name);
    }

    public Set<String> queryNames() {
        return query.keySet();
    }

    /** For routes whose parameters each come once. */
    public Map<String, String> query() {
        return query.keySet().stream()
                .collect(Collectors.toMap(name -> name, name -> query(name).orElse("")));
    }

    /** Every value of a parameter that may be repeated. */
    public List<String> queryValues(String name) {
        return query.getOrDefault(name, List.of());
    }

    /** An empty parameter is absent. */
    public Optional<String> query(String name) {
        if (queryValues(name).size() > 1) {
            throw ErrorCode.INVALID.error("Invalid query: it gives '" + name + "' twice");
        }
        return queryValues(name).stream().filter(value -> !value.isEmpty()).findFirst();
    }

    public String requiredQuery(String name) {
        return query(name).orElseThrow(() -> ErrorCode.INVALID.error("Missing query parameter '" + name + "'"));
    }

    public Optional<Long> queryInteger(String name) {
        return query(name).map(text -> {
            if (!text.matches("[0-9]{1,18}")) {
                throw ErrorCode.INVALID.error("Invalid " + name + " '" + text + "': expected an integer of at least 0");
            }
            return Long.parseLong(text);
        });
    }

    public Optional<String> header(String name) {
        return Optional.ofNullable(request.getHeaders().get(name));
    }

    /** By lower-case name. */
    public Map<String, String> headers() {
        return headersOf(request);
    }

    static Map<String, String> headersOf(Request request) {
        return request.getHeaders().stream()
                .collect(Collectors.toMap(HttpField::getLowerCaseName, HttpField::getValue, (first, second) -> first));
    }

    /** The media types in {@code Accept}, best first. */
    public List<String> accepted() {
        List<String> given = request.getHeaders().getValuesList(HttpHeader.ACCEPT);
        return given.equals(ONLY_JSON) ? given : request.getHeaders().getQualityCSV(HttpHeader.ACCEPT);
    }

    public InputStream body() {
        return body;
    }

    /** Also claims the heap that parsing them takes. */
    public byte[] bodyBytes() {
        ticket.requireWholeBodies();
        try {
            byte[] bytes = body.readAll(request.getLength());
            ticket.allowParsing(bytes);
            return bytes;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The body as a JSON object with no fields but these. */
    public Fields fields(String... known) {
        return new Fields(Json.parse(bodyBytes()), List.of(known));
    }

    /** False once the client is known to have closed its connection, or has had an error. What is left of the body is lost. */
    public boolean clientWaiting() {
        body.discardRest();
        return !reply.wasPreempted() && ClientConnection.isOpen(request);
    }

    /** As {@link #clientWaiting}, but it loses nothing, and so cannot tell until the body has been read. Any thread may call it. */
    public boolean clientMayBeWaiting() {
        boolean hasBody = request.getLength() > 0 || request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING);
        return !reply.wasPreempted() && ((hasBody && !body.hasEnded()) || ClientConnection.isOpen(request));
    }

    /** Whether the request came so long after its connection was opened that its client may have given up and gone on. */
    public boolean heldUp() {
        return ClientConnection.heldUp(request);
    }

    /** Claims heap until the request ends. Throws {@code unavailable} if there is none. */
    public void reserveMemory(HeapAccount account, long bytes) {
        ticket.reserve(account, bytes, patience());
    }

    /** As {@link #reserveMemory}, for a need that is no estimate. Throws {@code too_large} if it can never be met. */
    public void requireMemoryForAnswer(long bytes) {
        ticket.allowAnswer(bytes, patience());
    }

    /** Exchanges its place in its lane for one among the reads that wait for a backlog. */
    public void stepAside() {
        ticket.stepAside();
    }

    /** Gives back what was reserved for reading, unless rows are being sent. The result takes it again. */
    public Runnable lendMemory() {
        return replyHasBegun()
                ? () -> {}
                : ticket.lend(List.of(HeapAccount.SEARCHES, HeapAccount.LARGE_READS), Deadline.LONGEST_IN_LINE);
    }

    /** Whether any of it has been sent, and not only written. */
    public boolean replyHasBegun() {
        return response.isCommitted();
    }

    /** A reply that has begun can no longer be a 503, so it waits its turn. */
    private Duration patience() {
        return response.isCommitted() ? Deadline.LONGEST_IN_LINE : Admission.PATIENCE;
    }

    /** As {@link #reserveMemory}, but it waits long, for clients that do not repeat a request. */
    public void awaitMemory(HeapAccount account, long bytes) {
        ticket.reserve(account, bytes, Deadline.LONGEST_IN_LINE);
    }

    /** Its sender would only send it again, so it waits for most of the time that a worker gives a report. */
    void awaitMemoryOfMessage(HeapAccount account, long bytes) {
        ticket.reserve(account, bytes, Admission.PATIENCE.multipliedBy(4));
    }

    public long sizeOf(HeapAccount account) {
        return ticket.sizeOf(account);
    }

    public void releaseMemory(HeapAccount account) {
        ticket.release(account);
    }

    /** Closes the connection if the request has long been waiting for its client. Any thread may call it. */
    public void cutIfStalled() {
        Admission.cutSlowest(List.of(ticket));
    }

    public long bytesStreamed() {
        return reply.totalBytes();
    }

    public void setStatus(int status) {
        reply.edit(() -> response.setStatus(status));
    }

    public void setHeader(String name, String value) {
        reply.edit(() -> response.getHeaders().put(name, value));
    }

    public void addCookie(String cookie) {
        reply.edit(() -> response.getHeaders().add(HttpHeader.SET_COOKIE, cookie));
    }

    public void sendJson(Object value) throws IOException {
        send(Json.MEDIA_TYPE, Json.bytes(value));
    }

    public void send(String mediaType, byte[] bytes) throws IOException {
        reply.edit(() -> response.getHeaders().put(HttpHeader.CONTENT_LENGTH, bytes.length));
        stream(mediaType).write(bytes);
    }

    /** A body of unknown length. Flushing and closing it do nothing. */
    public OutputStream stream(String mediaType) {
        reply.edit(() -> response.getHeaders().put(HttpHeader.CONTENT_TYPE, mediaType));
        return reply;
    }

    /** Sends what has been streamed so far. From then on a failure cuts the connection. */
    public void push() throws IOException {
        reply.push();
    }
}
