package io.tidemark.engine.commit;

import io.tidemark.core.Envelope;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.engine.job.Groups;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.parquet.FooterPacks;
import io.tidemark.format.parquet.SurveyedFiles;
import io.tidemark.format.parquet.TakeIn;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.Smile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the footers of one large import or commit read, and stores what they said a page of files at a time. A repeat on any
 * server then reads only the rest, and any server can tell the progress. The table may not exist yet, so no record names a
 * step. One that is lost costs requests only, and one that is left goes with the old {@link FooterPacks}.
 *
 * <pre>
 * name = footers/import-NAME/ALL_FILES/PATHS-FILES-MILLIS      NAME and PATHS are digests, since paths may hold values
 * step = Envelope("TMFS", 1) of a {@link Step} as Smile
 * </pre>
 */
public final class FooterSteps {
    private static final Logger LOG = LoggerFactory.getLogger(FooterSteps.class);
    private static final Envelope ENVELOPE = new Envelope("TMFS", 1);
    private static final Pattern NAME = Pattern.compile(".*/([0-9]{1,9})/([0-9a-f]{32})-([0-9]{1,9})-([0-9]{1,18})");
    private static final int FEW_FILES = 1024;
    private static final int PARALLEL_STEPS = 32;
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(10);

    /** More would keep commits from the cores. */
    private static final int THREADS_THAT_NEVER_WAIT = 2;

    /** @param packedFor the table for whose builds these footers were packed. Each try to create a table has another id. */
    record Step(String packedFor, SurveyedFiles withoutPaths) {}

    public record Progress(long takenFiles, long expectedFiles) {}

    private record Listed(String location, int allFiles, String paths, int files, long millis) {}

    private final NodeContext node;
    private final ImportPolicy policy;
    private final String folder;
    private final Set<String> stored = new ConcurrentSkipListSet<>();

    public FooterSteps(NodeContext node, ImportPolicy policy, String tableName) {
        this.node = node;
        this.policy = policy;
        this.folder = folderOf(tableName);
    }

    /** Of the import that made the last step. Zeros if there has been none of late. */
    public static Progress progress(NodeContext node, String tableName) {
        List<Listed> steps = list(node.store(), folderOf(tableName));
        int expected = steps.stream()
                .max(Comparator.comparingLong(Listed::millis))
                .filter(last -> node.scheduler().nowMillis() - last.millis < LONGEST_PAUSE.toMillis())
                .map(Listed::allFiles)
                .orElse(0);
        Set<String> seen = new HashSet<>();
        long taken = steps.stream()
                .filter(step -> step.allFiles == expected && seen.add(step.paths))
                .mapToLong(Listed::files)
                .sum();
        return new Progress(Math.min(taken, expected), expected);
    }

    /**
     * If the files are many, the take-in afterwards gives their outlines with no request.
     *
     * @param taking {@linkplain NodeContext#during during} the take-in
     * @return how many threads should ask for those outlines
     */
    public int read(NodeContext taking, TaskBoard board, String tableId, List<String> files, int parallelismHere) {
        if (files.size() <= FEW_FILES || !(taking.store() instanceof TakeIn takeIn && takeIn.defersChecks())) {
            return parallelismHere;
        }
        List<List<String>> steps = Groups.ofSize(
                files, Math.max(FooterPacks.FILES_PER_PACK, node.settings().filesPerPage()));
        ifPossible(() -> resume(takeIn, tableId, steps));
        Queue<CompletableFuture<?>> writes = new ConcurrentLinkedQueue<>();
        try {
            SharedInspection.survey(
                    taking,
                    board,
                    tableId,
                    steps,
                    parallelismHere,
                    step -> writes.add(node.scheduler()
                            .start(() -> ifPossible(() -> write(takeIn, tableId, step, files.size())))));
            return THREADS_THAT_NEVER_WAIT;
        } finally {
            writes.forEach(node.scheduler()::await);
        }
    }

    /** Once the files are in their table. */
    public void delete() {
        if (!stored.isEmpty()) {
            ifPossible(() -> node.store().delete(List.copyOf(stored)));
        }
    }

