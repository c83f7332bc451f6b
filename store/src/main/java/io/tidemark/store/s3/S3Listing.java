package io.tidemark.store.s3;

import io.tidemark.core.ErrorCode;
import io.tidemark.store.ListPage;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Lists one folder of a bucket, by the bucket's continuation tokens.
 *
 * @param folder as the caller named {@code place}
 */
record S3Listing(S3Client client, S3Address place, String folder) {
    static final int KEYS_PER_REQUEST = 1000;

    private static final String TOKEN = "token ";

    ListPage page(String from, int limit) {
        Optional<String> after = ListPage.nameIn(from, folder);
        String startAfter =
                after.filter(name -> !name.equals(folder)).map(this::keyOf).orElse(null);
        String token = after.isPresent() ? null : from.substring(TOKEN.length());
        List<ObjectInfo> found = new ArrayList<>();
        do {
            ListObjectsV2Response reply = client.listObjectsV2(request(place.key(), limit - found.size())
                    .startAfter(token == null ? startAfter : null)
                    .continuationToken(token)
                    .build());
            reply.contents().forEach(object -> infoOf(object).ifPresent(found::add));
            token = tokenOf(reply);
        } while (token != null && found.size() < limit);
        return new ListPage(found, token == null ? null : TOKEN + token);
    }

    ListObjectsV2Request.Builder request(String prefix, int keys) {
        return ListObjectsV2Request.builder()
                .bucket(place.bucket())
                .prefix(prefix)
                // Others' names may have characters that XML cannot hold.
                .encodingType(Locations.isUri(folder) ? EncodingType.URL : null)
                .maxKeys(Math.min(keys, KEYS_PER_REQUEST));
    }

    private String keyOf(String location) {
        return place.key() + location.substring(folder.length());
    }

    /** Consoles mark folders with empty objects whose names end in a slash. */
    Optional<ObjectInfo> infoOf(S3Object object) {
        String location = folder + object.key().substring(place.key().length());
        return object.key().endsWith("/") || (!Locations.isUri(folder) && Locations.isHidden(location))
                ? Optional.empty()
                : Optional.of(S3Reads.info(location, object.size(), object.eTag()));
    }

    private @Nullable String tokenOf(ListObjectsV2Response reply) {
        String token = reply.nextContinuationToken();
        if (token != null && !token.isEmpty()) {
            return token;
        }
        if (Boolean.TRUE.equals(reply.isTruncated())) {
            throw ErrorCode.UNAVAILABLE.error(
                    "Cannot list " + folder + ": the store cut its listing short, and did not say where it goes on");
        }
        return null;
    }
}
