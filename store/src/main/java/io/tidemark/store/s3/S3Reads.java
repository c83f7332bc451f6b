package io.tidemark.store.s3;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.StoreFault;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectEnd;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ReadChecks;
import io.tidemark.store.Slice;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.sync.ResponseTransformer;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Reads that trust no reply until it is whole: stores have answered 200 with a short or empty body. Bodies are consumed
 * inside the SDK's call, so that the retries cover them.
 */
final class S3Reads {
    private static final Pattern CONTENT_RANGE = Pattern.compile("bytes ([0-9]{1,18})-([0-9]{1,18})/([0-9]{1,18})");
    private static final List<String> LOG_FOLDERS = List.of("log/", "witness/");
    private static final int BAD_REQUEST = 400;
    private static final int FORBIDDEN = 403;
    private static final int NOT_FOUND = 404;
    private static final int SERVICE_UNAVAILABLE = 503;

    private final S3Client client;

    S3Reads(S3Client client) {
        this.client = client;
    }

    byte[] get(S3Address object, String location) {
        return fetch(object, location, null, (reply, body) -> {
            Long length = reply.contentLength();
            requireNoWebPage(reply, location);
            if (length == null
                    || reply.eTag() == null
                    || (length == 0
                            && stat(object, location)
                                    .filter(info -> info.size() == 0)
                                    .isEmpty())) {
                throw RetryableException.create("the reply has no body, no length or no ETag");
            }
            byte[] bytes = new byte[Math.toIntExact(length)];
            fill(body, bytes, 0, bytes.length);
            return bytes;
        });
    }

    void read(S3Address object, Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        String location = slice.location();
        if (slice.length() == 0) {
            ReadChecks.requireMatch(
                    slice, etag, stat(object, location).orElseThrow(() -> new MissingObjectException(location)));
            return;
        }
        ReadChecks.requireMatch(slice, etag, fetch(object, location, slice, into(slice, target, targetOffset)));
    }

    private static ResponseTransformer<GetObjectResponse, ObjectInfo> into(
            Slice slice, byte[] target, int targetOffset) {
        return (reply, body) -> {
            Matcher range = CONTENT_RANGE.matcher(String.valueOf(reply.contentRange()));
            if (!range.matches() || reply.eTag() == null) {
                throw RetryableException.create("the reply has no range, or no ETag");
            }
            long size = Long.parseLong(range.group(3));
            long end = Math.min(size, slice.offset() + slice.length());
            if (Long.parseLong(range.group(1)) != slice.offset() || Long.parseLong(range.group(2)) != end - 1) {
                throw RetryableException.create("the reply holds another range: " + reply.contentRange());
            }
            fill(body, target, targetOffset, (int) (end - slice.offset()));
            return info(slice.location(), size, reply.eTag());
        };
    }

    Optional<ObjectEnd> end(S3Address object, String location, int bytes) {
        return S3Errors.read(object, location, () -> {
            try {
                return client.getObject(
                        get -> get.bucket(object.bucket()).key(object.key()).range("bytes=-" + bytes),
                        asEnd(location, bytes));
            } catch (S3Exception e) {
                if (e.statusCode() == SERVICE_UNAVAILABLE) {
                    throw e;
                }
                return Optional.empty();
            }
        });
    }

    private static ResponseTransformer<GetObjectResponse, Optional<ObjectEnd>> asEnd(String location, int most) {
        return (reply, body) -> {
            Matcher range = CONTENT_RANGE.matcher(String.valueOf(reply.contentRange()));
            long size = range.matches() ? Long.parseLong(range.group(3)) : 0;
            byte[] bytes = new byte[(int) Math.min(size, most)];
            Slice end = new Slice(location, size - bytes.length, bytes.length);
            // A store that does not know a range from the end may be sending the whole object.
            if (size == 0 || Long.parseLong(range.group(1)) != end.offset()) {
                body.abort();
                return Optional.empty();
            }
            return Optional.of(new ObjectEnd(into(end, bytes, 0).transform(reply, body), bytes));
        };
    }

    Optional<ObjectInfo> stat(S3Address object, String location) {
        return S3Errors.read(object, location, () -> {
            // Each read and commit looks for an object of the log that is absent, which only a GET can tell.
            if (LOG_FOLDERS.stream().anyMatch(location::startsWith)) {
                return statByGet(object, location);
            }
            try {
                return Optional.of(info(location, head(object, location)));
            } catch (S3Exception e) {
                // The reply to a HEAD has no body, so a gateway's refusal looks like the store's.
                if (e.statusCode() >= BAD_REQUEST && e.statusCode() <= NOT_FOUND) {
                    return statByGet(object, location);
                }
                throw e;
            }
        });
    }

