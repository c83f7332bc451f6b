package io.tidemark.engine.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.job.ReadFaults;
import io.tidemark.engine.job.UnreadableFiles;
import io.tidemark.engine.rpc.Failure;
import io.tidemark.engine.rpc.Result;
import io.tidemark.timeline.log.Smile;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FailureTest {
    private static final String FILE = "s3://lake/a.parquet";

    record OlderFailure(
            ErrorCode code, String message, @Nullable String location) {}

    record OlderResult(byte[] value, OlderFailure failure) {}

    @ParameterizedTest
    @EnumSource
    void aFaultKeepsItsKindAndObjectWhateverItsWordsAndWrappers(StoreFault.Kind kind) {
        StoreFault fault = new StoreFault(kind, FILE, "no luck", null);
        for (TidemarkException sent :
                List.of(fault, ErrorCode.INVALID.error("no", fault), new DamagedObjectException(FILE, "no", fault))) {
            TidemarkException received = carried(Result.of(Failure.of(sent)));

            assertThat(received).hasMessage(sent.getMessage());
            assertThat(received.code()).isEqualTo(sent.code());
            assertThat(StoreFault.is(kind, received)).isTrue();
            assertThat(StoreFault.unreadIn(received)).contains(FILE);
        }
    }

    @Test
    void aFileThatIsTooLargeIsKnownByItsLocation() {
        Failure failure = Failure.of(new NoRoomException(ErrorCode.TOO_LARGE, "no room", FILE));

        assertThat(UnreadableFiles.blamedIn(carried(Result.of(failure)))).contains(FILE);
    }

    @Test
    void wordsAloneBlameNoObject() {
        for (ErrorCode code : List.of(ErrorCode.INVALID, ErrorCode.UNAVAILABLE, ErrorCode.TOO_LARGE)) {
            TidemarkException received = carried(
                    new OlderResult(new byte[0], new OlderFailure(code, "Cannot read " + FILE + ": it is ORC", null)));

            assertThat(ReadFaults.isOne(received)).isFalse();
            assertThat(UnreadableFiles.blamedIn(received)).isEmpty();
        }
    }

    @Test
    void anOlderNodeReadsTheWordsOfATypedFault() {
        byte[] sent = Smile.write(Result.of(Failure.of(new StoreFault(StoreFault.Kind.FAILED, FILE, "no luck", null))));

        assertThat(Smile.read(sent, OlderResult.class).failure())
                .isEqualTo(new OlderFailure(ErrorCode.UNAVAILABLE, "no luck", null));
    }

    private static TidemarkException carried(Object result) {
        return Objects.requireNonNull(
                        Smile.read(Smile.write(result), Result.class).failure())
                .toException();
    }
}
