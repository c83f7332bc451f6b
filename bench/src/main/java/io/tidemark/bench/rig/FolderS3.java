package io.tidemark.bench.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Scheduler;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.IOUtils;
import org.eclipse.jetty.http.ByteRange;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Fields;
import org.jspecify.annotations.Nullable;

/**
 * As much of S3 as a benchmark's cluster asks for, at one small buffer for each request. MinIO takes megabytes for each, which a
 * small machine does not survive. Names are in memory and nothing is synced, so objects last only as long as the process. It
 * checks neither signatures nor checksums.
 */
final class FolderS3 implements Backend {
    private static final int BUFFER_BYTES = 128 << 10;
    private static final int KEYS_PER_PAGE = 1000;
    private static final Pattern KEY = Pattern.compile("<Key>([^<]*)</Key>");

    private record Part(Path file, long size) {}

    private record Stored(List<Part> parts, String etag, Instant written) {
        long size() {
            return parts.stream().mapToLong(Part::size).sum();
        }
    }

    private static final class Refusal extends Exception {
        private static final long serialVersionUID = 1;
        private final int status;

        Refusal(int status, String code) {
            super(code, null, false, false);
            this.status = status;
        }
    }

    private final Path folder;
    private final Scheduler scheduler;
    /** By {@code /bucket/key}. */
    private final NavigableMap<String, Stored> objects = new ConcurrentSkipListMap<>();

    private final Map<String, NavigableMap<Integer, Part>> uploads = new ConcurrentHashMap<>();

    FolderS3(Path folder, Scheduler scheduler) {
        this.folder = folder;
        this.scheduler = scheduler;
        folder.toFile().mkdirs();
    }

    /** Also discards every unfinished upload. */
    void delete(Predicate<String> paths) {
        objects.keySet().stream().filter(paths).forEach(path -> discard(objects.remove(path)));
        uploads.values().forEach(parts -> discard(parts.values()));
        uploads.clear();
    }

    @Override
    public void answer(Request request, Response response, OutputStream body, UnaryOperator<String> mendListing)
            throws IOException {
        String path = request.getHttpURI().getDecodedPath();
        Fields query = Request.extractQueryParameters(request);
        String xml = "";
        try {
            if (path.indexOf('/', 1) < 0) {
                xml = mendListing.apply(answerForBucket(path + "/", query, request));
            } else if (query.get("uploads") != null || query.get("uploadId") != null) {
                xml = answerForUpload(path, query, request, response);
            } else {
                answerForObject(path, request, response, body);
            }
        } catch (Refusal refusal) {
            Content.Source.consumeAll(request);
            response.setStatus(refusal.status);
            xml = element("Error", element("Code", String.valueOf(refusal.getMessage())));
        }
        if (!xml.isEmpty()) {
            body.write(xml.getBytes(UTF_8));
        }
    }

    @Override
    public void close() {}

    private void answerForObject(String path, Request request, Response response, OutputStream body)
            throws IOException, Refusal {
        switch (request.getMethod()) {
            case "PUT" -> {
                if (request.getHeaders().contains("x-amz-copy-source")) {
                    throw new Refusal(HttpStatus.NOT_IMPLEMENTED_501, "NotImplemented");
                }
                Stored object = objectOf(List.of(receive(request)));
                if (!request.getHeaders().contains(HttpHeader.IF_NONE_MATCH)) {
                    discard(objects.put(path, object));
                } else if (objects.putIfAbsent(path, object) != null) {
                    discard(object);
                    throw new Refusal(HttpStatus.PRECONDITION_FAILED_412, "PreconditionFailed");
                }
                response.getHeaders().put(HttpHeader.ETAG, '"' + object.etag() + '"');
            }
            case "DELETE" -> {
                discard(objects.remove(path));
                response.setStatus(HttpStatus.NO_CONTENT_204);
            }
            default -> {
                Stored object = Optional.ofNullable(objects.get(path))
                        .orElseThrow(() -> new Refusal(HttpStatus.NOT_FOUND_404, "NoSuchKey"));
                ByteRange range = Ranges.announce(request, response, object.size(), object.etag())
                        .orElseThrow(() -> new Refusal(HttpStatus.RANGE_NOT_SATISFIABLE_416, "InvalidRange"));
                response.getHeaders()
                        .putDate(HttpHeader.LAST_MODIFIED, object.written().toEpochMilli());
                if (request.getMethod().equals("GET")) {
                    send(object, range, body);
                }
            }
        }
    }

