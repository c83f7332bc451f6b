package io.tidemark.store;

import io.tidemark.core.SystemScheduler;
import java.net.URI;
import java.util.List;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;

/** A bucket that a stock client fills, as a lake's own writers would. */
final class TestBucket implements AutoCloseable {
    private static final int AT_ONCE = 16;

    private final SystemScheduler scheduler = new SystemScheduler();
    private final S3Client client;
    private final String name;
    private final URI endpoint;

    TestBucket(URI endpoint, String name) {
        this.name = name;
        this.endpoint = endpoint;
        this.client = S3Client.builder()
                .region(Region.US_EAST_1)
                .endpointOverride(endpoint)
                .forcePathStyle(true)
                .build();
        if (client.listBuckets().buckets().stream()
                .noneMatch(bucket -> bucket.name().equals(name))) {
            client.createBucket(create -> create.bucket(name));
        }
    }

    void keepVersions() {
        client.putBucketVersioning(put ->
                put.bucket(name).versioningConfiguration(versions -> versions.status(BucketVersioningStatus.ENABLED)));
    }

    void put(List<String> keys) {
        scheduler.map(
                keys, AT_ONCE, key -> client.putObject(put -> put.bucket(name).key(key), RequestBody.fromString("x")));
    }

    void delete(List<String> keys) {
        scheduler.map(
                keys,
                AT_ONCE,
                key -> client.deleteObject(delete -> delete.bucket(name).key(key)));
    }

    ObjectStore open() {
        return Stores.openPlain(URI.create("s3://" + name + "/?endpoint=" + endpoint));
    }

    String uriOf(String key) {
        return "s3://" + name + "/" + key;
    }

    @Override
    public void close() {
        client.close();
        scheduler.close();
    }
}
