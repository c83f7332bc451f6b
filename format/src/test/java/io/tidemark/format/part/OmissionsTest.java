package io.tidemark.format.part;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OmissionsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 1000, 65_536, 70_001, 200_003})
    void eachPartGetsThoseOfItsOwnRowsThoughTheReaderIsAhead(int rowsPerPart) {
        Omissions all = new Omissions();
        all.addRow(leftOutBy(0));
        for (int first = 0; first < 3 * rowsPerPart; first += rowsPerPart) {
            IntStream.rangeClosed(first + 1, first + rowsPerPart).forEach(row -> all.addRow(leftOutBy(row)));
            Omissions part = new Omissions();
            all.takeFirst(rowsPerPart).asNotes().values().forEach(part::addNote);
            int before = first;
            assertThat(IntStream.range(0, rowsPerPart)
                            .filter(row -> !part.of(row).equals(Set.of(1 + (before + row) % 3))))
                    .isEmpty();
        }
    }

    private static BitSet leftOutBy(int row) {
        BitSet fields = new BitSet();
        fields.set(1 + row % 3);
        return fields;
    }
}
