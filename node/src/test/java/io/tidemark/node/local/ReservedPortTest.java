package io.tidemark.node.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReservedPortTest {
    @Test
    void aPlannedPortIsFreeForItsNodeButNotForAnotherPlan(@TempDir Path dir) throws IOException {
        int port = URI.create(new ClusterPlan(ClusterOptions.builder(dir).build(), Machine.current())
                        .nodes()
                        .getFirst()
                        .url())
                .getPort();

        assertThatThrownBy(() -> ClusterPlan.reserve(port)).isInstanceOf(BindException.class);
        try (ServerSocket node = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            assertThat(node.getLocalPort()).isEqualTo(port);
        }
    }
}
