package io.tidemark.bench.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.core.SystemScheduler;
import io.tidemark.minio.MinioServer;
import io.tidemark.store.Capabilities;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Stores;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ImitatedS3Test {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void minioPassesForAwsOnlyBehindAGatewayThatSaysSo(boolean awsPath) {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        RigOptions options = new RigOptions();
        options.awsPath = awsPath;
        Capabilities minio = Capabilities.selfHosted("127.0.0.1").lockingNames();
        try (SystemScheduler scheduler = new SystemScheduler();
                ImitatedS3 s3 = new ImitatedS3(options, scheduler);
                ObjectStore behind = Stores.openPlain(s3.addressOf(ImitatedS3.LAKE))) {
            assertThat(behind.capabilitiesOf("key").mayBeSwapped()).isTrue();

            behind.stat("key");
            s3.lake().stat("key");

            assertThat(behind.capabilitiesOf("key")).isEqualTo(awsPath ? Capabilities.AWS : minio);
            assertThat(s3.lake().capabilitiesOf("key")).isEqualTo(minio);
        }
    }
}
