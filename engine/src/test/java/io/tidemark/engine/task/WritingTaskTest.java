package io.tidemark.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import io.tidemark.engine.wire.WireTypes;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WritingTaskTest {
    @Test
    void everyTaskThatHasAnOutputNamesWhatItWrote() {
        assertThat(WireTypes.TASKS.stream()
                        .flatMap(WritingTaskTest::kindsOf)
                        .filter(kind -> Arrays.stream(kind.getRecordComponents())
                                .anyMatch(component -> component.getType() == Output.class)))
                .isNotEmpty()
                .allMatch(WritingTask.class::isAssignableFrom);
    }

    private static Stream<Class<?>> kindsOf(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Arrays.stream(type.getAnnotation(JsonSubTypes.class).value()).flatMap(kind -> kindsOf(kind.value()));
    }
}