    /** Empty if the object is absent, as it may be from any moment on. */
    Optional<HeadObjectResponse> headers(S3Address object, String location) {
        return stat(object, location)
                .flatMap(present -> S3Errors.call("read", object, () -> headUnlessGone(object, location)));
    }

    /** For an object that was there just now. Only the reply to a GET can tell the store's 404 from a gateway's. */
    private Optional<HeadObjectResponse> headUnlessGone(S3Address object, String location) {
        try {
            return Optional.of(head(object, location));
        } catch (S3Exception e) {
            if (e.statusCode() == NOT_FOUND && isGone(object, location)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private boolean isGone(S3Address object, String location) {
        try {
            firstByteOf(object, location);
            return false;
        } catch (S3Exception e) {
            return S3Errors.hasCode(e, "NoSuchKey");
        }
    }

    private HeadObjectResponse head(S3Address object, String location) {
        HeadObjectResponse reply =
                client.headObject(head -> head.bucket(object.bucket()).key(object.key()));
        requireNoWebPage(reply, location);
        return reply;
    }

    private static ObjectInfo info(String location, HeadObjectResponse reply) {
        return info(location, reply.contentLength(), reply.eTag());
    }

    private ObjectInfo firstByteOf(S3Address object, String location) {
        Slice firstByte = new Slice(location, 0, 1);
        return client.getObject(
                get -> get.bucket(object.bucket()).key(object.key()).range(rangeOf(firstByte)),
                into(firstByte, new byte[1], 0));
    }

    private Optional<ObjectInfo> statByGet(S3Address object, String location) {
        try {
            return Optional.of(firstByteOf(object, location));
        } catch (S3Exception e) {
            if (S3Errors.hasCode(e, "NoSuchKey")) {
                return Optional.empty();
            }
            // An empty object has no first byte.
            if (S3Errors.hasCode(e, "InvalidRange")) {
                return headUnlessGone(object, location).map(reply -> info(location, reply));
            }
            // A file of the user's is examined when it is offered, and no retry gives permission.
            if (e.statusCode() == FORBIDDEN && S3Errors.denies(e) && Locations.isUri(location)) {
                throw ErrorCode.INVALID.error(
                        "Cannot read " + location
                                + ": access is denied, or it is missing. The nodes need s3:GetObject and s3:ListBucket there.",
                        new StoreFault(StoreFault.Kind.DENIED, location, e.toString(), e));
            }
            throw e;
        }
    }

    /** A gateway's page may have a length and an ETag. The store's own folders hold no such page. */
    private static void requireNoWebPage(SdkResponse reply, String location) {
        if (!Locations.isUri(location) && CheckReplies.isWebPage(reply.sdkHttpResponse())) {
            throw RetryableException.create("the reply is a web page");
        }
    }

    private static String rangeOf(Slice slice) {
        return "bytes=" + slice.offset() + "-" + (slice.offset() + slice.length() - 1);
    }

    static ObjectInfo info(String location, long size, String quotedEtag) {
        return new ObjectInfo(location, size, quotedEtag.replace("\"", ""));
    }

    private <T> T fetch(
            S3Address object,
            String location,
            @Nullable Slice slice,
            ResponseTransformer<GetObjectResponse, T> consumer) {
        String range = slice == null ? null : rangeOf(slice);
        return S3Errors.read(object, location, () -> {
            try {
                return client.getObject(
                        get -> get.bucket(object.bucket()).key(object.key()).range(range), consumer);
            } catch (S3Exception e) {
                if (S3Errors.hasCode(e, "NoSuchKey")) {
                    throw new MissingObjectException(location);
                }
                if (S3Errors.hasCode(e, "InvalidObjectState")) {
                    throw new DamagedObjectException(
                            location, "it is archived. Restore it, and keep it out of archive storage classes", e);
                }
                if (slice != null && S3Errors.hasCode(e, "InvalidRange")) {
                    throw ReadChecks.tooShort(slice);
                }
                throw e;
            }
        });
    }

    private static void fill(InputStream body, byte[] target, int offset, int length) {
        try {
            if (body.readNBytes(target, offset, length) != length || body.read() >= 0) {
                throw RetryableException.create("the reply's body is not " + length + " bytes long");
            }
        } catch (IOException e) {
            throw RetryableException.create("the reply broke off: " + e.getMessage(), e);
        }
    }
}
