package io.tidemark.store;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.health.WatchedStore;
import io.tidemark.store.s3.S3Address;
import io.tidemark.store.s3.S3Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records a cluster's layout in its main store, so that a node needs only that address and no two nodes can disagree
 * about where an object is.
 *
 * <pre>
 * layout/claim      = envelope("TMCL", 1, utf8(clusterId " " role))     in every store; role = main | data-N | log
 * layout/descriptor = envelope("TMLY", 1, json({"log": uri | null, "data": [uri]}))     in the main store
 *                   | envelope("TMLY", 2, json({"log": uri | null, "data": [uri], "uploads": [uri]}))
 * </pre>
 *
 * Version 2 is written only if there are upload stores, whose roles go on from the data stores'. The claims are written first. Once there is a descriptor, a store without its claim was emptied or is the wrong one.
 */
final class LayoutDescriptor {
    static final String FOLDER = "layout/";
    static final String CLAIM = WatchedStore.CLAIM;
    static final String DESCRIPTOR = FOLDER + "descriptor";
    private static final Envelope CLAIM_FORMAT = new Envelope("TMCL", 1);
    private static final Envelope DESCRIPTOR_FORMAT = new Envelope("TMLY", 1);
    private static final Envelope WITH_UPLOADS_FORMAT = new Envelope("TMLY", 2);
    /** Narrow, since a new cluster may be set up in a place that has its user's own folders. */
    private static final Pattern OWN_OBJECT = Pattern.compile(
            "layout/marks/.*|nodes/\\p{XDigit}+|catalog/(@.*|[^/]+/[0-9]+)|(tables|witness)/\\p{XDigit}{32}/.*|witness/@.*");

    private static final ObjectMapper JSON = new ObjectMapper();

    /** The main address is left out, as nodes may know that store by different names. */
    record Stored(
            @Nullable URI log,
            List<URI> data,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<URI> uploads) {
        static Stored of(StoreConfig config) {
            return new Stored(config.log(), config.data(), config.uploads());
        }

        StoreConfig at(URI main) {
            return new StoreConfig(main, log, data, uploads);
        }
    }

    private LayoutDescriptor() {}

    /** Returns the cluster's layout, and records the wanted one if there is none yet. Data and upload stores are left to {@link #claimCheck}. */
    static StoreConfig establish(StoreConfig wanted, Function<URI, ObjectStore> stores, Scheduler scheduler) {
        ObjectStore main = stores.apply(wanted.main());
        Optional<StoreConfig> found = find(wanted.main(), main);
        if (found.isEmpty()) {
            requireUnused(wanted, stores);
            if (wanted.mustExist()) {
                throw FolderPresence.away(wanted.main().toString(), "its " + DESCRIPTOR + " is missing");
            }
            requireDistinct(wanted);
            wanted.addresses().forEach(address -> FolderMark.require(address, stores.apply(address)));
            main.putIfAbsent(
                    CLAIM,
                    seal(UUID.nameUUIDFromBytes(scheduler.uniqueName().getBytes(StandardCharsets.UTF_8)) + " main"));
            checkClaims(wanted, stores, true, address -> true);
            main.putIfAbsent(DESCRIPTOR, encode(wanted));
        }
        StoreConfig recorded = found.orElseGet(() -> decode(wanted.main(), main));
        if (differs(wanted, recorded)) {
            new Relocation(wanted, stores, scheduler).carryOut(recorded);
            main.put(DESCRIPTOR, encode(wanted));
            return decode(wanted.main(), main);
        }
        StoreConfig layout = wanted.addresses().size() > 1 ? Stored.of(wanted).at(wanted.main()) : recorded;
        checkClaims(layout, stores, false, address -> !layout.mayBeAway(address));
        return layout;
    }

    /** Only a node may, since a writer can have its layout from a server that is yet to be restarted. */
    static void recordEncryption(StoreConfig layout, ObjectStore main) {
        StoreConfig recorded = decode(layout.main(), main);
        if (layout.hasSameStoresAs(recorded) && !layout.addresses().equals(recorded.addresses())) {
            main.put(DESCRIPTOR, encode(layout));
        }
    }

    private static boolean hasDescriptor(ObjectStore main) {
        return load(main, DESCRIPTOR, DESCRIPTOR_FORMAT, WITH_UPLOADS_FORMAT).isPresent();
    }

    private static boolean differs(StoreConfig wanted, StoreConfig recorded) {
        return wanted.addresses().size() > 1 && !wanted.hasSameStoresAs(recorded);
    }

    /** A claim alone is a first start that was cut short. The second look is for a node that started just now. */
    private static void requireUnused(StoreConfig wanted, Function<URI, ObjectStore> stores) {
        ObjectStore main = stores.apply(wanted.main());
        BackupPlace.refuseIfUnfinished(main);
        boolean claimed = load(main, CLAIM, CLAIM_FORMAT).isPresent();
        boolean used = (claimed ? wanted.addresses() : List.of(wanted.main()))
                .stream()
                        .map(stores)
                        .flatMap(store -> Stream.of(StorePlace.MARKS, "nodes/", "catalog/", "tables/", "witness/")
                                .flatMap(folder -> store.list(folder, 1).stream()))
                        .anyMatch(found -> OWN_OBJECT.matcher(found.location()).matches());
        if (used && !hasDescriptor(main)) {
            throw new DamagedObjectException(
                    main.uriOf(DESCRIPTOR),
                    "it is missing, although a cluster has used this store. Restore it from any backup of the store");
        }
    }