    private String answerForUpload(String path, Fields query, Request request, Response response)
            throws IOException, Refusal {
        String id = query.getValue("uploadId");
        if (id == null) {
            String begun = scheduler.uniqueName();
            uploads.put(begun, new ConcurrentSkipListMap<>());
            return element("InitiateMultipartUploadResult", element("UploadId", begun));
        }
        boolean isPart = request.getMethod().equals("PUT");
        NavigableMap<Integer, Part> parts = isPart ? uploads.get(id) : uploads.remove(id);
        if (parts == null) {
            throw new Refusal(HttpStatus.NOT_FOUND_404, "NoSuchUpload");
        }
        if (isPart) {
            discard(
                    Optional.ofNullable(parts.put(Integer.valueOf(query.getValue("partNumber")), receive(request)))
                            .stream()
                            .toList());
            response.getHeaders().put(HttpHeader.ETAG, '"' + id + '"');
            return "";
        }
        Content.Source.consumeAll(request);
        if (request.getMethod().equals("DELETE")) {
            discard(parts.values());
            response.setStatus(HttpStatus.NO_CONTENT_204);
            return "";
        }
        Stored object = objectOf(List.copyOf(parts.values()));
        discard(objects.put(path, object));
        return element("CompleteMultipartUploadResult", element("ETag", object.etag()));
    }

    private String answerForBucket(String bucket, Fields query, Request request) throws IOException {
        if (query.get("delete") != null) {
            KEY.matcher(Content.Source.asString(request, UTF_8))
                    .results()
                    .forEach(key -> discard(objects.remove(bucket + key.group(1))));
            return element("DeleteResult", "");
        }
        if (query.get("uploads") != null) {
            return element("ListMultipartUploadsResult", element("IsTruncated", false));
        }
        return query.get("versioning") == null ? list(bucket, query) : element("VersioningConfiguration", "");
    }

    private String list(String bucket, Fields query) {
        String prefix = bucket + Objects.toString(query.getValue("prefix"), "");
        String after = bucket
                + Objects.toString(
                        query.getValue("continuation-token"), Objects.toString(query.getValue("start-after"), ""));
        int most = Integer.parseInt(Objects.toString(query.getValue("max-keys"), String.valueOf(KEYS_PER_PAGE)));
        List<Map.Entry<String, Stored>> page = (after.compareTo(prefix) < 0
                        ? objects.tailMap(prefix, true)
                        : objects.tailMap(after, false))
                .entrySet().stream()
                        .takeWhile(entry -> entry.getKey().startsWith(prefix))
                        .limit(most + 1L)
                        .toList();
        String contents = page.stream()
                .limit(most)
                .map(entry -> element(
                        "Contents",
                        element("Key", entry.getKey().substring(bucket.length()))
                                + element("LastModified", entry.getValue().written())
                                + element("ETag", entry.getValue().etag())
                                + element("Size", entry.getValue().size())))
                .collect(Collectors.joining());
        String next = page.size() > most
                ? element("NextContinuationToken", page.get(most - 1).getKey().substring(bucket.length()))
                : "";
        return element("ListBucketResult", element("IsTruncated", !next.isEmpty()) + next + contents);
    }

    private Stored objectOf(List<Part> parts) {
        return new Stored(parts, scheduler.uniqueName(), Instant.ofEpochMilli(scheduler.nowMillis()));
    }

    private Part receive(Request request) throws IOException {
        Path file = folder.resolve(scheduler.uniqueName());
        try (OutputStream out = Files.newOutputStream(file)) {
            return new Part(file, IOUtils.copy(Content.Source.asInputStream(request), out, BUFFER_BYTES));
        } catch (IOException e) {
            FileUtils.deleteQuietly(file.toFile());
            throw e;
        }
    }

    private static void send(Stored object, ByteRange range, OutputStream body) throws IOException {
        byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, range.getLength())];
        long start = 0;
        for (Part part : object.parts()) {
            long from = Math.max(0, range.first() - start);
            long end = Math.min(part.size(), range.last() + 1 - start);
            if (from < end) {
                try (InputStream in = Files.newInputStream(part.file())) {
                    in.skipNBytes(from);
                    IOUtils.copyLarge(in, body, 0, end - from, buffer);
                }
            }
            start += part.size();
        }
    }

    private static void discard(@Nullable Stored object) {
        if (object != null) {
            discard(object.parts());
        }
    }

    private static void discard(Collection<Part> parts) {
        parts.forEach(part -> FileUtils.deleteQuietly(part.file().toFile()));
    }

    /** A benchmark's keys have no character that XML would need escaped. */
    private static String element(String name, Object content) {
        return "<" + name + ">" + content + "</" + name + ">";
    }
}
