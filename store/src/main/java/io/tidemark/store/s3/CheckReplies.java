package io.tidemark.store.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.SdkRequest;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.AbortMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CopyObjectResponse;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetBucketVersioningRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Repeats a request whose success is not the store's own word. The SDK takes any 200 for one, also an empty one or a
 * gateway's page, and gives a result with no fields. That would read as "done", "the end" or "there are none".
 */
final class CheckReplies implements ExecutionInterceptor {
    private static final int NO_CONTENT = 204;

    /** The true results of these two may have no fields either, so only their root elements tell. */
    private static final Map<Class<?>, String> ROOT_ELEMENTS = Map.of(
            DeleteObjectsRequest.class, "DeleteResult", GetBucketVersioningRequest.class, "VersioningConfiguration");

    @Override
    public Optional<InputStream> modifyHttpResponseContent(
            Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
        String root = ROOT_ELEMENTS.get(context.request().getClass());
        if (root == null || !context.httpResponse().isSuccessful()) {
            return context.responseBody();
        }
        try (InputStream body = context.responseBody().orElseGet(InputStream::nullInputStream)) {
            byte[] bytes = body.readAllBytes();
            require(new String(bytes, StandardCharsets.UTF_8).contains("<" + root), "a " + root);
            return Optional.of(new ByteArrayInputStream(bytes));
        } catch (IOException e) {
            throw RetryableException.create("the reply broke off: " + e.getMessage(), e);
        }
    }

    @Override
    public void afterUnmarshalling(Context.AfterUnmarshalling context, ExecutionAttributes attributes) {
        SdkHttpResponse http = context.httpResponse();
        SdkResponse reply = context.response();
        if (reply instanceof PutObjectResponse put) {
            requireStored(put.eTag(), http);
        } else if (reply instanceof UploadPartResponse part) {
            requireStored(part.eTag(), http);
        } else if (reply instanceof CreateMultipartUploadResponse begun) {
            require(isGiven(begun.uploadId()), "an upload's id");
        } else if (reply instanceof CompleteMultipartUploadResponse joined) {
            // S3 sends this 200 before it joins the parts.
            require(isGiven(joined.eTag()), "an ETag");
        } else if (reply instanceof CopyObjectResponse copy) {
            require(
                    copy.copyObjectResult() != null
                            && isGiven(copy.copyObjectResult().eTag()),
                    "an ETag");
        } else if (reply instanceof HeadObjectResponse head) {
            require(isGiven(head.eTag()) && head.contentLength() != null, "a length and an ETag");
        } else if (reply instanceof DeleteObjectResponse || reply instanceof AbortMultipartUploadResponse) {
            require(http.statusCode() == NO_CONTENT, "the status of a deletion");
        } else if (reply instanceof ListObjectsV2Response page) {
            requirePage(page.isTruncated(), page.nextContinuationToken());
            // The SDK decodes them only later.
            boolean encoded = page.encodingType() == EncodingType.URL;
            requireBelow(
                    context.request(),
                    page.contents().stream()
                            .map(S3Object::key)
                            .map(key -> encoded ? SdkHttpUtils.urlDecode(key) : key));
        } else if (reply instanceof ListObjectVersionsResponse page) {
            requirePage(page.isTruncated(), page.nextKeyMarker());
            requireBelow(context.request(), page.versions().stream().map(ObjectVersion::key));
            requireBelow(context.request(), page.deleteMarkers().stream().map(DeleteMarkerEntry::key));
        } else if (reply instanceof ListMultipartUploadsResponse page) {
            requirePage(page.isTruncated(), page.nextKeyMarker());
        }
    }

    /** A web server gives its own pages an ETag too, but the store's reply to a put has no body. */
    private static void requireStored(@Nullable String etag, SdkHttpResponse http) {
        require(isGiven(etag), "an ETag");
        require(http.firstMatchingHeader("Content-Length").map("0"::equals).orElse(!isWebPage(http)), "an empty body");
    }

    private static void requirePage(@Nullable Boolean truncated, @Nullable String next) {
        require(truncated != null && (!truncated || isGiven(next)), "the listing's end, or a way to its next page");
    }

    private static void requireBelow(SdkRequest listing, Stream<String> keys) {
        String prefix = listing.getValueForField("Prefix", String.class).orElse("");
        require(keys.allMatch(key -> key != null && key.startsWith(prefix)), "only keys below " + prefix);
    }

    static boolean isWebPage(SdkHttpResponse http) {
        return http.firstMatchingHeader("Content-Type").orElse("").startsWith("text/html");
    }

    private static boolean isGiven(@Nullable String field) {
        return field != null && !field.isBlank();
    }

    private static void require(boolean holds, String expected) {
        if (!holds) {
            throw RetryableException.create("the reply is not the store's own, which would have " + expected);
        }
    }
}
