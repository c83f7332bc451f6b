package io.tidemark.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnitAccess;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.Slice;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Storage;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.timeline.state.FileSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** It lives here because this module sees all the others. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.tidemark");

    private static final Pattern OUTSIDE_THE_SCHEDULER = Pattern.compile(
            "java\\.lang\\.System\\.(currentTimeMillis|nanoTime)\\(.*|java\\.lang\\.Thread\\.(sleep|start|of).*|java\\.time\\.\\w+\\.now\\(.*"
                    + "|java\\.util\\.(Random|UUID\\.randomUUID|concurrent\\.(ThreadLocalRandom|Executors|Semaphore|CountDownLatch)).*"
                    + "|.*\\.parallel(Stream)?\\(.*|java\\.util\\.concurrent\\.CompletableFuture\\.(join|get|supplyAsync|runAsync)\\(.*");

    private static final Pattern WITHOUT_AN_ALLOWANCE = Pattern.compile(
            ".*\\.(Allowance\\.CLAIMED|Query\\$Memory\\.UNCOUNTED|KeyBuffer\\.(<init>|keepingSignedZeros)\\(\\))");

    @ParameterizedTest
    @CsvSource({
        "core, core",
        "store, core store",
        "format, core store format",
        "client, core store format client",
        "timeline, core store format timeline",
        "engine, core store format timeline engine",
        "iceberg, core store format timeline engine iceberg",
        "delta, core store format timeline engine delta",
        "migrate, core store format timeline engine migrate",
        "node, core store format timeline engine iceberg delta migrate node",
        "bench, core minio store format timeline engine client node bench",
        "bench.model, core format client bench",
        "bench.workload, core format bench",
        "timeline.state, core store format timeline.state",
        "timeline.change, core store format timeline.state timeline.change"
    })
    void eachPartUsesOnlyThoseBelowIt(String part, String allowed) {
        Predicate<JavaClass> forbidden = used -> used.getName().startsWith("io.tidemark.")
                && Stream.of(allowed.split(" "))
                        .noneMatch(name -> used.getName().startsWith("io.tidemark." + name + "."));
        noClasses()
                .that()
                .resideInAPackage("io.tidemark." + part + "..")
                .should()
                .dependOnClassesThat(describe("are outside " + allowed, forbidden))
                .check(CLASSES);
    }

    @Test
    void aNativeCommitDoesNotPassThroughTheIcebergModule() {
        noClasses()
                .that()
                .haveSimpleName("WriteRoutes")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.tidemark.iceberg..")
                .check(CLASSES);
    }

    @Test
    void onlyTheWiringOfANodeKnowsTheMigrations() {
        assertThat(productClassesWith(type -> !type.getPackageName().equals("io.tidemark.migrate")
                        && type.getDirectDependenciesFromSelf().stream()
                                .anyMatch(used ->
                                        used.getTargetClass().getPackageName().equals("io.tidemark.migrate"))))
                .containsOnly("Node");
    }

    @Test
    void theEngineHasNoCycles() {
        slices().matching("io.tidemark.(**)")
                .that(describe(
                        "are the engine's",
                        (Slice slice) -> slice.getNamePart(1).startsWith("engine")))
                .should()
                .beFreeOfCycles()
                .check(CLASSES);
    }

    /** With the packages below each one counted as part of it, so that no job reaches up into the cluster. */
    @Test
    void theEnginesTopPackagesHaveNoCycles() {
        slices().matching("io.tidemark.engine.(*)..").should().beFreeOfCycles().check(CLASSES);
    }

    /** Otherwise it takes a {@link Storage}, or is a {@link StorageTask}. */
    @Test
    void aClassThatTakesTheWholeNodeNeedsMoreThanItsStorage() {
        Set<String> takers = productClassesWith(
                type -> type.getCodeUnits().stream().anyMatch(code -> hasTheWholeNode(code.getRawParameterTypes())));
        takers.removeAll(productClassesWith(
                type -> type.getCodeUnitAccessesFromSelf().stream().anyMatch(ArchitectureTest::needsTheWholeNode)));

        assertThat(takers).as("those that only hand it to others").containsOnly("Task", "StorageTask");
    }

    private static boolean needsTheWholeNode(JavaCodeUnitAccess<?> call) {
        return call.getTargetOwner().isEquivalentTo(NodeContext.class)
                ? CLASSES.get(Storage.class).tryGetMethod(call.getName()).isEmpty()
                : hasTheWholeNode(call.getTarget().getRawParameterTypes())
                        && !outermost(call.getTargetOwner()).equals(outermost(call.getOriginOwner()));
    }

    private static boolean hasTheWholeNode(List<JavaClass> parameters) {
        return parameters.contains(CLASSES.get(NodeContext.class));
    }

    /** A new maker needs a proof, as these have, unless it acts on the owner's or the source's word. */
    @ParameterizedTest
    @CsvSource({
        "IndexFailed, BuildFailures AbortIndex SchemaFollowed",
        "Cleaned, Cleanup ExpiryProof EarlyExpiry CommitMemory FilesWithdrawn SnapshotsLost",
        "SnapshotsLost, ExpiryProof",
        "FilesWithdrawn, EarlyExpiry"
    })
    void fewClassesMakeARecordThatCannotBeUndone(String change, String makers) {
        JavaClass made = CLASSES.get("io.tidemark.timeline.change." + change);
        assertThat(made.getConstructors().stream()
                        .flatMap(constructor -> constructor.getAccessesToSelf().stream())
                        .map(call -> outermost(call.getOriginOwner()))
                        .filter(maker -> !maker.equals(change)))
                .containsOnly(makers.split(" "));
    }

    private static Set<String> productClassesWith(Predicate<JavaClass> test) {
        return CLASSES.stream()
                .filter(type -> !type.getName().matches("io\\.tidemark\\.(bench|simulation)\\..*"))
                .filter(test)
                .map(ArchitectureTest::outermost)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static String outermost(JavaClass type) {
        return type.getEnclosingClass().map(ArchitectureTest::outermost).orElse(type.getSimpleName());
    }

    /** Two threads that begin with the interface and with that class would wait for each other. */
    @Test
    void noInterfaceWithADefaultMethodMakesANamedClassOfItsOwnAsItIsInitialized() {
        assertThat(productClassesWith(type -> type.isInterface()
                        && type.getMethods().stream()
                                .anyMatch(method -> Collections.disjoint(
                                        method.getModifiers(), Set.of(JavaModifier.ABSTRACT, JavaModifier.STATIC)))
                        && type.getStaticInitializer().stream()
                                .flatMap(initializer -> initializer.getConstructorCallsFromSelf().stream())
                                .map(call -> call.getTargetOwner())
                                .anyMatch(made -> !made.isAnonymousClass() && made.isAssignableTo(type.getName()))))
                .isEmpty();
    }

    @Test
    void noWorkGuessesItsRoomFromTheFreeHeap() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        "io.tidemark.core..",
                        "io.tidemark.store..",
                        "io.tidemark.format..",
                        "io.tidemark.timeline..",
                        "io.tidemark.engine..",
                        "io.tidemark.iceberg..",
                        "io.tidemark.delta..",
                        "io.tidemark.node.api..",
                        "io.tidemark.node.http..")
                .should()
                .callMethod(Runtime.class, "freeMemory")
                .orShould()
                .callMethod(System.class, "gc")
                .check(CLASSES);
    }

    /** These rely on their callers' claims, or on small inputs. The list may only shrink: new code passes an allowance. */
    @Test
    void fewClassesDoWithoutAnAllowance() {
        assertThat(productClassesWith(type -> type.getAccessesFromSelf().stream()
                        .anyMatch(access -> WITHOUT_AN_ALLOWANCE
                                .matcher(access.getTarget().getFullName())
                                .matches())))
                .isSubsetOf("""
Allowance CoveredRows CoveringKeys DeleteLogReader EntryShape FileEntries FindMatches
FirstMatches IndexTerms KeyBatchBuilder KeyBuffer KeyEncoder KeyPart LegacyTimes MultipliedEntries
PackedValues PageStream Query RowFetcher SidecarBuilder UnreadableValues""".split("\\s+"));
    }

    @Test
    void theStateMachineIsPure() {
        noClasses()
                .that()
                .resideInAnyPackage("io.tidemark.timeline.state", "io.tidemark.timeline.change")
                .should()
                .dependOnClassesThat()
                .haveNameMatching(".*\\.(Scheduler|ObjectStore)|java\\.util\\.concurrent\\..*|java\\.nio\\.file\\..*")
                .check(CLASSES);
    }

    @Test
    void onlyCheckpointsKnowHowFilesAreKept() {
        noClasses()
                .that()
                .haveNameNotMatching(
                        ".*\\.(FileSet|CheckpointForm|PagePlan|FilePacking|LiveFiles|Reconciler|FileRoom).*")
                .should()
                .callMethod(FileSet.class, "loose")
                .check(CLASSES);
    }

    @Test
    void onlyAnIndexKnowsHowItsTermsAreStored() {
        noClasses()
                .that()
                .doNotBelongToAnyOf(IndexSpec.class)
                .should()
                .callMethod(IndexSpec.class, "columns")
                .check(CLASSES);
    }

    @Test
    void workersDoNotFollowTheLog() {
        noClasses()
                .that()
                .resideInAPackage("io.tidemark.engine.cluster.worker")
                .or()
                .implement("io.tidemark.engine.task.Task")
                .should()
                .dependOnClassesThat()
                .haveNameMatching(".*\\.(Timeline|TableLog|Sequencer|TableState)")
                .check(CLASSES);
    }

    @Test
    void simulatedCodeGetsTimeRandomnessAndThreadsFromTheScheduler() {
        noClasses()
                .that()
                .resideInAnyPackage("io.tidemark.format..", "io.tidemark.timeline..", "io.tidemark.engine..")
                .should()
                .accessTargetWhere(describe(
                        "bypasses the scheduler",
                        (JavaAccess<?> access) -> OUTSIDE_THE_SCHEDULER
                                .matcher(access.getTarget().getFullName())
                                .matches()))
                .check(CLASSES);
    }
}
