package io.tidemark.bench.lake;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.bench.rig.ImitatedS3;
import io.tidemark.bench.rig.PooledLimit;
import io.tidemark.bench.rig.Requests;
import io.tidemark.bench.rig.SmallServer;
import io.tidemark.bench.workload.TableShape;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;

/**
 * The machines that hold a lake which is too large for one. Each has a share of the first files in a bucket of its own, and
 * tells of them and of its requests on the port after its store's. One deals out the files' numbers, so that a slow machine
 * writes fewer, and keeps each day's limit for all.
 */
public record Shares(Scheduler scheduler, List<String> stores) {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final PartitionSpec NO_PARTITIONS = PartitionSpec.unpartitioned();

    private record Listing(String shape, List<String> files) {}

    /** @param written a share's files are asked for while it is still writing them */
    public static SmallServer serve(ImitatedS3 s3, TableShape shape, CompletableFuture<List<DataFile>> written) {
        URI store = s3.endpoint();
        AtomicInteger dealt = new AtomicInteger();
        PooledLimit.Keeper limits = PooledLimit.keeper(ImitatedS3.READS_PER_PREFIX);
        return new SmallServer(store.getHost(), store.getPort() + 1, exchange -> {
            Object reply = switch (exchange.getRequestURI().getPath()) {
                case "/files" ->
                    new Listing(
                            shape.toString(),
                            written.join().stream()
                                    .map(file -> ContentFileParser.toJson(file, NO_PARTITIONS))
                                    .toList());
                case "/next" -> dealt.getAndIncrement();
                case "/reads" ->
                    limits.charge(JSON.readValue(exchange.getRequestURI().getQuery(), new TypeReference<>() {}));
                case "/clear" -> {
                    s3.forget(path -> Lake.Part.of(path) == Lake.Part.CLUSTER_STORE);
                    yield true;
                }
                default -> s3.requests(Lake.Part::of);
            };
            SmallServer.sendJson(exchange, 200, JSON.writeValueAsBytes(reply));
        });
    }

    /** Gives numbers that no other machine has got from that dealer, and after {@code most} of them one that no file has. */
    public static IntSupplier numbersFrom(String dealer, int most) {
        AtomicInteger asked = new AtomicInteger();
        return () -> asked.getAndIncrement() < most
                ? ask(dealer, "/next", new TypeReference<Integer>() {})
                : Integer.MAX_VALUE;
    }

    public static PooledLimit.Keeper keeperAt(String dealer) {
        return reads -> ask(
                dealer,
                "/reads?" + URLEncoder.encode(JSON.valueToTree(reads).toString(), StandardCharsets.UTF_8),
                new TypeReference<>() {});
    }

    public Map<Lake.Part, Requests> requests() {
        return scheduler
                .map(
                        stores,
                        stores.size() + 1,
                        store -> ask(store, "/requests", new TypeReference<Map<Lake.Part, Requests>>() {}))
                .stream()
                .flatMap(counts -> counts.entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Requests::plus));
    }

    /** In no order. It waits until all are written. */
    List<DataFile> files(TableShape shape) {
        return scheduler
                .map(stores, Runtime.getRuntime().availableProcessors(), store -> filesOf(store, shape))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private static List<DataFile> filesOf(String store, TableShape shape) {
        Listing listing = ask(store, "/files", new TypeReference<>() {});
        if (!listing.shape().equals(shape.toString())) {
            throw ErrorCode.INVALID.error("The share at " + store + " is of " + listing.shape() + ", and not of "
                    + shape + ": give it the same --seed, --files, --rows-per-file and --key");
        }
        return listing.files().stream().map(Shares::parse).toList();
    }

    private static DataFile parse(String file) {
        try {
            JsonNode fields = JSON.readTree(file);
            return (DataFile) ContentFileParser.fromJson(fields, Map.of(NO_PARTITIONS.specId(), NO_PARTITIONS));
        } catch (IOException e) {
            throw ErrorCode.INTERNAL.error("A share described a file wrongly: " + e, e);
        }
    }

    private static <T> T ask(String store, String path, TypeReference<T> type) {
        URI address = URI.create("http://" + store);
        URI route = URI.create("http://" + address.getHost() + ":" + (address.getPort() + 1) + path);
        try (var reply = route.toURL().openStream()) {
            return JSON.readValue(reply, type);
        } catch (IOException e) {
            throw ErrorCode.UNAVAILABLE.error("Cannot ask the share at " + store + ": " + e, e);
        }
    }
}
