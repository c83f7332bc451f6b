package io.tidemark.simulation.workload;

import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.Fate;
import io.tidemark.simulation.world.Faults;
import io.tidemark.simulation.world.RarePath;
import io.tidemark.simulation.world.World;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Harms the cluster. Each seed uses only some kinds of harm, so that no kind always hides another. */
final class Nemesis {
    private static final double LONGEST_MILLIS = 15_000;
    private static final int MOST_SERVERS = 4;

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final List<Runnable> harms;
    private final Consumer<Machine> onNewServer;

    Nemesis(Cluster cluster, Consumer<Machine> onNewServer) {
        this.onNewServer = onNewServer;
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = world.dice();
        this.harms = some(List.of(
                this::crash,
                this::pause,
                this::partition,
                this::jumpClock,
                this::stopClocks,
                this::addServer,
                this::loseRun,
                this::hideFile));
    }

    void begin() {
        List<Fate> fates = Arrays.stream(Fate.values())
                .filter(fate -> fate != Fate.DELIVERED)
                .toList();
        cluster.faults()
                .setRates(new Faults.Rates(
                        dice.among(0.0, 0.001, 0.01),
                        dice.among(0.0, 0.02, 0.08),
                        dice.among(0.0, 0.005, 0.03),
                        dice.among(0.0, 0.002, 0.01),
                        some(fates)));
    }

    void step() {
        dice.oneOf(harms).run();
    }

    private <T> List<T> some(List<T> all) {
        List<T> shuffled = new ArrayList<>(all);
        Collections.shuffle(shuffled, dice);
        return shuffled.subList(0, dice.between(1, all.size()));
    }

    private Machine victim() {
        return dice.nextBoolean() ? cluster.sequencer() : dice.oneOf(cluster.machines());
    }

    private Duration duration() {
        return dice.millis(200, LONGEST_MILLIS);
    }

    private void crash() {
        Machine victim = victim();
        if (dice.chance(0.2)) {
            world.reach(RarePath.CLEAN_SHUTDOWN);
            victim.shutDown();
        } else {
            world.reach(RarePath.CRASH);
            victim.crash();
        }
        world.after(duration(), victim::restart);
    }

    private void pause() {
        world.reach(RarePath.PAUSE);
        victim().process().pauseFor(duration());
    }

    /** Cuts a machine off from some others, and maybe from the store, in one direction or both. */
    private void partition() {
        partition(victim().name(), duration());
    }

    private void partition(String victim, Duration duration) {
        world.reach(RarePath.PARTITION);
        for (String other : some(Stream.concat(cluster.machines().stream().map(Machine::name), Stream.of(Call.STORE))
                .toList())) {
            int direction = dice.nextInt(4);
            if (direction != 0) {
                cluster.faults().cut(victim, other, duration);
            }
            if (direction != 1) {
                cluster.faults().cut(other, victim, duration);
            }
        }
    }

    private void jumpClock() {
        world.reach(RarePath.CLOCK_JUMP);
        victim().setClockError(
                        dice.millis(100, Ending.WORST_CLOCK_ERROR.toMillis()).multipliedBy(dice.among(-1, 1)));
    }

    private void stopClocks() {
        Machine victim = victim();
        Duration duration = duration();
        cluster.faults().stopClocks(victim.process(), duration);
        if (dice.nextBoolean()) {
            victim.process().pauseFor(duration);
        } else {
            partition(victim.name(), duration);
        }
    }

    /** Often it can reach no other node, and they may have lost the store. */
    private void addServer() {
        if (cluster.servers().size() >= MOST_SERVERS) {
            return;
        }
        world.reach(RarePath.SERVER_ADDED);
        List<Machine> others = cluster.machines();
        Machine added = cluster.addServer();
        onNewServer.accept(added);
        Duration duration = duration();
        for (String lost : List.of(added.name(), Call.STORE).subList(0, dice.nextInt(3))) {
            others.forEach(other -> cluster.faults().cut(other.name(), lost, duration));
        }
    }

    /** One in the store, which no other table shares. The auditor still reads it, and so checks every answer. */
    private void hideFile() {
        List<DataFile> files = cluster.oracle()
                .state()
                .retainedFiles()
                .filter(file -> !file.source().outsideStore())
                .toList();
        for (int i = 0; i < Math.min(3, files.size()); i++) {
            String location = dice.oneOf(files).source().location();
            cluster.oracle().allowToMiss(location);
            cluster.faults().hide(location, duration());
        }
    }

    /** Only a worker's output, since a writer's entries share their object with its keys. */
    private void loseRun() {
        TableState state = cluster.oracle().state();
        List<String> runs = state.indexes().values().stream()
                .flatMap(index -> Stream.concat(
                        index.coverage().runs().values().stream().map(StoredRun::run),
                        index.backfill().segments().values().stream().flatMap(segment -> segment.pieceRuns().stream())))
                .flatMap(run -> run.shards().stream())
                .map(shard -> shard.slice().location())
                .filter(location -> location.startsWith(state.paths().work()))
                .toList();
        if (!runs.isEmpty()) {
            world.reach(RarePath.RUN_LOST);
            cluster.oracle().sabotage(dice.oneOf(runs));
        }
    }
}
