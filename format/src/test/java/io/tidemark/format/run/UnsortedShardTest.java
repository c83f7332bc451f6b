package io.tidemark.format.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.format.key.HashList;
import io.tidemark.store.Slice;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnsortedShardTest {
    @ParameterizedTest
    @CsvSource({"32768,1,false", "32769,1,true", "3,127,false", "3,128,true", "4096,112,false", "4097,112,true"})
    void aWriterSortsOnlyWhatDoesNotFit(int rows, int keyLength, boolean sorted) {
        try (RunFixture fixture = new RunFixture(Layout.SORTED, RunLimits.DEFAULT)) {
            Run run = fixture.write(Collections.nCopies(rows, new byte[keyLength]));

            assertThat(run.shards().get(0).directoryLength() > 0).isEqualTo(sorted);
            assertThat(fixture.scan(run)).isEqualTo(fixture.expectedScan(run));
        }
    }

    @Test
    void itsRecordHasItsLeastAndGreatestEntries() {
        try (RunFixture fixture = new RunFixture(Layout.SORTED, RunLimits.DEFAULT)) {
            byte[] high = {-1};
            Shard shard = fixture.write(List.of(new byte[] {5}, high, new byte[] {2}, high, new byte[] {2}))
                    .shards()
                    .get(0);

            assertThat(shard.first()).isEqualTo(new Cut(new byte[] {2}, 2));
            assertThat(shard.last()).isEqualTo(new Cut(high, 3));
        }
    }

    /** Each is offered as two keys, with a right checksum. */
    @ParameterizedTest
    @ValueSource(
            strings = {"", "ffffffff", "02000000", "020000000101aa", "020000000100aabb", "02000000ff02aa", "0100000000"
            })
    void malformedKeysAreRefusedBeforeTheCommit(String body) {
        byte[] bytes = new Envelope("TMUK", 1).seal(HexFormat.of().parseHex(body));

        assertThatThrownBy(() -> UnsortedShard.ofKeys(bytes, new Slice("part", 0, bytes.length), Layout.SORTED, 2))
                .isInstanceOf(DamagedObjectException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void soAreHashesOfAnotherNumberOfRows(int rows) {
        byte[] bytes = HashList.seal(new long[] {7, 8}, 2);

        assertThatThrownBy(() -> UnsortedShard.ofKeySet(bytes, new Slice("part", 0, bytes.length), rows))
                .isInstanceOf(DamagedObjectException.class);
    }
}