    static void checkLayout(StoreConfig config, Function<URI, ObjectStore> stores) {
        requireDistinct(config);
        checkClaims(config, stores, false, address -> !config.mayBeAway(address));
        Set<URI> retired = Retirements.in(config, stores);
        checkClaims(config, stores, false, address -> config.mayBeAway(address) && !retired.contains(address));
    }

    private static void requireDistinct(StoreConfig config) {
        List<URI> addresses = config.addresses();
        Map<String, S3Endpoint> endpoints = new HashMap<>();
        for (URI address : addresses) {
            if (Collections.frequency(addresses, address) > 1) {
                throw ErrorCode.INVALID.error("Invalid store layout: " + address + " is named twice");
            }
            if (Locations.isS3Uri(address.toString())) {
                S3Address place = S3Address.parse(address.toString());
                S3Endpoint endpoint = S3Endpoint.of(place.endpoint());
                if (!endpoints
                        .computeIfAbsent(place.bucket(), bucket -> endpoint)
                        .equals(endpoint)) {
                    throw ErrorCode.INVALID.error(
                            "Invalid store layout: the bucket " + place.bucket()
                                    + " is at two endpoints. Give each a name of its own, so that an s3: URI names one object.");
                }
            }
        }
    }

    /** Checks the claim of the store that it is given. It reads the main store's only until it has it. */
    static Consumer<URI> claimCheck(StoreConfig config, Function<URI, ObjectStore> stores) {
        AtomicReference<@Nullable String> known = new AtomicReference<>();
        return address -> {
            String clusterId = Objects.requireNonNullElseGet(known.get(), () -> clusterIdOf(config, stores));
            known.set(clusterId);
            checkClaims(clusterId, config, stores, false, address::equals);
        };
    }

    private static void checkClaims(
            StoreConfig config, Function<URI, ObjectStore> stores, boolean claim, Predicate<URI> included) {
        checkClaims(clusterIdOf(config, stores), config, stores, claim, included);
    }

    private static String clusterIdOf(StoreConfig config, Function<URI, ObjectStore> stores) {
        String mainClaim =
                load(stores.apply(config.main()), CLAIM, CLAIM_FORMAT).orElseThrow(() -> emptied(config.main()));
        if (!mainClaim.endsWith(" main")) {
            throw ErrorCode.INVALID.error(
                    "Cannot open " + config.main()
                            + ": it is a log, data or upload store of a cluster. Give the address of that cluster's main store.");
        }
        return mainClaim.substring(0, mainClaim.indexOf(' '));
    }

    private static void checkClaims(
            String clusterId,
            StoreConfig config,
            Function<URI, ObjectStore> stores,
            boolean claim,
            Predicate<URI> included) {
        List<URI> addresses = config.addresses();
        for (int i = 1; i < addresses.size(); i++) {
            URI address = addresses.get(i);
            if (!included.test(address)) {
                continue;
            }
            String expected = clusterId + (address.equals(config.log()) ? " log" : " data-" + i);
            if (claim) {
                stores.apply(address).putIfAbsent(CLAIM, seal(expected));
            }
            if (!load(stores.apply(address), CLAIM, CLAIM_FORMAT)
                    .orElseThrow(() -> unclaimed(address))
                    .equals(expected)) {
                throw ErrorCode.INVALID.error("Cannot use " + address
                        + ": it belongs to another cluster, or has another role in this one. Choose an empty place.");
            }
        }
    }

    private static TidemarkException unclaimed(URI address) {
        // A folder cannot tell that it was emptied from a disk that is not mounted.
        if (Locations.isFileUri(address.toString())) {
            return FolderPresence.away(address.toString(), "its " + CLAIM + " is missing");
        }
        return emptied(address);
    }

    private static TidemarkException emptied(URI address) {
        return new DamagedObjectException(
                CLAIM + " in " + address,
                "it is missing, so this store was emptied or is not the one the cluster uses");
    }

    private static Optional<String> load(ObjectStore store, String key, Envelope... versions) {
        try {
            byte[] sealed = store.get(key);
            return Optional.of(StandardCharsets.UTF_8
                    .decode(Envelope.versionOf(sealed, versions).open(sealed, store.uriOf(key)))
                    .toString());
        } catch (MissingObjectException e) {
            return Optional.empty();
        }
    }

    private static byte[] seal(String claim) {
        return CLAIM_FORMAT.seal(claim.getBytes(StandardCharsets.UTF_8));
    }

    /** It names no store at all. */
    static byte[] ofASingleStore() {
        return encode(StoreConfig.of(URI.create("file:///")));
    }

    private static byte[] encode(StoreConfig config) {
        try {
            return (config.uploads().isEmpty() ? DESCRIPTOR_FORMAT : WITH_UPLOADS_FORMAT)
                    .seal(JSON.writeValueAsBytes(Stored.of(config)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static StoreConfig decode(URI address, ObjectStore main) {
        return find(address, main).orElseThrow(() -> new MissingObjectException(main.uriOf(DESCRIPTOR)));
    }

    private static Optional<StoreConfig> find(URI address, ObjectStore main) {
        return load(main, DESCRIPTOR, DESCRIPTOR_FORMAT, WITH_UPLOADS_FORMAT).map(json -> {
            try {
                return JSON.readValue(json, Stored.class).at(address);
            } catch (IOException e) {
                throw new DamagedObjectException(main.uriOf(DESCRIPTOR), "it is not a store layout", e);
            }
        });
    }

    static String describe(StoreConfig config) {
        return (config.log() == null ? "no log store" : "the log store " + config.log()) + " and "
                + (config.data().isEmpty() ? "no further data stores" : "the data stores " + config.data())
                + (config.uploads().isEmpty() ? "" : ", and the upload stores " + config.uploads());
    }
}
