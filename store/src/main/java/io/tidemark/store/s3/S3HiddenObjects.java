package io.tidemark.store.s3;

import io.tidemark.store.Locations;
import io.tidemark.store.Unfinished;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Finds the objects that a listing leaves out. They mark multipart uploads, or come with a folder store that was copied to a bucket. */
record S3HiddenObjects(S3Client client, S3Address root) {
    /** Returns those that are left. */
    List<Unfinished> discard(String folder, Predicate<Unfinished> doomed) {
        return S3Errors.call("look for hidden objects in", root, () -> {
            List<Unfinished> left = new ArrayList<>();
            for (S3Object object : client.listObjectsV2Paginator(
                            request -> request.bucket(root.bucket()).prefix(root.key() + folder))
                    .contents()) {
                String key = object.key().substring(root.key().length());
                if (key.endsWith("/") || !Locations.isHidden(key)) {
                    continue;
                }
                Unfinished found = Unfinished.hidden(
                        new S3Address(root.bucket(), object.key(), root.endpoint()).location(),
                        key,
                        object.lastModified().toEpochMilli());
                if (found.obstacle() == null && doomed.test(found)) {
                    if (found.target() != null) {
                        new S3Multiparts(client, root).discardAllOf(found.target());
                    }
                    client.deleteObject(request -> request.bucket(root.bucket()).key(object.key()));
                } else {
                    left.add(found);
                }
            }
            return left;
        });
    }
}
