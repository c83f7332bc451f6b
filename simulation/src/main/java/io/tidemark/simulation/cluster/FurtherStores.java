package io.tidemark.simulation.cluster;

import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import io.tidemark.format.part.TablePaths;
import io.tidemark.simulation.world.InlineScheduler;
import io.tidemark.simulation.world.SimulatedProcess;
import io.tidemark.simulation.world.Violation;
import io.tidemark.simulation.world.World;
import io.tidemark.store.Capabilities;
import io.tidemark.store.ClusterStore;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.StoreConfig;
import io.tidemark.store.Stores;
import io.tidemark.store.Upload;
import io.tidemark.store.health.WatchedStore;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Data and upload stores beside the main one, behind the product's own routing. All objects stay in one place, where the oracle
 * reads them, and each store shows only its own.
 */
public final class FurtherStores {
    public static final URI MAIN = address("main");
    public static final URI LOG = address("log");
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    public enum Absence {
        REFUSES,
        HANGS,
        /** It has come up with the wrong disk. */
        SHOWS_NOTHING
    }

    private record Outage(URI store, Predicate<String> processes, Absence kind) {}

    private final StoreConfig config;
    private final Map<String, URI> homes = new HashMap<>();
    private final List<Outage> outages = new ArrayList<>();
    private final Map<URI, Duration> delays = new HashMap<>();
    private final Set<URI> forbidden = new HashSet<>();
    private final Set<URI> unclaimed = new HashSet<>();

    FurtherStores(World world, ObjectStore objects, int dataStores, int uploadStores, boolean logStore) {
        StoreConfig wanted = new StoreConfig(
                MAIN, logStore ? LOG : null, addresses("data-", dataStores), addresses("uploads-", uploadStores));
        Scheduler scheduler = new InlineScheduler(world);
        this.config = Stores.establish(wanted, address -> new Share(address, objects, "", scheduler), scheduler);
    }

    /** The data stores come first. */
    public List<URI> addresses() {
        return Stream.concat(config.data().stream(), config.uploads().stream()).toList();
    }

    public URI homeOf(String location) {
        return homes.getOrDefault(location, MAIN);
    }

    /** Returns what brings it back. */
    public Runnable takeAway(URI store, Predicate<String> fromProcesses, Absence kind) {
        Outage outage = new Outage(store, fromProcesses, kind);
        outages.add(outage);
        return () -> outages.remove(outage);
    }

    /** As a blank bucket that takes writes has none. Returns what shows it again. */
    public Runnable hideClaimOf(URI store) {
        unclaimed.add(store);
        return () -> unclaimed.remove(store);
    }

    public void slowDown(URI store, Duration delay) {
        delays.put(store, delay);
    }

    public void bringAllBack() {
        outages.clear();
    }

    /** From now on, a node that looks for a table's object there fails the run. */
    public void forbid(URI store) {
        forbidden.add(store);
    }

    ClusterStore seenBy(SimulatedProcess process, ObjectStore remote) {
        return Stores.joined(config, address -> new Share(address, remote, process.name(), process), process);
    }

    private static List<URI> addresses(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(i -> address(prefix + i)).toList();
    }

    private static URI address(String bucket) {
        return StoreConfig.address("s3://" + bucket + "/?endpoint=http://stores.invalid");
    }

    private final class Share implements ObjectStore {
        private final URI address;
        private final ObjectStore all;
        private final String process;
        private final Scheduler scheduler;

        Share(URI address, ObjectStore all, String process, Scheduler scheduler) {
            this.address = address;
            this.all = all;
            this.process = process;
            this.scheduler = scheduler;
        }

        @Override
        public byte[] get(String location) {
            return all.get(found(location).orElseThrow(() -> new MissingObjectException(location)));
        }

        @Override
        public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
            String name = found(slice.location()).orElseThrow(() -> new MissingObjectException(slice.location()));
            all.read(new Slice(name, slice.offset(), slice.length()), etag, target, targetOffset);
        }

        @Override
        public Optional<ObjectInfo> stat(String location) {
            return found(location).flatMap(all::stat).map(info -> new ObjectInfo(location, info.size(), info.etag()));
        }

        @Override
        public void put(String location, byte[] bytes) {
            requireWritable();
            homes.putIfAbsent(nameOf(location), address);
            all.put(nameOf(location), bytes);
            homes.put(nameOf(location), address);
        }

        @Override
        public boolean putIfAbsent(String location, byte[] bytes) {
            requireWritable();
            homes.putIfAbsent(nameOf(location), address);
            return all.putIfAbsent(nameOf(location), bytes);
        }

        @Override
        public Upload upload(String location) {
            return Upload.buffered(bytes -> put(location, bytes));
        }

        @Override
        public List<ObjectInfo> list(String folder, int limit) {
            if (!showsObjects(null)) {
                return List.of();
            }
            int prefix = nameOf(folder).length() - folder.length();
            return all.list(nameOf(folder), Integer.MAX_VALUE).stream()
                    .filter(info -> isOwn(info.location()))
                    .filter(info ->
                            !(unclaimed.contains(address) && info.location().contains("/terms/0-origin")))
                    .limit(limit)
                    .map(info -> new ObjectInfo(info.location().substring(prefix), info.size(), info.etag()))
                    .toList();
        }

        @Override
        public void delete(List<String> locations) {
            requireWritable();
            all.delete(locations.stream().map(this::nameOf).filter(this::isOwn).toList());
        }

        /** A store that locks names stands for MinIO, which has a host of its own. */
        @Override
        public Capabilities capabilitiesOf(String location) {
            return all.capabilitiesOf(location).locksNames()
                    ? Capabilities.selfHosted(address.getHost()).lockingNames()
                    : Capabilities.AWS;
        }

        @Override
        public String uriOf(String location) {
            return Locations.isUri(location) ? location : "s3://" + address.getHost() + "/" + location;
        }

        private Optional<String> found(String location) {
            Violation.unless(
                    !(forbidden.contains(address) && location.startsWith(TablePaths.ALL)),
                    () -> process + " looked for " + location + " in a store that is retired");
            return showsObjects(location) && !(unclaimed.contains(address) && location.equals(WatchedStore.CLAIM))
                    ? Optional.of(nameOf(location)).filter(this::isOwn)
                    : Optional.empty();
        }

        private boolean isOwn(String name) {
            return homes.getOrDefault(name, address).equals(address);
        }

        private String nameOf(String location) {
            return address.equals(MAIN)
                            || location.startsWith(TablePaths.ALL)
                            || (address.equals(LOG) && !location.startsWith("layout/"))
                    ? location
                    : address.getHost() + "/" + location;
        }

        private void requireWritable() {
            if (!showsObjects(null)) {
                throw new StoreFault(StoreFault.Kind.FAILED, null, address + " has no disk to write to", null);
            }
        }

        private boolean showsObjects(@Nullable String read) {
            if (delays.get(address) instanceof Duration delay) {
                scheduler.sleep(delay);
            }
            Absence kind = outages.stream()
                    .filter(outage ->
                            outage.store().equals(address) && outage.processes().test(process))
                    .map(Outage::kind)
                    .findFirst()
                    .orElse(null);
            if (kind == null) {
                return true;
            }
            scheduler.sleep(kind == Absence.HANGS ? TIMEOUT : Duration.ofMillis(20));
            if (kind != Absence.SHOWS_NOTHING) {
                throw new StoreFault(
                        StoreFault.Kind.FAILED,
                        read,
                        "No connection to " + uriOf(Objects.requireNonNullElse(read, "")),
                        null);
            }
            return false;
        }
    }
}