    private void write(TakeIn takeIn, String tableId, List<String> files, int allFiles) {
        String location = folder + allFiles + "/" + digestOf(files) + "-" + files.size() + "-"
                + node.scheduler().nowMillis();
        stored.add(location);
        node.store()
                .put(
                        location,
                        ENVELOPE.seal(Smile.write(
                                new Step(tableId, takeIn.surveysOf(files).at(_ -> "")))));
    }

    private void resume(TakeIn takeIn, String tableId, List<List<String>> steps) {
        Map<String, List<Listed>> byPaths =
                list(node.store(), folder).stream().collect(Collectors.groupingBy(Listed::paths));
        if (byPaths.isEmpty()) {
            return;
        }
        Set<String> packedFor = new ConcurrentSkipListSet<>();
        node.scheduler().map(steps, PARALLEL_STEPS, files -> {
            List<Listed> copies = byPaths.getOrDefault(digestOf(files), List.of());
            copies.forEach(copy -> stored.add(copy.location));
            copies.stream()
                    .max(Comparator.comparingLong(Listed::millis))
                    .ifPresent(last -> ifPossible(() -> {
                        Step step = load(last.location);
                        step.withoutPaths
                                .at(files::get)
                                .unchanged(versionsOf(files))
                                .addTo(takeIn);
                        packedFor.add(step.packedFor);
                    }));
            return files;
        });
        packedFor.remove(tableId);
        packedFor.forEach(earlier -> FooterPacks.copy(node.store(), node.scheduler(), earlier, tableId));
        LOG.info(
                "An import has {} of its footers from an earlier try",
                steps.stream().flatMap(List::stream).filter(takeIn::hasSurveyed).count());
    }

    private Step load(String location) {
        ByteBuffer body = ENVELOPE.open(node.store().get(location), location);
        byte[] bytes = new byte[body.remaining()];
        body.get(bytes);
        return Smile.read(bytes, Step.class);
    }

    /** Of most of the files. On S3 a look at each would cost what its footer does, but neighbours share a listing. */
    private List<ObjectInfo> versionsOf(List<String> files) {
        String first = Collections.min(files);
        String last = Collections.max(files);
        if (!Locations.isS3Uri(first)) {
            return files.stream()
                    .filter(file -> !Locations.isS3Uri(file))
                    .flatMap(file -> node.store().stat(file).stream())
                    .toList();
        }
        String common = first;
        do {
            common = common.substring(0, common.lastIndexOf('/', common.length() - 2) + 1);
        } while (!last.startsWith(common));
        // Hadoop puts a checksum file beside each data file.
        return policy.allows(common)
                ? node.store()
                        .listAfter(
                                common,
                                first.substring(0, first.offsetByCodePoints(first.length(), -1)),
                                2 * files.size())
                : List.of();
    }

    private static List<Listed> list(ObjectStore store, String folder) {
        return store.list(folder, Integer.MAX_VALUE).stream()
                .map(object -> NAME.matcher(object.location()))
                .filter(Matcher::matches)
                .map(name -> new Listed(
                        name.group(),
                        Integer.parseInt(name.group(1)),
                        name.group(2),
                        Integer.parseInt(name.group(3)),
                        Long.parseLong(name.group(4))))
                .toList();
    }

    private static String folderOf(String tableName) {
        return FooterPacks.folderOf("import-" + digestOf(List.of(tableName)));
    }

    private static String digestOf(List<String> texts) {
        byte[] bytes = String.join("\0", texts).getBytes(StandardCharsets.UTF_8);
        KeyDigest digest = KeyDigest.of(bytes, 0, bytes.length);
        return HexFormat.of().toHexDigits(digest.high()) + HexFormat.of().toHexDigits(digest.low());
    }

    private static void ifPossible(Runnable work) {
        try {
            work.run();
        } catch (TidemarkException e) {
            LOG.debug("Some footers of an import may be read twice: {}", e.getMessage());
        }
    }
}
