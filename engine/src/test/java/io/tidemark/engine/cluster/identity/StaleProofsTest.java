package io.tidemark.engine.cluster.identity;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import org.junit.jupiter.api.Test;

class StaleProofsTest {
    private final ObjectStore store = new MemoryStore();
    private final StaleProofs proofs = new StaleProofs(store);

    @Test
    void onlyAProofThatOutlastsAPauseIsRemoved() {
        store.put(Proofs.FOLDER + "left", new byte[1]);
        proofs.sweep();
        assertThat(proofs.pause()).isEqualTo(StaleProofs.STALE_AFTER);
        store.put(Proofs.FOLDER + "new", new byte[1]);

        proofs.sweep();

        assertThat(store.list(Proofs.FOLDER, 9))
                .extracting(ObjectInfo::location)
                .containsExactly(Proofs.FOLDER + "new");
    }
}
