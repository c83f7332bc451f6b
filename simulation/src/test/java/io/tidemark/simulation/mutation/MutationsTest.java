package io.tidemark.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class MutationsTest {
    @Test
    void anEditIgnoresWhiteSpaceAndMustMatchOnce() {
        Edit edit = new Edit("Example", "a && b", "a");

        assertThat(edit.applyTo("if (a\n    &&b) {}")).isEqualTo("if (a) {}");
        assertThatThrownBy(() -> edit.applyTo("a || b")).hasMessageContaining("0 times");
        assertThatThrownBy(() -> edit.applyTo("a && b; a && b")).hasMessageContaining("2 times");
    }

    @Test
    void everyMutationStillFitsTheProduct(@TempDir Path patches) throws IOException {
        for (Mutation mutation : Mutations.ALL) {
            PatchedBuild.compile(Path.of(".."), mutation.allEdits(), patches.resolve(mutation.name()));
        }
    }

    /** {@code bin/simulate mutations} tries them all. One is enough to show that the simulation can still fail. */
    @Test
    void aMutatedProductFailsWithASeedToReplay(@TempDir Path patch) throws IOException {
        Mutation lastWins = Mutations.ALL.stream()
                .filter(mutation -> mutation.name().equals("last-wins"))
                .findFirst()
                .orElseThrow();
        PatchedBuild.compile(Path.of(".."), lastWins.edits(), patch);

        assertThat(ChildSimulation.run(List.of(patch), "--seeds", 100, "--threads", 1))
                .contains("Wrong rows")
                .containsPattern("bin/simulate --first [0-9]+ --seeds 1 --trace");
    }
}
