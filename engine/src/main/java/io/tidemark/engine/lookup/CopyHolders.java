package io.tidemark.engine.lookup;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.format.key.HashRange;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.run.HashProbe;
import io.tidemark.format.run.IndexCopies;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Search;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The workers that have copies of a table's record-key index, as they themselves say. A wrong choice only costs time. */
final class CopyHolders {
    private static final Duration TRUSTED_FOR = Duration.ofSeconds(15);

    /** A frozen worker must not hold up the others' answers. */
    private static final Duration LONGEST_SURVEY = Duration.ofMillis(500);

    /** What all workers together may read from the store for one probe. */
    private static final int MOST_REQUESTS = 1024;

    record Holder(int worker, HashRange range) {}

    private record Claim(int worker, IndexCopies.KeptRange kept) {}

    private record Survey(List<Holder> holders, long atNanos) {}

    private final Scheduler scheduler;
    private final Supplier<ReadWorkers> workers;
    private volatile @Nullable Survey last;

    CopyHolders(Scheduler scheduler, Supplier<ReadWorkers> workers) {
        this.scheduler = scheduler;
        this.workers = workers;
    }

    /** Each hash is in the range of exactly one, or else there are none. */
    List<Holder> find(TablePaths table) {
        Survey known = last;
        if (known == null || scheduler.since(known.atNanos()).compareTo(TRUSTED_FOR) > 0) {
            known = new Survey(divide(survey(table)), scheduler.nanoTime());
            last = known.holders().isEmpty() ? null : known;
        }
        return known.holders();
    }

    /** The hashes ascend strictly. Throws if a holder fails. */
    ProbeHashes.Hits probe(List<Holder> holders, Run run, long[] hashes, ProbeHashes.Wanted wanted) {
        List<ProbeHashes.Hits> all =
                scheduler.map(holders, holders.size(), holder -> probe(holder, run, hashes, wanted, holders.size()));
        return new ProbeHashes.Hits(
                all.stream()
                        .map(ProbeHashes.Hits::ordinals)
                        .flatMapToLong(Arrays::stream)
                        .sorted()
                        .toArray(),
                all.stream()
                        .map(ProbeHashes.Hits::frequent)
                        .flatMapToLong(Arrays::stream)
                        .toArray());
    }

    private ProbeHashes.Hits probe(Holder holder, Run run, long[] hashes, ProbeHashes.Wanted wanted, int holders) {
        HashRange range = holder.range();
        long[] share = Arrays.copyOfRange(
                hashes,
                Search.first(0, hashes.length, i -> hashes[i] >= range.from()),
                Search.first(0, hashes.length, i -> hashes[i] >= range.to()));
        if (share.length == 0) {
            return new ProbeHashes.Hits(share, share);
        }
        ProbeHashes task =
                new ProbeHashes(HashProbe.shardsIn(run, range), range, share, wanted, MOST_REQUESTS / holders);
        return workers.get().tryRun(task, holder.worker()).orElseThrow(() -> {
            last = null;
            return ErrorCode.UNAVAILABLE.error("A worker did not probe its copy of the record-key index");
        });
    }

    private List<Claim> survey(TablePaths table) {
        List<CompletableFuture<Optional<ListKeptRanges.Ranges>>> replies = IntStream.range(
                        0, workers.get().count())
                .mapToObj(worker -> scheduler.fork(() -> workers.get().tryRun(new ListKeptRanges(table), worker)))
                .toList();
        scheduler.awaitDone(CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new)), LONGEST_SURVEY);
        List<Claim> claims = new ArrayList<>();
        for (int worker = 0; worker < replies.size(); worker++) {
            if (replies.get(worker).state() == Future.State.SUCCESS
                    && replies.get(worker).resultNow().orElse(null) instanceof ListKeptRanges.Ranges reply) {
                for (IndexCopies.KeptRange kept : reply.ranges()) {
                    claims.add(new Claim(worker, kept));
                }
            }
        }
        return claims;
    }

    /** Ranges move between workers, so the latest claim wins. */
    private static List<Holder> divide(List<Claim> claims) {
        List<Holder> holders = new ArrayList<>();
        long covered = 0;
        for (Claim claim : claims.stream()
                .sorted(Comparator.comparingLong(claim -> claim.kept().idleMillis()))
                .toList()) {
            HashRange range = claim.kept().range();
            if (holders.stream()
                    .allMatch(other ->
                            other.range().to() <= range.from() || other.range().from() >= range.to())) {
                holders.add(new Holder(claim.worker(), range));
                covered += range.to() - range.from();
            }
        }
        return covered == 1L << KeyHash.BITS ? holders : List.of();
    }
}
