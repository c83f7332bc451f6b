package io.tidemark.store.s3;

import io.tidemark.store.Unfinished;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Finds and aborts multipart uploads that have not been completed. */
record S3Multiparts(S3Client client, S3Address root) {
    /** Returns those that are left. */
    List<Unfinished> discard(List<String> folders, Predicate<Unfinished> doomed) {
        return S3Errors.call("list unfinished uploads in", root, () -> {
            try {
                return discardListed(folders, doomed);
            } catch (S3Exception refusal) {
                S3Versions.requireRefusal(refusal);
                return List.of(
                        new Unfinished(
                                uriOf(root.key() + folders.get(0)),
                                null,
                                0,
                                "killed writers may have left multipart uploads, and discarding them takes s3:ListBucketMultipartUploads and s3:AbortMultipartUpload"));
            }
        });
    }

    /** After a restart, MinIO lists an upload only if it is asked for that very key. {@link #discard} tells of a refusal. */
    void discardAllOf(String target) {
        String key = root.key() + target;
        try {
            client
                    .listMultipartUploadsPaginator(
                            request -> request.bucket(root.bucket()).prefix(key))
                    .uploads()
                    .stream()
                    .filter(upload -> upload.key().equals(key))
                    .forEach(this::abort);
        } catch (S3Exception refusal) {
            S3Versions.requireRefusal(refusal);
        }
    }

    private List<Unfinished> discardListed(List<String> folders, Predicate<Unfinished> doomed) {
        List<Unfinished> left = new ArrayList<>();
        // MinIO takes a prefix for a whole key, and would find nothing.
        for (MultipartUpload upload : client.listMultipartUploadsPaginator(request -> request.bucket(root.bucket()))
                .uploads()) {
            if (folders.stream().anyMatch(folder -> upload.key().startsWith(root.key() + folder))) {
                Unfinished found = new Unfinished(
                        uriOf(upload.key()),
                        upload.key().substring(root.key().length()),
                        upload.initiated().toEpochMilli(),
                        null);
                if (doomed.test(found)) {
                    abort(upload);
                } else {
                    left.add(found);
                }
            }
        }
        return left;
    }

    private void abort(MultipartUpload upload) {
        try {
            client.abortMultipartUpload(
                    request -> request.bucket(root.bucket()).key(upload.key()).uploadId(upload.uploadId()));
        } catch (NoSuchUploadException ended) {
            // Its writer has completed or aborted it.
        }
    }

    private String uriOf(String key) {
        return new S3Address(root.bucket(), key, root.endpoint()).location();
    }
}
