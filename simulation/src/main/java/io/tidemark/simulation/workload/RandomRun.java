package io.tidemark.simulation.workload;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.check.BackupCheck;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.FurtherStores;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.cluster.Oddity;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.World;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SourceHeads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** One seed's story: random tables, a random cluster and crowd of users, some tens of seconds of faults, and a calm end. */
public final class RandomRun {
    private static final double SHARE_WITH_SEVERAL_STORES = 0.1;
    private static final double SHARE_WITH_LOCKED_NAMES = 0.3;
    private static final double SHARE_WITH_BACKUPS = 0.15;

    private final World world;
    private final Dice dice;
    private final Cluster cluster;
    private final RowMaker rows;
    private final Retention retention;
    private final boolean followed;
    private final boolean closesIdleTables;
    private final List<Client> users = new ArrayList<>();

    public RandomRun(World world) {
        this.world = world;
        this.dice = world.dice();
        Shape shape = dice.among(Shape.NO_KEY, Shape.KEY, Shape.KEY, Shape.COMPOSITE_KEY, Shape.LATEST_BY);
        retention = new Retention(dice.among(0, 2, 10, 3600), dice.among(3, 10, 30, 3600), dice.among(0, 5, 3600));
        Settings settings = tinySettings();
        followed = dice.chance(0.15);
        closesIdleTables = settings.openTables() == 1;
        world.note(() -> (followed ? "FOLLOWED" : shape) + " " + retention + " " + settings);
        this.cluster = new Cluster(world, followed ? Shape.FOLLOWED : shape.schema(), retention, settings);
        this.rows = new RowMaker(dice);
        chooseWhoTrustsClocks();
        boolean needsNewestLevel = !followed && shape == Shape.LATEST_BY;
        if (!needsNewestLevel && dice.chance(0.3)) {
            upgradeDuringTheRun();
        } else if (!needsNewestLevel && dice.chance(0.2)) {
            world.note(() -> "The feature level stays at that of the last release");
            cluster.releaseLevelOn(_ -> false);
        }
        if (dice.chance(SHARE_WITH_SEVERAL_STORES)) {
            cluster.addStores(dice.between(1, 2), dice.among(0, 0, 2));
        } else if (dice.chance(SHARE_WITH_LOCKED_NAMES)) {
            cluster.faults().letStoreLockNames();
        }
    }

    public void run() {
        cluster.run(dice.among(1, 2, 2, 3, 3), dice.between(1, 3), dice.between(1, 3), this::direct);
    }

    /** In a mixed cluster a machine chooses at each start, as in a rolling change of the option. */
    private void chooseWhoTrustsClocks() {
        double share = dice.among(0.0, 0.0, 0.7, 1.0, 1.0);
        world.note(() -> "The share of nodes that trust clocks is " + share);
        cluster.trustClocksOn(_ -> dice.chance(share));
    }

    /** Each server hears the last of an older node at a time of its own. */
    private void upgradeDuringTheRun() {
        world.note(() -> "The feature level rises during the run");
        Map<String, Long> nanosByServer = new TreeMap<>();
        cluster.releaseLevelOn(server -> world.nanos()
                >= nanosByServer.computeIfAbsent(
                        server, _ -> world.nanos() + dice.millis(1000, 30_000).toNanos()));
    }

    /** A few rows then make several pieces, segments, tiers, rounds and checkpoints. */
    private Settings tinySettings() {
        Map<String, String> values = new TreeMap<>();
        values.put("upkeep_millis", dice.among("1000", "3000", "8000"));
        values.put("clean_millis", dice.among("1000", "3000", "8000"));
        values.put("checkpoint_slots", dice.among("2", "5", "30"));
        values.put("task_rows", dice.among("8", "32", "256"));
        values.put("segment_rows", dice.among("16", "64", "100000"));
        values.put("small_run_rows", dice.among("2", "16", "64"));
        values.put("pack_parts", dice.among("2", "4", "16", "256"));
        values.put("settle_millis", dice.among("100", "500", "2000"));
        values.put("key_index_rows", dice.among("10", "100000"));
        values.put("settle_keys", dice.among("6", "30", "100000"));
        values.put("settle_rows_per_key", dice.among("1", "1000"));
        values.put("tail_heap_keys", dice.among("60", "100000", "100000"));
        values.put("file_rows", dice.among("24", "80", "1000"));
        values.put("open_tables", dice.among("1", "8", "8"));
        values.put("plan_rows_per_match", "1");
        values.put("bounds_files", dice.among("2", "8"));
        values.put("spread_pages", dice.among("1", "4", "64"));
        values.put("page_files", dice.among("1", "2", "4", "2048"));
        values.put("receipts_per_run", dice.among("3", "8", "40", "100000"));
        values.put("idle_millis", "100");
        return Settings.DEFAULT.with(values);
    }

