package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.UsageMeter;
import io.tidemark.bench.rig.Faults;
import io.tidemark.bench.rig.Rig;
import io.tidemark.core.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;

/** Takes local workers away as a spot market does. Spares replace them, so a replacement has another address. */
public final class WorkerLoss {
    public enum Kind {
        NONE,
        HALF,
        KILLS,
        STOPS
    }

    private static final int WORKERS_PER_SPARE = 3;

    private final Rig rig;
    private final Faults faults;
    private final RandomGenerator random;
    private final Duration every;
    private final Duration replaceAfter;
    private final List<String> up = new CopyOnWriteArrayList<>();
    private final Queue<String> spares = new ConcurrentLinkedQueue<>();
    private final int spareCount;

    WorkerLoss(Rig rig, RandomGenerator random, Duration every, Duration replaceAfter) {
        this.rig = rig;
        this.faults = rig.faults();
        this.random = random;
        this.every = every;
        this.replaceAfter = replaceAfter;
        List<String> all = faults.workers();
        this.spareCount = all.size() / WORKERS_PER_SPARE;
        if (spareCount == 0) {
            throw ErrorCode.INVALID.error("Invalid --workers " + all.size() + ": it takes 3 to have a spare");
        }
        spares.addAll(all.subList(0, spareCount));
        up.addAll(all.subList(spareCount, all.size()));
        faults.kill(List.copyOf(spares));
    }

    /** @param expected how long the build takes undisturbed */
    Spell begin(Kind kind, Duration expected, UsageMeter meter) {
        return new Spell(kind, expected, meter);
    }

    /** The losses during one build. */
    final class Spell {
        private final CompletableFuture<Boolean> over = new CompletableFuture<>();
        private final List<CompletableFuture<?>> replacements = new ArrayList<>();
        private final List<String> frozen = new ArrayList<>();
        private final CompletableFuture<?> losing;

        private Spell(Kind kind, Duration expected, UsageMeter meter) {
            losing = rig.scheduler().start(() -> {
                switch (kind) {
                    case NONE -> {}
                    case HALF -> freezeHalf(Duration.ofMillis(random.nextLong(1 + expected.toMillis())), meter);
                    case KILLS, STOPS -> loseSteadily(kind, meter);
                }
            });
        }

        /** Returns how many were lost, once all are replaced. */
        int end() {
            over.complete(true);
            rig.scheduler().await(losing);
            replacements.forEach(rig.scheduler()::await);
            frozen.forEach(worker -> faults.kill(List.of(worker)));
            spares.addAll(frozen);
            return replacements.size();
        }

        private void freezeHalf(Duration after, UsageMeter meter) {
            if (!rig.scheduler().awaitDone(over, after)) {
                meter.read();
                frozen.addAll(victims(spareCount));
                faults.freeze(frozen);
                rig.console().say("Froze %d workers after %.1f s", frozen.size(), after.toMillis() / 1000.0);
                frozen.forEach(_ -> replace(() -> {}));
            }
        }

        private void loseSteadily(Kind kind, UsageMeter meter) {
            while (!rig.scheduler().awaitDone(over, every)) {
                meter.read();
                for (String victim : victims(Math.min(1, up.size()))) {
                    replace(() -> {
                        if (kind == Kind.KILLS) {
                            faults.kill(List.of(victim));
                        } else {
                            faults.stop(victim);
                        }
                        spares.add(victim);
                    });
                }
            }
        }

        private List<String> victims(int count) {
            List<String> shuffled = new ArrayList<>(up);
            Collections.shuffle(shuffled, random);
            List<String> victims = shuffled.subList(0, count);
            up.removeAll(victims);
            return victims;
        }

        private void replace(Runnable loss) {
            replacements.add(rig.scheduler().start(() -> {
                long start = System.nanoTime();
                loss.run();
                rig.scheduler().sleep(replaceAfter.minus(rig.scheduler().since(start)));
                String spare = spares.remove();
                faults.restart(List.of(spare));
                up.add(spare);
            }));
        }
    }
}
