package io.tidemark.store;

import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Moment;
import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.s3.S3Errors;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The data and upload stores that have been given up for good. A retirement is first proposed, so that any node which still
 * reaches the store can turn it down. Once it stands, every node learns of it before its lease ends.
 *
 * <pre>
 * catalog/@retired/N = envelope("TMRT", 1, json({"retired": [place in the layout], "proposed": place | null}))
 * </pre>
 *
 * They lie with the logs, so a process that cannot read them cannot commit either.
 */
final class Retirements {
    private static final Logger LOG = LoggerFactory.getLogger(Retirements.class);
    private static final Duration LEASE = Duration.ofSeconds(6);
    private static final Duration TIME_TO_OBJECT = Duration.ofSeconds(8);
    private static final Duration TIME_TO_LEARN = LEASE.plusSeconds(1);

    record Step(List<Integer> retired, @Nullable Integer proposed) {}

    private record Reading(List<ObjectInfo> listed, Step last, Moment begun) {}

    private final StoreConfig config;
    private final NumberedRecords<Step> records;
    private final Consumer<URI> checkClaim;
    private final Consumer<URI> onRetired;
    private final Scheduler scheduler;
    private final AtomicBoolean readingAhead = new AtomicBoolean();
    private volatile @Nullable Reading known;
    private volatile boolean ofANode;

    /** @param onRetired may be told of a store more than once */
    Retirements(
            StoreConfig config,
            Function<URI, ObjectStore> stores,
            Consumer<URI> checkClaim,
            Consumer<URI> onRetired,
            Scheduler scheduler) {
        this.config = config;
        this.records = recordsOf(config, stores);
        this.checkClaim = checkClaim;
        this.onRetired = onRetired;
        this.scheduler = scheduler;
    }

    static Set<URI> in(StoreConfig config, Function<URI, ObjectStore> stores) {
        NumberedRecords<Step> records = recordsOf(config, stores);
        return records.list().stream()
                .limit(1)
                .flatMap(newest -> records.read(newest).retired().stream())
                .map(config.addresses()::get)
                .collect(Collectors.toSet());
    }

    private static NumberedRecords<Step> recordsOf(StoreConfig config, Function<URI, ObjectStore> stores) {
        URI log = Objects.requireNonNullElse(config.log(), config.main());
        return new NumberedRecords<>(stores.apply(log), "catalog/@retired/", new Envelope("TMRT", 1), Step.class);
    }

    /** A node calls this every few seconds. */
    void renew() {
        ofANode = true;
        Reading reading = read();
        Integer proposed = reading.last().proposed();
        if (proposed != null) {
            scheduler.start(() -> {
                if (answers(config.addresses().get(proposed))) {
                    records.append(reading.listed(), new Step(reading.last().retired(), null));
                }
            });
        }
    }

    /** Before each use of a data or upload store. A writer does not wait, since no sequencer finds a part in a retired store. */
    void requireKnown() {
        Reading last = known;
        Duration age = last == null ? LEASE : last.begun().age(scheduler);
        if (ofANode && age.compareTo(LEASE) >= 0) {
            read();
        } else if (!ofANode
                && age.compareTo(Tenancy.RENEWAL_INTERVAL) >= 0
                && readingAhead.compareAndSet(false, true)) {
            scheduler.start(() -> {
                tryToRead();
                scheduler.after(Tenancy.RENEWAL_INTERVAL, () -> readingAhead.set(false));
            });
        }
    }

    /** A writer may lack the permission. */
    void tryToRead() {
        try {
            read();
        } catch (TidemarkException e) {
            LOG.debug("Cannot see which stores are retired: {}", e.getMessage());
        }
    }

    /** Returns once no node uses the store. Throws {@code refused} if it answers this process or any node. */
    void retire(URI address) {
        int place = config.addresses().indexOf(address);
        Reading before = read();
        List<Integer> retired = before.last().retired();
        if (!retired.contains(place)) {
            CompletableFuture<Boolean> answer = scheduler.fork(() -> answers(address));
            if (scheduler.awaitDone(answer, TIME_TO_OBJECT) && scheduler.await(answer)) {
                throw refusal(address, "it is there");
            }
            Step proposal = new Step(retired, place);
            records.append(before.listed(), proposal);
            Reading proposed = read();
            scheduler.sleep(TIME_TO_OBJECT);
            if (proposed.last().equals(proposal)) {
                records.append(
                        proposed.listed(),
                        new Step(
                                Stream.concat(retired.stream(), Stream.of(place))
                                        .toList(),
                                null));
            }
            if (!read().last().retired().contains(place)) {
                throw refusal(address, "a node has just reached it, or another store is being retired");
            }
        }
        scheduler.sleep(TIME_TO_LEARN);
    }

    private Reading read() {
        Moment begun = Moment.now(scheduler);
        Reading earlier = known;
        List<ObjectInfo> listed = records.list();
        Step last = earlier != null && earlier.listed().equals(listed)
                ? earlier.last()
                : listed.stream().findFirst().map(records::read).orElse(new Step(List.of(), null));
        last.retired().stream().map(config.addresses()::get).forEach(onRetired);
        Reading reading = new Reading(listed, last, begun);
        known = reading;
        return reading;
    }

    private boolean answers(URI address) {
        try {
            checkClaim.accept(address);
            return true;
        } catch (TidemarkException e) {
            return StoreFault.is(StoreFault.Kind.THROTTLED, e) || S3Errors.deniesWhatIsThere(e);
        }
    }

    private static TidemarkException refusal(URI address, String why) {
        return ErrorCode.REFUSED.error(
                "Cannot retire " + address + ": " + why + ". Only a store that is lost can be retired.");
    }
}