    private void direct(Client director) {
        Nemesis nemesis = new Nemesis(cluster, this::watch);
        SourceWriter sourceWriter = followed ? followSource(director) : null;
        if (dice.chance(0.2)) {
            cluster.addWorker(
                    dice.among(
                            Oddity.BLIND,
                            Oddity.STALE_MOUNT,
                            Oddity.SMALL_HEAP,
                            Oddity.OTHER_VERSION,
                            Oddity.COPIED_STORE,
                            Oddity.LOST_WRITES),
                    dice.between(1, 3));
        }
        List<Neighbour> neighbours = startNeighbours(dice.chance(0.15) ? dice.between(1, 2) : 0);
        if (!followed) {
            startWriters();
        }
        for (int i = 0; i < 2; i++) {
            Client reader = user("reader-" + i);
            repeat(reader, Duration.ofMillis(1500), new Reader(cluster, reader)::step);
            Client operator = user("operator-" + i);
            repeat(operator, Duration.ofMillis(3000), new Operator(cluster, operator)::step);
        }
        cluster.servers().forEach(this::watch);
        Client counter = user("counter");
        repeat(counter, Duration.ofMillis(400), new Reader(cluster, counter)::countBesideTheTail);
        Client engine = user("engine");
        repeat(engine, Duration.ofMillis(1500), new Planner(cluster, engine)::step);
        if (dice.chance(0.95)) {
            nemesis.begin();
            repeat(user("nemesis"), Duration.ofMillis(dice.among(2000, 6000)), nemesis::step);
        }
        cluster.furtherStores()
                .ifPresent(stores ->
                        repeat(user("storekeeper"), Duration.ofSeconds(8), new Storekeeper(cluster, stores)::step));
        if (dice.chance(SHARE_WITH_BACKUPS)) {
            BackupCheck place = new BackupCheck(world, cluster.oracle());
            for (int i = dice.between(1, 2); i > 0; i--) {
                Client archivist = user("archivist-" + i);
                repeat(archivist, Duration.ofSeconds(4), new Archivist(cluster, archivist, place)::step);
            }
        }
        if (!followed) {
            temptToLose(neighbours.isEmpty());
        }
        director.process().sleep(Duration.ofSeconds(dice.between(15, 40)));
        // Users die in the middle of whatever they do. What they have sent may still arrive.
        users.forEach(user -> user.process().kill());
        cluster.furtherStores().ifPresent(FurtherStores::bringAllBack);
        if (sourceWriter != null) {
            SourceReads reads = new SourceReads(cluster, director);
            reads.awaitLatest();
            if (closesIdleTables) {
                reads.restAndWake(sourceWriter);
            }
            reads.awaitMending(sourceWriter);
        }
        new Ending(
                        cluster,
                        director,
                        neighbours.stream()
                                .flatMap(one -> one.oracle().stream())
                                .toList())
                .run();
    }

    /** Each of these gives the cluster a false reason for a step that cannot be undone. */
    private void temptToLose(boolean ownsItsFiles) {
        if (dice.chance(0.15)) {
            cluster.oracle().watch(new RottenOutputs(cluster, user("rot").process())::afterRecord);
        }
        if (dice.chance(0.1)) {
            Runnable loseCheckpoints = () -> cluster.faults()
                    .swallow(
                            location -> location.contains("/checkpoints/") || location.contains("/pages/"),
                            dice.millis(200, 8000));
            repeat(user("proxy"), Duration.ofSeconds(8), loseCheckpoints);
        }
        // Few seeds move keys or receipts at all, so this lasts until the faults heal.
        if (dice.chance(0.4)) {
            cluster.faults().swallow(RandomRun::holdsMovedKeysOrReceipts, Duration.ofMinutes(1));
        }
        if (ownsItsFiles && dice.chance(0.15)) {
            Client client = user("repairer");
            Repairer repairer = new Repairer(cluster, client);
            cluster.oracle().watch(repairer::afterRecord);
            cluster.oracle().expectRepairs(repairer::repairsALossIn);
            repeat(client, Duration.ofSeconds(3), repairer::step);
        }
    }

    private static boolean holdsMovedKeysOrReceipts(String location) {
        return location.contains("/work/")
                && (location.endsWith(".keys")
                        || location.endsWith(".receipts")
                        || location.contains(".requests")
                        || location.contains(".markers"));
    }

