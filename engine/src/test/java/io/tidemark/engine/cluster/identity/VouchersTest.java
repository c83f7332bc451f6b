package io.tidemark.engine.cluster.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Scheduler;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class VouchersTest {
    private final Clock clock = new Clock();
    private final ObjectStore store = new MemoryStore();
    private final Map<String, Peer> peers = new HashMap<>();
    private final Peer server = new Peer(store);
    private final Peer keeper = workerOf(server, store);
    private final Peer merger = workerOf(server, store);

    @Test
    void workersOfOneServerNeedNoIntroduction() {
        merger.askForPieces(keeper, keeper.authenticator::admitsToPieces);
        assertThat(keeper.introductions).isZero();
    }

    @Test
    void aWorkerOfAnotherStoreIsAStrangerInBothDirections() {
        ObjectStore other = new MemoryStore();
        Peer stranger = workerOf(new Peer(other), other);

        assertThatThrownBy(() -> stranger.askForPieces(keeper, keeper.authenticator::admitsToPieces))
                .hasMessageContaining("has not shown");
        assertThatThrownBy(() -> merger.askForPieces(stranger, stranger.authenticator::admitsToPieces))
                .hasMessageContaining("has not shown");
    }

    @Test
    void aVoucherOpensOnlyThePiecesOfOneWorker() {
        String voucher = merger.proofs.vouchers().toShowAt(keeper.url).orElseThrow();

        assertThat(keeper.authenticator.admitsToPieces(voucher)).isTrue();
        assertThat(keeper.authenticator.admits(voucher)).isFalse();
        assertThat(server.authenticator.admits(voucher)).isFalse();
        assertThat(workerOf(server, store).authenticator.admitsToPieces(voucher))
                .isFalse();
    }

    @Test
    void aServerThatIsGoneSoonVouchesForNobody() {
        String voucher = merger.proofs.vouchers().toShowAt(keeper.url).orElseThrow();
        clock.nanos += Vouchers.GOOD_FOR.toNanos() + 1;

        assertThat(keeper.authenticator.admitsToPieces(voucher)).isFalse();
    }

    @Test
    void aWorkerThatKnowsNoVouchersIsIntroducedOnce() {
        merger.askForPieces(keeper, keeper.authenticator::admits);
        merger.askForPieces(keeper, shown -> {
            assertThat(keeper.authenticator.admits(shown)).isTrue();
            return true;
        });

        assertThat(keeper.introductions).isOne();
    }

    private Peer workerOf(Peer itsServer, ObjectStore itsStore) {
        Peer worker = new Peer(itsStore);
        worker.peerIntroductions.call(itsServer.url, Duration.ofSeconds(1), passing(itsServer.authenticator::admits));
        return worker;
    }

    private static PeerIntroductions.Call passing(Predicate<String> gate) {
        return (pass, _) -> Optional.of(new byte[0]).filter(_ -> gate.test(pass));
    }

    private final class Peer {
        final String url = "node-" + peers.size();
        final Proofs proofs;
        final PeerAuthenticator authenticator;
        final PeerIntroductions peerIntroductions;
        int introductions;

        Peer(ObjectStore itsStore) {
            proofs = new Proofs(itsStore, clock);
            authenticator = new PeerAuthenticator(proofs, url, clock);
            peerIntroductions = new PeerIntroductions(
                    proofs, (to, message, _) -> peers.getOrDefault(to, this).answer(message), clock);
            peers.put(url, this);
        }

        byte[] answer(byte[] message) {
            introductions += message.length > 0 ? 1 : 0;
            return authenticator.answer(message);
        }

        void askForPieces(Peer other, Predicate<String> gate) {
            peerIntroductions.askForPieces(other.url, Duration.ofSeconds(1), passing(gate));
        }
    }

    /** Runs work at once, and never what is put off, so proofs stay in the store. */
    private static final class Clock implements Scheduler {
        private final Random random = new Random(1);
        long nanos;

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
            return CompletableFuture.completedFuture(work.get());
        }

        @Override
        public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
            return future.isDone();
        }

        @Override
        public void after(Duration delay, Runnable work) {}
    }
}
