package io.tidemark.iceberg.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.part.TablePaths;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.health.Standing;
import io.tidemark.store.health.StoreHealth;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListCheckTest {
    @Test
    void aLoadDoesWithoutItsListingWhileAStoreIsAway() {
        ObjectStore store = new ForwardingStore(new MemoryStore()) {
            @Override
            public List<ObjectInfo> list(String folder, int limit) {
                throw ErrorCode.UNAVAILABLE.error("A listing needs every store");
            }

            @Override
            public StoreHealth health() {
                return new StoreHealth() {
                    @Override
                    public List<Standing> standings() {
                        return List.of(Standing.IN_USE, Standing.AWAY);
                    }
                };
            }
        };

        assertThat(new ListCheck.Listing(store, new TablePaths("t")).find("list.avro"))
                .isNull();
    }
}