    /** A stale answer lasts only moments, so some users do nothing but ask one server for the latest instant. */
    private void watch(Machine server) {
        Client watcher = user("watcher-of-" + server.name()).through(server);
        repeat(watcher, Duration.ofMillis(dice.among(100, 1000)), watcher::table);
    }

    private void startWriters() {
        if (dice.chance(0.4)) {
            Client importer = user("importer");
            importer.process().launch(() -> Client.succeeds(new Writer(importer, dice, rows, 1)::importFiles));
        }
        int writers = dice.between(1, 3);
        for (int i = 0; i < writers; i++) {
            Client client = user("writer-" + i);
            repeat(
                    client,
                    Duration.ofMillis(dice.among(500L, 1200L) * writers),
                    new Writer(client, dice, rows, dice.among(0.0, 0.3, 1.0))::step);
        }
        for (int i = dice.among(0, 0, 0, 1, 2); i > 0; i--) {
            Client client = user("deleter-" + i);
            repeat(client, Duration.ofSeconds(3), new Deleter(client, dice)::step);
        }
        if (dice.chance(0.15)) {
            startStragglers();
        }
    }

    private SourceWriter followSource(Client director) {
        ModelSource source = cluster.source();
        if (dice.chance(0.35)) {
            world.note(() -> "the source has Delta's manners");
            source.takeDeltasManners();
        } else if (dice.chance(0.2)) {
            world.note(() -> "the source does not count its commits");
            source.stopCounting();
        }
        SourceWriter writer = new SourceWriter(source, world, () -> rows.rows(Shape.FOLLOWED));
        IntStream.range(0, dice.among(0, 3, 20)).forEach(_ -> writer.step());
        cluster.oracle().follow(source);
        director.execute(new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID));
        if (dice.nextBoolean()) {
            // Equality deletes go through this one into the delete log.
            director.execute(new CreateIndex(
                    new IndexPlanned(director.process().uniqueName(), "id.HASH.", List.of("id"), Layout.HASH, 0)));
        }
        Client owner = user("source");
        repeat(owner, Duration.ofMillis(dice.among(200, 500, 1200)), () -> {
            if (dice.chance(0.02) && source.history().size() > 1) {
                new SourceReads(cluster, owner).readFromADeposedSequencer(writer);
            } else if (dice.chance(0.03)) {
                new UnrecordedReads(cluster, owner).readWhatIsTakenBack(writer);
            } else if (dice.chance(0.1)) {
                new UnrecordedReads(cluster, owner).readWhatLosesItsPast(writer);
            } else if (!source.isDelta()
                    && cluster.oracle().state().header().level() >= SourceHeads.LEVEL
                    && dice.chance(0.3)) {
                writer.transaction();
            } else {
                writer.step();
            }
        });
        repeat(user("outages"), Duration.ofSeconds(15), () -> {
            source.setAway(true);
            world.after(dice.millis(100, 8000), () -> source.setAway(false));
        });
        for (int i = 0; i < 2; i++) {
            Client analyst = user("analyst-" + i);
            repeat(analyst, Duration.ofMillis(700), new SourceReads(cluster, analyst)::step);
        }
        Client desk = user("desk");
        repeat(desk, Duration.ofMillis(700), new UnrecordedReads(cluster, desk)::step);
        return writer;
    }

    private List<Neighbour> startNeighbours(int count) {
        List<Cargo> sharedFiles = new ArrayList<>();
        List<Neighbour> neighbours = new ArrayList<>();
        while (neighbours.size() < count) {
            Client owner = user("neighbour-" + neighbours.size());
            neighbours.add(new Neighbour(cluster, owner, rows, retention, sharedFiles));
            repeat(owner, Duration.ofMillis(700), neighbours.getLast()::step);
        }
        return neighbours;
    }

    /** Keeps the debt above zero at the end of a backfill, so that the build has to close. */
    private void startStragglers() {
        Client client = user("stragglers");
        Writer writer = new Writer(client, dice, rows, 1);
        int[] left = {40};
        repeat(client, Duration.ofMillis(30), () -> {
            boolean due = cluster.oracle().state().indexes().values().stream()
                    .anyMatch(index -> index.building() && index.backfill().rowsSorted() >= index.rowsTotal());
            if (due && left[0]-- > 0) {
                client.process().launch(() -> Client.succeeds(writer::step));
            }
        });
    }

    private Client user(String name) {
        Client client = cluster.client(name);
        users.add(client);
        return client;
    }

    private void repeat(Client client, Duration meanGap, Runnable step) {
        client.process().launch(() -> {
            while (client.process().alive()) {
                client.process().sleep(dice.gap(meanGap));
                Client.succeeds(step);
            }
        });
    }
}
