package io.tidemark.format.text;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.io.ByteArrayOutputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArrowOutputTest {
    @Test
    void anUnfinishedStreamStopsInsideAMessageEvenIfItIsCutToWholeBuffers() {
        for (int extra = 0; extra < 512; extra += 8) {
            ByteArrayOutputStream sent = new ByteArrayOutputStream();
            RowOutput output =
                    RowOutput.open(MediaType.ARROW, sent, List.of(new Column(1, "b", Type.Primitive.BINARY, false)), 1);
            output.write(new Object[] {new byte[(1 << 20) + extra]});
            output.flush();
            assertThat(sent.size()).isGreaterThan(1 << 20);
            assertThat(sent.size() % 8).isOne();
            assertThat((sent.size() - 1) % 512).isNotZero();
        }
    }
}
