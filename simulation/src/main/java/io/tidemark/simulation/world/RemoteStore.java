package io.tidemark.simulation.world;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.Capabilities;
import io.tidemark.store.ListPage;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Upload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The store as one process sees it, across the network. */
public final class RemoteStore implements ObjectStore {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int SHORTEST_PAGE = 20;
    private static final int PAGE_SPREAD = 2000;

    private final World world;
    private final Faults faults;
    private final Network network;
    private final ObjectStore objects;
    private final StoreWatcher watcher;
    private final SimulatedProcess process;

    public RemoteStore(
            World world,
            Faults faults,
            Network network,
            ObjectStore objects,
            StoreWatcher watcher,
            SimulatedProcess process) {
        this.world = world;
        this.faults = faults;
        this.network = network;
        this.objects = objects;
        this.watcher = watcher;
        this.process = process;
    }

    @Override
    public byte[] get(String location) {
        world.reachIf(location.contains("/checkpoints/"), RarePath.CHECKPOINT_READ);
        return send(Call.Verb.READ, location, () -> faults.asRead(location, 0, objects.get(location)));
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        // A late reply must not write into a buffer that its caller has moved on with.
        byte[] bytes = send(Call.Verb.READ, slice.location(), () -> {
            byte[] read = new byte[Math.toIntExact(slice.length())];
            objects.read(slice, etag, read, 0);
            return faults.asRead(slice.location(), slice.offset(), read);
        });
        System.arraycopy(bytes, 0, target, targetOffset, bytes.length);
    }

    @Override
    public void put(String location, byte[] bytes) {
        byte[] sent = bytes.clone();
        boolean replaced = send(Call.Verb.PUT, location, () -> {
            if (faults.swallows(location)) {
                return false;
            }
            boolean again = objects.stat(location).isPresent();
            objects.put(location, sent);
            landed(location, sent);
            return again && faults.unlistsWhileRewritten(location);
        });
        if (replaced) {
            process.sleep(Faults.REWRITING);
        }
    }

    @Override
    public Capabilities capabilitiesOf(String location) {
        return faults.storeLocksNames() ? Capabilities.MEMORY.lockingNames() : Capabilities.MEMORY;
    }

    @Override
    public void ping(String location) {
        if (faults.isLocked(location)) {
            process.sleep(Duration.ofSeconds(1));
        }
        ObjectStore.super.ping(location);
    }

    @Override
    public boolean putIfAbsent(String location, byte[] bytes) {
        return faults.locking(location, () -> sendPutIfAbsent(location, bytes));
    }

    private boolean sendPutIfAbsent(String location, byte[] bytes) {
        Call call = new Call(process.name(), Call.STORE, Call.Verb.PUT_IF_ABSENT, location);
        return send(call, () -> {
            if (faults.swallows(location)) {
                return true;
            }
            boolean struck = faults.strikes(call);
            if (struck && world.dice().nextBoolean()) {
                world.reach(RarePath.PUT_CONFLICTED);
                throw ErrorCode.UNAVAILABLE.error("409: another conditional write of " + location + " is under way");
            }
            boolean won = objects.putIfAbsent(location, bytes);
            if (won) {
                landed(location, bytes);
            }
            // A client that retries by itself gets a 412 for its own first attempt.
            world.reachIf(won && struck, RarePath.PUT_LOST_TO_ITSELF);
            return won && !struck;
        });
    }

    @Override
    public Upload upload(String location) {
        return Upload.buffered(bytes -> put(location, bytes));
    }

    @Override
    public Optional<ObjectInfo> stat(String location) {
        return send(Call.Verb.READ, location, () -> objects.stat(location));
    }

    @Override
    public List<ObjectInfo> list(String folder, int limit) {
        return send(Call.Verb.LIST, folder, () -> {
            List<String> unlisted = faults.unlisted();
            return unlisted.isEmpty()
                    ? objects.list(folder, limit)
                    : objects.list(folder, Integer.MAX_VALUE).stream()
                            .filter(found -> !unlisted.contains(found.location()))
                            .limit(limit)
                            .toList();
        });
    }

    /** A bucket may give a page fewer names than were asked for. */
    @Override
    public ListPage page(String folder, String from, int limit) {
        int length = Math.min(limit, SHORTEST_PAGE + Math.floorMod((folder + from).hashCode(), PAGE_SPREAD));
        return send(Call.Verb.LIST, folder, () -> objects.page(folder, from, length));
    }

    /** Not atomic: the objects go in two requests, in no particular order. */
    @Override
    public void delete(List<String> locations) {
        List<String> shuffled = new ArrayList<>(locations);
        Collections.shuffle(shuffled, world.dice());
        int split = world.dice().between(0, shuffled.size());
        deleteTogether(shuffled.subList(0, split));
        deleteTogether(shuffled.subList(split, shuffled.size()));
    }

    private void deleteTogether(List<String> locations) {
        if (!locations.isEmpty()) {
            send(Call.Verb.DELETE, locations.getFirst(), () -> {
                locations.forEach(watcher::deleting);
                objects.delete(locations);
                world.note(() -> process.name() + " deleted " + locations);
                return true;
            });
        }
    }

    private void landed(String location, byte[] bytes) {
        world.absorb(location.hashCode());
        world.absorb(Arrays.hashCode(bytes));
        world.note(() -> process.name() + " stored " + location);
        watcher.stored(location, bytes);
    }

    private <T> T send(Call.Verb verb, String subject, Supplier<T> operation) {
        return send(new Call(process.name(), Call.STORE, verb, subject), operation);
    }

    private <T> T send(Call call, Supplier<T> operation) {
        return network.send(process, call, TIMEOUT, () -> {
            try {
                faults.throwIfRefused(call);
                if (faults.hides(call)) {
                    throw new MissingObjectException(call.subject());
                }
                return CompletableFuture.completedFuture(operation.get());
            } catch (TidemarkException e) {
                world.reachIf(
                        e instanceof MissingObjectException && call.subject().startsWith("tables/"),
                        RarePath.DELETED_OBJECT_READ);
                return CompletableFuture.failedFuture(e);
            }
        });
    }
}
