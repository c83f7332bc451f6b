package io.tidemark.store;

import static io.tidemark.store.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.store.wrapper.ForwardingStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TenancyTest {
    private static final String FILE = "tables/t/work/file";
    private static final String ENDPOINT_PROPERTY = "aws.endpointUrlS3";

    /** Time passes only while a newcomer waits. */
    private final class Clock implements Scheduler {
        private final RandomGenerator random = new SecureRandom();
        private long nanos;

        @Override
        public long nowMillis() {
            return 0;
        }

        @Override
        public long nanoTime() {
            return nanos;
        }

        @Override
        public RandomGenerator random() {
            return random;
        }

        @Override
        public <T> CompletableFuture<T> fork(Supplier<T> work) {
            return CompletableFuture.supplyAsync(work, Runnable::run);
        }

        @Override
        public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
            if (!future.isDone() && !timeout.isZero()) {
                nanos += timeout.toNanos();
                duringABid.run();
            }
            return future.isDone();
        }
    }

    private final Clock clock = new Clock();
    private final Map<Integer, HttpServer> endpoints = new HashMap<>();
    private Runnable duringABid = () -> {};
    private Tenancies original;

    @TempDir
    Path folder;

    @BeforeEach
    void startAndCopyTheMainStore() {
        original = start("main", "data");
        original.guarded(at("data")).put(FILE, new byte[1]);
        copy("main", "copy");
    }

    @Test
    void aCopyOfTheMainStoreIsRefusedWhileTheOriginalExists() {
        assertFails(ErrorCode.INVALID, "is still there", () -> start("copy"));
        start("main").guarded(at("data")).delete(List.of(FILE));
    }

    @Test
    void anotherNameOfTheMainStoreIsNoCopy() throws IOException {
        Files.createSymbolicLink(folder.resolve("link"), folder.resolve("main"));
        start("link").guarded(at("data")).delete(List.of(FILE));
        assertThat(clock.nanos).as("no bid").isZero();
    }

    @Test
    void aRestoreTakesTheStoresOfALostOriginalWhoseNodesThenChangeNothing() throws IOException {
        Files.move(folder.resolve("main"), folder.resolve("unmounted"));
        ObjectStore restored = takeOver("copy").guarded(at("data"));
        Files.move(folder.resolve("unmounted"), folder.resolve("main"));

        assertFails(
                ErrorCode.UNAVAILABLE,
                "now belongs",
                () -> original.guarded(at("data")).delete(List.of(FILE)));
        assertFails(
                ErrorCode.UNAVAILABLE,
                "now belongs",
                () -> original.guarded(at("main")).put("log/t/1", new byte[1]));
        assertFails(ErrorCode.INVALID, "is still there", () -> start("main"));
        assertThat(restored.get(FILE)).hasSize(1);
        restored.delete(List.of(FILE));
    }

    @Test
    void theNodesOfAnOriginalThatIsOnlyOutOfReachTurnABidDown() throws IOException {
        Files.move(folder.resolve("main"), folder.resolve("far away"));
        duringABid = () -> {
            duringABid = () -> {};
            folder.resolve("far away").toFile().renameTo(folder.resolve("main").toFile());
            original.guarded(at("data")).put(FILE + 2, new byte[1]);
        };

        assertFails(ErrorCode.INVALID, "has nodes that are running", () -> takeOver("copy"));
        original.guarded(at("data")).delete(List.of(FILE));
    }

    @Test
    void aCopyOfEveryStoreStartsBesideTheOriginalAndRemembersItsLayout() {
        copy("data", "copied data");
        start("copy", "copied data").guarded(at("copied data")).delete(List.of(FILE));

        try (ClusterStore joined = Stores.open(StoreConfig.of(at("copy")))) {
            assertThat(joined.config().data()).containsExactly(at("copied data"));
        }
        assertThat(original.guarded(at("data")).get(FILE)).hasSize(1);
        original.guarded(at("data")).delete(List.of(FILE));
    }

    @Test
    void anotherNameOfTheOriginalsDataStoreIsNoCopy() throws IOException {
        Files.createSymbolicLink(folder.resolve("link"), folder.resolve("data"));
        assertFails(ErrorCode.INVALID, "is still there", () -> start("copy", "link"));
    }

    @Test
    void theOriginalCannotBeGivenACopyOfItsDataStore() {
        copy("data", "copied data");
        assertFails(ErrorCode.INVALID, "was set up with", () -> start("main", "copied data"));
    }

    @Test
    void aRunningNodeTurnsABidDownWhileItsMainStoreIsAway() throws IOException {
        ObjectStore main = Stores.openPlain(at("main"));
        main.get(LayoutDescriptor.CLAIM);
        Tenancy running = new Tenancy(
                new StorePlace(at("main"), main, clock),
                new StorePlace(at("data"), Stores.openPlain(at("data")), clock),
                () -> {},
                clock);
        running.require();
        move("main", "unmounted");
        duringABid = running::renew;

        assertFails(ErrorCode.INVALID, "has nodes that are running", () -> takeOver("copy"));
        move("unmounted", "main");
        original.guarded(at("data")).delete(List.of(FILE));
    }

    @Test
    void aSnapshotOfTheDiskAtTheSamePathOnAnotherMachineIsRefusedWhileTheOriginalRuns() throws IOException {
        ObjectStore main = Stores.openPlain(at("main"));
        Tenancy running = tenancyOn("first machine", main);
        running.require();
        copy("main", "snapshot");
        ObjectStore snapshot = new ForwardingStore(Stores.openPlain(at("snapshot"))) {
            @Override
            public Optional<ObjectInfo> stat(String location) {
                return (location.equals(LayoutDescriptor.CLAIM) ? main : inner).stat(location);
            }
        };
        duringABid = running::renew;

        assertFails(ErrorCode.INVALID, "has nodes that are running", tenancyOn("second machine", snapshot)::require);

        running.renew();
        duringABid = () -> {};
        tenancyOn("first machine, rebooted", main).require();
    }

    @Test
    void anIdleNodeWritesNothingToABucketThatHasComeUpBlank() {
        URI data = StoreConfig.address("s3://data/?endpoint=http://stores.invalid");
        URI main = StoreConfig.address("s3://main/?endpoint=http://stores.invalid");
        ObjectStore bucket = new MemoryStore();
        Map<URI, ObjectStore> stores = Map.of(main, new MemoryStore(), data, bucket);
        StoreConfig layout = Stores.establish(new StoreConfig(main, null, List.of(data)), stores::get, clock);
        Tenancies idle = new Tenancies(layout, stores::get, address -> {}, clock);
        idle.acquire(address -> true);
        idle.guarded(data).put(FILE, new byte[1]);

        bucket.delete(bucket.list("", Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList());
        clock.sleep(Duration.ofSeconds(5));

        assertFails(
                ErrorCode.UNAVAILABLE, "wrong disk", () -> idle.guarded(data).put(FILE, new byte[1]));
        assertThat(bucket.list("", 1)).isEmpty();
    }

    @Test
    void aRestoreThatTookTheOldStoreByMistakeChoosesAgainAfterAFreshCopy() throws IOException {
        copy("main", "backup");
        copy("data", "copied data");
        move("main", "lost");
        takeOver("copy");

        move("copy", "discarded");
        copy("backup", "copy");

        start("copy", "copied data").guarded(at("copied data")).delete(List.of(FILE));
        assertRefusedWithNoChange("was set up with", "copy", "data");
    }

    @Test
    void aRestoreTakesOneStoreAndThenMovesAnother() throws IOException {
        start("wide", "one", "two");
        List.of("wide", "one").forEach(name -> copy(name, "copied " + name));
        move("wide", "lost");
        Stores.takeFurtherStores(at("copied wide"), clock);

        start("copied wide", "copied one", "two");

        assertRefusedWithNoChange("was set up with", "copied wide", "one", "two");
    }

    @Test
    void aRestoredClusterNeverGoesBackToItsOldStoreOrToAnotherCopyOfIt() throws IOException {
        copy("data", "spare data");
        restoreBoth();
        assertRefusedWithNoChange("was set up with", "copy", "data");
        assertRefusedWithNoChange("was set up with", "copy", "spare data");

        move("copied data", "unmounted");
        assertRefusedWithNoChange("was set up with", "copy", "spare data");
        move("unmounted", "copied data");
        start("copy", "copied data");
    }

    @Test
    void aMainStoreThatTookItsStoresOverKeepsThemWhileTheyAreAway() throws IOException {
        copy("data", "spare data");
        move("main", "lost");
        takeOver("copy");
        move("data", "unmounted");
        assertRefusedWithNoChange("was set up with", "copy", "spare data");
    }

    @Test
    void aTrialsStoreGoesNeitherToTheOriginalNorToAnotherCopy() throws IOException {
        copy("data", "copied data");
        start("copy", "copied data");
        copy("main", "second copy");
        assertRefusedWithNoChange("was set up with", "main", "copied data");
        move("copy", "lost");
        assertRefusedWithNoChange("was set up with", "main", "copied data");
        assertRefusedWithNoChange("no fresh copy", "second copy", "copied data");
        start("main", "data");
    }

    @Test
    void aCopyThatWasGivenOnlySomeCopiesCanStillBeGivenAll() throws IOException {
        start("wide", "one", "two");
        List.of("wide", "one", "two").forEach(name -> copy(name, "copied " + name));
        assertRefusedWithNoChange("is still there", "copied wide", "copied one", "two");
        start("copied wide", "copied one", "copied two");
    }

    @Test
    void aDescriptorFromBeforeAMoveIsRefusedUntilTheRightStoresAreGiven() throws IOException {
        restoreBoth();
        Files.write(
                folder.resolve("copy/layout/descriptor"), Files.readAllBytes(folder.resolve("lost/layout/descriptor")));
        assertRefusedWithNoChange("has moved on to", "copy");
        assertRefusedWithNoChange("has moved on to", "copy", "data");

        start("copy", "copied data");
        start("copy").guarded(at("copied data")).delete(List.of(FILE));
    }

    @Test
    void storesThatNameNoOwnerMoveOnlyOnceTheOriginalsAreGone() throws IOException {
        Marked.open(new StoreConfig(at("old"), null, List.of(at("old data")))).close();
        copy("old data", "restored data");
        assertRefusedWithNoChange("Only an older release", "old", "restored data");

        move("old", "restored");
        move("old data", "lost");
        start("restored", "restored data");
        start("restored");
    }

    @Test
    void aLostDescriptorIsDamageEvenIfTheMainStoreHoldsNoTable() throws IOException {
        Files.delete(folder.resolve("main/layout/descriptor"));
        assertFails(ErrorCode.DAMAGED, "layout/descriptor", () -> start("main"));
        assertThat(folder.resolve("main/layout/descriptor")).doesNotExist();
    }

    @Test
    void aLostLayoutIsDamageButAUsersOwnFoldersAreNot() {
        Stores.openPlain(at("lost")).put("catalog/@tables/t", new byte[1]);
        assertFails(ErrorCode.DAMAGED, "layout/descriptor", () -> start("lost"));

        Stores.openPlain(at("lake")).put("tables/shipments/part-0.parquet", new byte[1]);
        start("lake");
    }

    @Test
    void aCopyTakesNoStoreBecauseItsOwnerIsSilent() throws IOException {
        move("main", "unmounted");

        assertRefusedWithNoChange("--take-stores", "copy");
        assertRefusedWithNoChange("--take-stores", "copy", "data");
    }

    @Test
    void norWhenItIsGivenCopiesOfTheOtherStores() throws IOException {
        start("wide", "one", "two");
        List.of("wide", "one", "two").forEach(name -> copy(name, "copied " + name));
        move("wide", "unmounted");

        assertRefusedWithNoChange("--take-stores", "copied wide", "copied one", "two");
        start("copied wide", "copied one", "copied two");
    }

    @Test
    void norAtTheSamePathOnAnotherMachine() throws IOException {
        URI bucket = StoreConfig.address("s3://data/?endpoint=http://127.0.0.1:1");
        StorePlace shared = new StorePlace(bucket, new MemoryStore(), clock);
        tenancyOn("first machine", Stores.openPlain(at("main")), shared).require();

        assertFails(
                ErrorCode.INVALID,
                "--take-stores",
                tenancyOn("second machine", Stores.openPlain(at("copy")), shared)::require);
    }

    @Test
    void norAsASnapshotOfItsDiskThoughARebootKeepsThem() throws IOException {
        ObjectStore main = Stores.openPlain(at("main"));
        StorePlace shared = bucket("data", 1, new MemoryStore());
        tenancyOn("first machine", main, shared).require();

        assertFails(ErrorCode.INVALID, "--take-stores", tenancyOn("second machine", main, shared)::require);
        assertFails(
                ErrorCode.INVALID,
                "--take-stores",
                tenancyOn("second machine", main, bucket("data", 2, shared.store()))::require);
        tenancyOn("first machine, rebooted", main, shared).require();
    }

    @Test
    void norInAnotherContainerOnTheSameDisk() throws IOException {
        ObjectStore copy = Stores.openPlain(at("copy"));
        StorePlace shared = bucket("data", 1, new MemoryStore());
        tenancyOn("machine", "live", Stores.openPlain(at("main")), shared).require();

        assertFails(ErrorCode.INVALID, "--take-stores", tenancyOn("machine", "trial", copy, shared)::require);
        tenancyOn("machine", "live", copy, shared).require();
    }

    @Test
    void norAtAnEndpointThatNeverLedToTheOwner() {
        ObjectStore sameBytesAndTimes = new MemoryStore();
        StorePlace shared = bucket("data", 3, new MemoryStore());
        StorePlace elsewhere = bucket("main", 2, sameBytesAndTimes);
        new Tenancy(bucket("main", 1, sameBytesAndTimes), shared, () -> {}, clock).require();

        assertFails(ErrorCode.INVALID, "--take-stores", new Tenancy(elsewhere, shared, () -> {}, clock)::require);
        new OwnerLocations(elsewhere, shared).note();
        new Tenancy(elsewhere, shared, () -> {}, clock).require();
    }

    @Test
    void aCopyAtTheEnvironmentsEndpointIsRefusedWhileAnOwnerWithNoRecordedEndpointRuns() {
        VagueOwner owner = new VagueOwner();
        Tenancy copy = owner.successor(owner.copy(), RememberedStore.OF_THIS_STORE);
        duringABid = owner.running::renew;

        assertFails(ErrorCode.INVALID, "running at another endpoint", copy::require);
        owner.running.renew();
    }

    @Test
    void suchAnOwnersRunningNodeShowsANewOneThatItHasTheOriginal() {
        VagueOwner owner = new VagueOwner();
        ObjectStore copy = owner.copy();
        duringABid = owner.running::renew;

        owner.successor(owner.objects, RememberedStore.NONE).require();

        owner.running.renew();
        duringABid = () -> {};
        assertFails(
                ErrorCode.INVALID, "--take-stores", owner.successor(copy, 2, RememberedStore.OF_THIS_STORE)::require);
    }

    @Test
    void onceSuchAnOwnerHasStoppedOnlyAServerThatRemembersItCanTell() {
        VagueOwner owner = new VagueOwner();

        assertFails(ErrorCode.INVALID, "may be a copy", owner.successor(owner.copy(), RememberedStore.NONE)::require);
        Tenancy worker = owner.successor(owner.objects, RememberedStore.NOT_KEPT);
        assertFails(ErrorCode.UNAVAILABLE, "until a server", worker::require);

        owner.successor(owner.objects, RememberedStore.OF_THIS_STORE).require();
        worker.require();
    }

    /** A main bucket whose node has recorded no endpoint, as one on AWS does, or one of release 0.5.0 that has it from a profile. */
    private final class VagueOwner {
        private final URI address = StoreConfig.address("s3://main/");
        private final ObjectStore objects = new MemoryStore();
        private final StorePlace shared = bucket("data", 3, new MemoryStore());
        private final Tenancy running;

        VagueOwner() {
            objects.put(LayoutDescriptor.CLAIM, new byte[1]);
            running = new Tenancy(
                    new StorePlace(address, address, objects, clock, Mounts.OF_THIS_MACHINE), shared, () -> {}, clock);
            running.require();
        }

        /** Of its disk, so the claim is the same in every way. */
        ObjectStore copy() {
            return new ForwardingStore(new MemoryStore()) {
                @Override
                protected ObjectStore holder(String location) {
                    return location.equals(LayoutDescriptor.CLAIM) ? objects : inner;
                }
            };
        }

        Tenancy successor(ObjectStore main, RememberedStore remembered) {
            return successor(main, 1, remembered);
        }

        Tenancy successor(ObjectStore main, int endpoint, RememberedStore remembered) {
            System.setProperty(
                    ENDPOINT_PROPERTY,
                    bucket("main", endpoint, main).address().getQuery().replace("endpoint=", ""));
            Tenancy tenancy = new Tenancy(new StorePlace(address, main, clock), shared, () -> {}, clock);
            tenancy.consult(() -> remembered);
            return tenancy;
        }
    }

    /** Its endpoint is one of this test's, and finds nothing. */
    private StorePlace bucket(String name, int endpoint, ObjectStore objects) {
        objects.putIfAbsent(LayoutDescriptor.CLAIM, new byte[1]);
        int port = endpoints
                .computeIfAbsent(endpoint, any -> emptyServer())
                .getAddress()
                .getPort();
        return new StorePlace(
                StoreConfig.address("s3://" + name + "/?endpoint=http://127.0.0.1:" + port), objects, clock);
    }

    private static HttpServer emptyServer() {
        try {
            HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
            server.start();
            return server;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @AfterEach
    void stopEndpoints() {
        System.clearProperty(ENDPOINT_PROPERTY);
        endpoints.values().forEach(server -> server.stop(0));
    }

    @Test
    void norIfItIsMadeOfHardLinks() throws IOException {
        Files.delete(folder.resolve("copy/layout/claim"));
        Files.createLink(folder.resolve("copy/layout/claim"), folder.resolve("main/layout/claim"));
        move("main", "unmounted");

        assertRefusedWithNoChange("--take-stores", "copy");
    }

    @Test
    void aMainStoreThatWasRenamedOrRestoredInItsPlaceKeepsItsStores() throws IOException {
        move("main", "renamed");
        start("renamed");

        copy("copy", "renamed");
        start("renamed").guarded(at("data")).delete(List.of(FILE));
    }

    @Test
    void aBucketByAnotherEndpointIsToldFromACopyOfTheSameName() {
        ObjectStore bucket = new MemoryStore();
        ObjectStore copy = new MemoryStore();
        bucket.put(LayoutDescriptor.CLAIM, new byte[1]);
        StorePlace owner = new StorePlace(StoreConfig.address("s3://main/?endpoint=http://127.0.0.1:1"), bucket, clock);
        owner.noteOrigin();
        List.of("layout/origin", LayoutDescriptor.CLAIM).forEach(key -> copy.put(key, bucket.get(key)));
        URI elsewhere = StoreConfig.address("s3://main/?endpoint=http://127.0.0.1:2");

        assertThat(new StorePlace(elsewhere, bucket, clock).seemsToBe(owner.asMain()))
                .isTrue();
        assertThat(new StorePlace(elsewhere, copy, clock).seemsToBe(owner.asMain()))
                .isFalse();
    }

    @Test
    void aMoveOfTheFurtherStoresBeginsAnEra() throws IOException {
        restoreBoth();

        assertThat(new Eras(Stores.openMainAlone(at("copy")), clock).join().firstInstant())
                .isPositive();
    }

    @Test
    void aFurtherStoresEncryptionCanChange() {
        URI main = StoreConfig.address("s3://main/?endpoint=http://127.0.0.1:1");
        Map<String, ObjectStore> buckets = Map.of("main", new MemoryStore(), "log", new MemoryStore());
        Function<URI, ObjectStore> stores = address -> Objects.requireNonNull(buckets.get(address.getHost()));

        for (String options : List.of("", "&sse=aws:kms&kms-key=old", "&sse=aws:kms&kms-key=new")) {
            StoreConfig wanted =
                    new StoreConfig(main, URI.create("s3://log/?endpoint=http://127.0.0.1:1" + options), List.of());
            new Tenancies(Stores.establish(wanted, stores, clock), stores, address -> {}, clock)
                    .acquire(address -> true);

            assertThat(Stores.establish(StoreConfig.of(main), stores, clock)).isEqualTo(wanted);
        }
    }

    private Tenancies takeOver(String main) {
        Stores.takeFurtherStores(at(main), clock);
        return start(main);
    }

    private Tenancy tenancyOn(String machine, ObjectStore main) throws IOException {
        return tenancyOn(machine, main, new StorePlace(at("data"), Stores.openPlain(at("data")), clock));
    }

    private Tenancy tenancyOn(String machine, ObjectStore main, StorePlace further) throws IOException {
        return tenancyOn(machine, folder.toRealPath().resolve("main").toString(), main, further);
    }

    /** What follows a comma in a machine's name is its boot. */
    private Tenancy tenancyOn(String machine, String volume, ObjectStore main, StorePlace further) throws IOException {
        Path system = Files.createTempDirectory(folder, "system");
        Mounts mounts = new Mounts(
                Files.writeString(system.resolve("boot"), machine),
                List.of(Files.writeString(system.resolve("name"), machine.split(",", 2)[0])),
                Files.writeString(
                        system.resolve("mounts"),
                        "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n2 1 8:1 /" + volume + " "
                                + folder.toRealPath().resolve("main") + " rw - ext4 /dev/sda1 rw\n"));
        return new Tenancy(new StorePlace(at("main"), main, clock, mounts), further, () -> {}, clock);
    }

    private void restoreBoth() throws IOException {
        copy("data", "copied data");
        move("main", "lost");
        start("copy", "copied data");
    }

    private void assertRefusedWithNoChange(String why, String main, String... data) throws IOException {
        List<String> before = everyFile();
        assertFails(ErrorCode.INVALID, why, () -> start(main, data));
        assertThat(everyFile()).isEqualTo(before);
    }

    private List<String> everyFile() throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.filter(Files::isRegularFile)
                    .map(file -> file + " " + file.toFile().length() + " "
                            + file.toFile().lastModified())
                    .sorted()
                    .toList();
        }
    }

    private void move(String from, String to) throws IOException {
        Files.move(folder.resolve(from), folder.resolve(to));
    }

    private Tenancies start(String main, String... data) {
        StoreConfig wanted = new StoreConfig(
                at(main), null, List.of(data).stream().map(this::at).toList());
        FolderMark.allowCluster(wanted);
        try (ClusterStore opened = Stores.open(wanted, clock)) {
            Tenancies tenancies = new Tenancies(opened.config(), Stores::openPlain, address -> {}, clock);
            tenancies.acquire(address -> true);
            return tenancies;
        }
    }

    private void copy(String from, String to) {
        ObjectStore source = Stores.openPlain(at(from));
        source.list("", Integer.MAX_VALUE)
                .forEach(info -> Stores.openPlain(at(to)).put(info.location(), source.get(info.location())));
    }

    private URI at(String name) {
        return StoreConfig.address(folder.resolve(name).toString());
    }
}
