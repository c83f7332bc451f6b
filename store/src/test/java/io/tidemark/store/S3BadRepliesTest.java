package io.tidemark.store;

import static io.tidemark.store.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.s3.S3Address;
import io.tidemark.store.s3.S3Errors;
import io.tidemark.store.s3.S3Store;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Plays scripted replies from a local server. The last reply of a script repeats. */
@Tag("slow")
class S3BadRepliesTest {
    private record Reply(int status, String range, int declaredLength, String body) {}

    private static final Reply WHOLE = new Reply(200, null, 4, "abcd");
    private static final Reply EMPTY = new Reply(200, null, 0, "");
    private static final Slice MIDDLE = new Slice("key", 1, 2);

    private final Deque<Reply> script = new ConcurrentLinkedDeque<>();
    private final List<Headers> requests = new CopyOnWriteArrayList<>();
    private volatile Headers lastRequest;
    private volatile int headStatus = 200;
    private volatile boolean tagging = true;
    private volatile String contentType = "application/xml";
    private HttpServer server;
    private ObjectStore store;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext("/", this::answer);
        server.setExecutor(work -> new Thread(work).start());
        server.start();
        System.setProperty("aws.accessKeyId", "test");
        System.setProperty("aws.secretAccessKey", "test");
        store = open("");
    }

    private ObjectStore open(String options) {
        return Stores.openPlain(URI.create(
                "s3://bucket?endpoint=http://127.0.0.1:" + server.getAddress().getPort() + options));
    }

    @AfterEach
    void stop() {
        store.close();
        server.stop(0);
    }

    private void answer(HttpExchange exchange) throws IOException {
        lastRequest = exchange.getRequestHeaders();
        requests.add(lastRequest);
        exchange.getRequestBody().readAllBytes();
        Headers headers = exchange.getResponseHeaders();
        headers.set("Connection", "close");
        headers.set("Content-Type", contentType);
        if (tagging) {
            headers.set("ETag", "\"tag\"");
        }
        if (exchange.getRequestMethod().equals("HEAD")) {
            headers.set("Content-Length", "4");
            exchange.sendResponseHeaders(headStatus, -1);
        } else {
            Reply reply = script.size() > 1 ? script.poll() : script.peek();
            if (reply.range() != null) {
                headers.set("Content-Range", reply.range());
            }
            exchange.sendResponseHeaders(reply.status(), reply.declaredLength() == 0 ? -1 : reply.declaredLength());
            exchange.getResponseBody().write(reply.body().getBytes(StandardCharsets.UTF_8));
        }
        exchange.close();
    }

    @Test
    void getRetriesEmptyShortAndThrottledReplies() {
        script.addAll(List.of(EMPTY, new Reply(200, null, 4, "ab"), new Reply(503, null, 0, ""), WHOLE));
        assertThat(store.get("key")).asString().isEqualTo("abcd");
    }

    @Test
    void aRequestThatIsServedMayStandInLineAgain() {
        play(WHOLE);
        try (SystemScheduler scheduler = new SystemScheduler();
                Scheduler.Bound request = scheduler.bound(() -> true)) {
            Duration whole = scheduler.deadline().left();
            scheduler.backOff(Duration.ofMillis(1));
            assertThat(scheduler.deadline().left()).isLessThan(whole);

            store.get("key");
            assertThat(scheduler.deadline().left()).isEqualTo(whole);
        }
    }

    @Test
    void readRetriesRepliesThatAreNotItsRange() {
        script.addAll(List.of(
                EMPTY,
                WHOLE,
                new Reply(206, "bytes 0-1/4", 2, "ab"),
                new Reply(206, "bytes 1-2/4", 1, "b"),
                new Reply(206, "bytes 1-2/4", 2, "bc")));
        assertThat(store.read(MIDDLE)).asString().isEqualTo("bc");
    }

    @Test
    void lastingBadRepliesMeanUnavailableAndNeverDamagedOrMissing() {
        script.add(EMPTY);
        assertFails(ErrorCode.UNAVAILABLE, "s3://bucket/key", () -> store.get("key"));
        assertFails(ErrorCode.UNAVAILABLE, "s3://bucket/key", () -> store.read(MIDDLE));
        script.addFirst(new Reply(404, null, 0, ""));
        assertFails(ErrorCode.UNAVAILABLE, "404", () -> store.get("key"));
    }

    @Test
    void conditionalPutRetriesAConflict() {
        script.addAll(List.of(new Reply(409, null, 0, ""), xml(412, "<Error><Code>PreconditionFailed</Code></Error>")));
        assertThat(store.putIfAbsent("key", new byte[1])).isFalse();
        assertThat(lastRequest.getFirst("If-None-Match")).isEqualTo("*");
    }

    @Test
    void aPlainPutOfASlotIsNeverRepeated() {
        play(new Reply(500, null, 0, ""), EMPTY);
        assertFails(ErrorCode.UNAVAILABLE, "500", () -> store.put("log/t/terms/1/98-slot-1.a", new byte[1]));
        assertThat(requests).hasSize(1);

        play(new Reply(500, null, 0, ""), EMPTY);
        store.put("key", new byte[1]);
        assertThat(requests).hasSize(2);
    }

    @Test
    void aStoreThatTakesAnOldRequestIsFoundOut() {
        play(WHOLE);
        assertThat(store.refusesRequestsFrom(Instant.EPOCH, "key")).isFalse();
        assertThat(lastRequest.getFirst("X-Amz-Date")).isEqualTo("19700101T000000Z");
    }

    @Test
    void bulkPutSignsAChecksumInPlaceOfTheBody() {
        script.addAll(List.of(new Reply(500, null, 0, ""), EMPTY));
        store.put("key", "123456789".getBytes(StandardCharsets.UTF_8));
        assertThat(lastRequest.getFirst("x-amz-content-sha256")).isEqualTo("UNSIGNED-PAYLOAD");
        assertThat(lastRequest.getFirst("x-amz-checksum-crc32c")).isEqualTo("4waSgw==");
        assertThat(lastRequest.getFirst("Authorization")).contains("x-amz-checksum-crc32c");
        assertThat(lastRequest.getFirst("Content-Length")).isEqualTo("9");
    }

    @Test
    void whatNoRetryMendsIsNotUnavailable() {
        String archived = "<Error><Code>InvalidObjectState</Code></Error>";
        script.add(new Reply(403, null, archived.length(), archived));
        assertFails(ErrorCode.DAMAGED, "archived", () -> store.read(MIDDLE));
        headStatus = 403;
        assertFails(ErrorCode.INVALID, "s3:GetObject", () -> store.stat("s3://lake/file"));
        assertFails(ErrorCode.UNAVAILABLE, "403", () -> store.stat("key"));
    }

    @Test
    void anErrorInsideASuccessFailsAnUpload() {
        String begun = "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>";
        String failed = "<Error><Code>InvalidPart</Code></Error>";
        script.addAll(List.of(
                new Reply(200, null, begun.length(), begun),
                EMPTY,
                EMPTY,
                new Reply(200, null, failed.length(), failed)));
        try (Upload upload = store.upload("key")) {
            byte[] twoParts = new byte[17 << 20];
            upload.write(twoParts, 0, twoParts.length);
            assertFails(ErrorCode.UNAVAILABLE, "s3://bucket/key", upload::finish);
        }
    }

    @Test
    void aCompletionCountsOnlyWithItsResult() {
        Reply begun = xml(200, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>");
        Reply joined = xml(200, "<CompleteMultipartUploadResult><ETag>x-2</ETag></CompleteMultipartUploadResult>");
        play(begun, EMPTY);
        assertFails(ErrorCode.UNAVAILABLE, "s3://bucket/key", this::uploadTwoParts);

        play(EMPTY, begun, EMPTY, EMPTY, EMPTY, joined);
        uploadTwoParts();
        assertThat(requests).hasSize(6);
    }

    private void uploadTwoParts() {
        try (Upload upload = store.upload("key")) {
            upload.write(new byte[17 << 20], 0, 17 << 20);
            upload.finish();
        }
    }

    @Test
    void aPutCountsOnlyWithAnETagAndNoPage() {
        play(xml(200, "Back soon"));
        assertFails(ErrorCode.UNAVAILABLE, "not the store's own", () -> store.put("key", new byte[1]));
        play(EMPTY);
        tagging = false;
        assertFails(ErrorCode.UNAVAILABLE, "not the store's own", () -> store.putIfAbsent("key", new byte[1]));
    }

    @Test
    void aGatewaysStatusSaysNothingOfAnObject() {
        play(xml(412, "Precondition Failed"));
        assertFails(ErrorCode.UNAVAILABLE, "412", () -> store.putIfAbsent("key", new byte[1]));
        play(xml(416, "Range Not Satisfiable"));
        assertFails(ErrorCode.UNAVAILABLE, "416", () -> store.read(MIDDLE));
        play(xml(403, "Forbidden"));
        headStatus = 403;
        assertFails(ErrorCode.UNAVAILABLE, "403", () -> store.stat("s3://lake/file"));
        assertThatThrownBy(() -> store.read(MIDDLE)).matches(fault -> !StoreFault.is(StoreFault.Kind.DENIED, fault));
    }

    @Test
    void anObjectIsAbsentOnlyIfTheStoreSaysSo() {
        headStatus = 404;
        play(xml(404, "404 page not found"));
        assertFails(ErrorCode.UNAVAILABLE, "404", () -> store.stat("key"));
        play(xml(404, "<Error><Code>NoSuchBucket</Code></Error>"));
        assertFails(ErrorCode.UNAVAILABLE, "404", () -> store.stat("key"));
        play(new Reply(206, "bytes 0-0/4", 1, "a"));
        assertThat(store.stat("key")).contains(new ObjectInfo("key", 4, "tag"));
        play(xml(404, "<Error><Code>NoSuchKey</Code></Error>"));
        assertThat(store.stat("key")).isEmpty();
    }

    @Test
    void anAbsentWitnessTakesOneRequest() {
        headStatus = 404;
        play(xml(404, "<Error><Code>NoSuchKey</Code></Error>"));

        assertThat(store.stat("witness/t/1")).isEmpty();
        assertThat(requests).hasSize(1);
    }

    @Test
    void anEmptyReplyToAPutMayBearAnyType() {
        contentType = "text/html; charset=utf-8";
        play(EMPTY);
        assertThat(store.putIfAbsent("key", new byte[1])).isTrue();
        play(new Reply(200, null, 6, "<html>"));
        assertFails(ErrorCode.UNAVAILABLE, "an empty body", () -> store.put("key", new byte[1]));
    }

    @Test
    void aGatewaysPageIsNoObject() {
        play(xml(200, "<html>Back soon</html>"));
        contentType = "text/html";
        assertFails(ErrorCode.UNAVAILABLE, "web page", () -> store.stat("key"));
        assertFails(ErrorCode.UNAVAILABLE, "web page", () -> store.get("key"));
    }

    @Test
    void aListingEndsOnlyWhereTheStoreSaysSo() {
        play(
                page("a/1", "<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>"),
                EMPTY,
                xml(200, "<html>Back soon</html>"),
                page("a/2", "<IsTruncated>true</IsTruncated>"),
                page("other/2", "<IsTruncated>false</IsTruncated>"),
                page("a/2", "<IsTruncated>false</IsTruncated>"));

        assertThat(store.list("a/", 9)).map(ObjectInfo::location).containsExactly("a/1", "a/2");
        assertThat(requests).hasSize(6);
    }

    private static Reply page(String key, String ending) {
        return xml(
                200,
                "<ListBucketResult><Contents><Key>" + key + "</Key><Size>1</Size><ETag>e</ETag></Contents>" + ending
                        + "</ListBucketResult>");
    }

    @Test
    void aDeleteCountsOnlyWithItsResult() {
        play(EMPTY);
        assertFails(ErrorCode.UNAVAILABLE, "DeleteResult", () -> store.delete(List.of("key")));
    }

    @Test
    void anEmptyReplyHidesNoOldVersions() {
        play(
                EMPTY,
                xml(200, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"),
                EMPTY,
                xml(200, """
                        <ListVersionsResult><IsTruncated>false</IsTruncated>
                        <DeleteMarker><Key>a/1</Key><VersionId>2</VersionId><IsLatest>true</IsLatest>
                        <LastModified>2020-01-01T00:00:00Z</LastModified></DeleteMarker>
                        <Version><Key>a/1</Key><VersionId>1</VersionId></Version></ListVersionsResult>"""));
        assertThat(store.eraseOldVersions("a/", 0, location -> false))
                .map(OldVersion::location)
                .containsExactly("a/1");

        play(xml(403, "<Error><Code>AccessDenied</Code></Error>"), EMPTY);
        assertFails(ErrorCode.UNAVAILABLE, "deletion", () -> store.eraseOldVersions("a/", 0, location -> false));
    }

    @Test
    void aBusyKeyServiceIsRetriedAndIsNoDenial() {
        Reply busy = xml(400, "<Error><Code>KMS.ThrottlingException</Code></Error>");
        play(busy, WHOLE);
        assertThat(store.get("key")).asString().isEqualTo("abcd");
        play(busy);
        assertThatThrownBy(() -> store.get("key"))
                .matches(fault -> !StoreFault.is(StoreFault.Kind.DENIED, fault))
                .matches(S3Errors::mayPass);
        play(xml(400, "<Error><Code>KMS.DisabledException</Code></Error>"));
        assertThatThrownBy(() -> store.get("key")).matches(fault -> StoreFault.is(StoreFault.Kind.DENIED, fault));
    }

    @Test
    void aGatewaysPageMayPass() {
        play(xml(200, "<html>Back soon</html>"));
        contentType = "text/html";
        assertThatThrownBy(() -> store.get("key")).matches(S3Errors::mayPass);
    }

    @Test
    void aGateways404MayPassButAMissingBucketDoesNot() {
        for (String body : List.of("", "404 page not found")) {
            play(xml(404, body));
            assertThatThrownBy(() -> store.get("key")).matches(S3Errors::mayPass);
            assertThatThrownBy(() -> store.list("a/", 1)).matches(S3Errors::mayPass);
            assertThatThrownBy(() -> store.put("key", new byte[1])).matches(S3Errors::mayPass);
        }
        play(xml(404, "<Error><Code>NoSuchBucket</Code></Error>"));
        assertThatThrownBy(() -> store.get("key")).matches(failure -> !S3Errors.mayPass(failure));
    }

    private void play(Reply... replies) {
        script.clear();
        requests.clear();
        script.addAll(List.of(replies));
    }

    private static Reply xml(int status, String body) {
        return new Reply(status, null, body.length(), body);
    }

    @Test
    void aRefusalIsToldApartFromWhatMayPass() {
        script.add(xml(403, "<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"));
        assertThatThrownBy(() -> store.read(MIDDLE))
                .matches(fault -> StoreFault.is(StoreFault.Kind.DENIED, fault))
                .hasMessageContainingAll("s3://bucket/key", "Access Denied");
        assertThatThrownBy(() -> store.put("key", new byte[1]))
                .matches(fault -> StoreFault.is(StoreFault.Kind.DENIED, fault));

        script.addFirst(xml(403, "<Error><Code>QuotaExceeded</Code></Error>"));
        assertThatThrownBy(() -> store.put("key", new byte[1]))
                .matches(fault -> !StoreFault.is(StoreFault.Kind.DENIED, fault))
                .matches(S3Errors::mayPass);
    }

    @Test
    void throttlingIsToldApartFromAFailure() {
        script.add(xml(503, "<Error><Code>SlowDown</Code></Error>"));
        assertThatThrownBy(() -> store.read(MIDDLE)).matches(fault -> StoreFault.is(StoreFault.Kind.THROTTLED, fault));
    }

    @Test
    void oneKeysErrorIsRepeatedAndSparesTheOtherKeys() {
        Reply oneFails = xml(
                200,
                "<DeleteResult><Error><Key>k0</Key><Code>InternalError</Code><Message>Oops</Message></Error></DeleteResult>");
        Reply done = xml(200, "<DeleteResult/>");
        script.addAll(List.of(oneFails, done));
        store.delete(List.of("k0", "k1"));
        assertThat(requests).hasSize(2);

        script.clear();
        script.addAll(List.of(oneFails, oneFails, oneFails, done));
        List<String> twoRequests =
                IntStream.range(0, 1001).mapToObj(i -> "k" + i).toList();
        assertFails(
                ErrorCode.UNAVAILABLE,
                "1 of 1001 objects, such as s3://bucket/k0: Oops",
                () -> store.delete(twoRequests));
        assertThat(requests).hasSize(2 + 4);
    }

    @Test
    void aCopyLeavesTheTagsBehindByWhichABucketExpiresObjects() {
        play(xml(200, "<CopyObjectResult><ETag>e</ETag></CopyObjectResult>"));
        assertThat(store.copyWithin(new ObjectInfo("key", 4, "tag"), "copy")).isTrue();
        assertThat(lastRequest.getFirst("x-amz-tagging-directive")).isEqualTo("REPLACE");
    }

    @Test
    void everyWriteHasItsChecksumInAHeaderAndNoTrailer() {
        play(EMPTY);
        store.putIfAbsent("key", new byte[1]);
        assertThat(lastRequest.getFirst("x-amz-checksum-crc32")).isEqualTo("0gLvjQ==");
        assertThat(lastRequest.getFirst("x-amz-content-sha256")).matches("\\p{XDigit}{64}");

        store.put("key", new byte[1]);
        assertThat(lastRequest.getFirst("x-amz-checksum-crc32c")).isEqualTo("Un1TUQ==");
        assertThat(requests).noneMatch(headers -> headers.containsKey("x-amz-trailer"));
    }

    @Test
    void aDeletionHasAContentMd5() {
        play(xml(200, "<DeleteResult/>"));
        store.delete(List.of("key"));
        assertThat(lastRequest.getFirst("Content-MD5")).isNotBlank();
    }

    @Test
    void anObjectThatGoesBetweenTwoLooksIsAbsent() {
        Reply firstByte = new Reply(206, "bytes 0-0/4", 1, "a");
        Reply gone = xml(404, "<Error><Code>NoSuchKey</Code></Error>");
        headStatus = 404;

        play(firstByte, gone);
        assertThat(store.arrivalOf("key")).isEmpty();
        play(firstByte, gone);
        assertThat(store.modifiedAt("s3://lake/manifest")).isEmpty();
        play(xml(416, "<Error><Code>InvalidRange</Code></Error>"), gone);
        assertThat(store.stat("log/empty")).isEmpty();

        play(firstByte, new Reply(404, null, 0, ""));
        assertFails(ErrorCode.UNAVAILABLE, "404", () -> store.arrivalOf("key"));
    }

    @Test
    void aCopyCountsOnlyWithItsResult() {
        play(EMPTY, xml(200, "<CopyObjectResult><ETag>e</ETag></CopyObjectResult>"));
        assertThat(store.copyWithin(new ObjectInfo("key", 4, "tag"), "copy")).isTrue();
        assertThat(requests).hasSize(2);
    }

    @Test
    void anExpiredTokenIsNamedThoughAHeadHasNoBody() {
        headStatus = 400;
        play(xml(400, "<Error><Code>ExpiredToken</Code><Message>The token has expired</Message></Error>"));
        assertFails(ErrorCode.UNAVAILABLE, "has expired", () -> store.stat("s3://lake/file"));
    }

    @Test
    void aFailedRenewalOfCredentialsIsUnavailable() {
        S3Address address = S3Address.parse(
                "s3://bucket?endpoint=http://127.0.0.1:" + server.getAddress().getPort());
        try (ObjectStore renewing = new S3Store(
                address,
                client -> client.credentialsProvider(() -> {
                    throw new IllegalStateException("The process has exited");
                }))) {
            assertFails(ErrorCode.UNAVAILABLE, "has exited", () -> renewing.get("key"));
            assertFails(ErrorCode.UNAVAILABLE, "has exited", () -> renewing.putIfAbsent("key", new byte[1]));
        }
    }

    @Test
    void everyKindOfWriteAsksForTheAddressesEncryption() {
        script.addAll(List.of(
                EMPTY,
                EMPTY,
                xml(200, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>"),
                EMPTY));
        try (ObjectStore encrypted = open("&sse=aws:kms&kms-key=alias/tables");
                Upload upload = encrypted.upload("key")) {
            encrypted.put("key", new byte[1]);
            encrypted.putIfAbsent("key", new byte[1]);
            upload.write(new byte[17 << 20], 0, 17 << 20);
        }

        assertThat(requests.subList(0, 3)).allSatisfy(headers -> {
            assertThat(headers.getFirst("x-amz-server-side-encryption")).isEqualTo("aws:kms");
            assertThat(headers.getFirst("x-amz-server-side-encryption-aws-kms-key-id"))
                    .isEqualTo("alias/tables");
        });
        assertFails(ErrorCode.INVALID, "sse=AES256", () -> open("&sse=rot13"));
    }
}
