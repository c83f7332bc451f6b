package io.tidemark.timeline.log;

import io.tidemark.core.Envelope;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.Coverage;
import io.tidemark.timeline.state.FilePage;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.PackedFiles;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.packed.Numbers;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * What grows with a table's files, and is kept apart so that checkpoints can share it: the pages of files, and the lists
 * of files of large runs. A dropped table has none.
 *
 * <pre>
 * files-INSTANT-CHECKSUM = {@link PackedFiles}
 * run-INDEX-RUN-TIME     = two columns of {@link Numbers}: the files' ids, and their rows
 * </pre>
 */
final class CheckpointPages {
    private static final String FILES = "files";
    private static final String RUN = "run";

    private CheckpointPages() {}

    /** The pages that a state has, and how far it has come, which tells those that it has left from those to come. */
    record Needs(Set<String> names, long instant, Map<Long, Long> nextRunIds) {
        static Needs of(TableState state) {
            return new Needs(
                    state.header().dropped()
                            ? Set.of()
                            : Set.copyOf(contentsOf(state, 0).keySet()),
                    state.instant(),
                    state.indexes().values().stream()
                            .filter(Index::maintained)
                            .collect(Collectors.toMap(
                                    Index::id, index -> index.coverage().nextRunId())));
        }

        /** Whether neither that state nor any later one has the page. */
        boolean hasLeft(String name) {
            return !names.contains(name) && hasCome(name);
        }

        private boolean hasCome(String name) {
            Matcher parts = NAME.matcher(name);
            if (!parts.matches()) {
                return false;
            }
            long first = Long.parseLong(parts.group(2));
            return first <= instant
                    && (parts.group(1).equals(FILES)
                            || Long.parseLong(parts.group(3)) < nextRunIds.getOrDefault(first, Long.MAX_VALUE));
        }
    }

    private static final Pattern NAME = Pattern.compile("(files|run)-([0-9]{1,18})-([0-9]{1,18})(-+[0-9]+)?");

    /** By name. A run is among them if it has more files than the limit. */
    static Map<String, Supplier<byte[]>> contentsOf(TableState state, int mostFilesInline) {
        Map<String, Supplier<byte[]>> contents = new LinkedHashMap<>();
        state.files()
                .everyPage()
                .forEach(page -> contents.put(nameOf(page), () -> page.files().bytes()));
        runsOf(state).forEach((name, run) -> {
            if (run.fileIds().length > mostFilesInline) {
                contents.put(name, () -> encode(run));
            }
        });
        return contents;
    }

    static boolean isOfARun(String name) {
        return name.startsWith(RUN);
    }

    /** Packed files are decoded only as they are used, so they are held to the checksum in their name. */
    static boolean fit(String name, byte[] contents) {
        if (!isOfARun(name)) {
            return name.endsWith("-" + Integer.toUnsignedString(Envelope.checksum(contents, 0, contents.length)));
        }
        ByteBuffer in = ByteBuffer.wrap(contents).order(ByteOrder.LITTLE_ENDIAN);
        try {
            int ids = new Numbers(in).count();
            return ids > 0 && new Numbers(in).count() == ids && !in.hasRemaining();
        } catch (RuntimeException malformed) {
            return false;
        }
    }

    /** The state without the contents of these pages. */
    static TableState hollowed(TableState state, Set<String> names) {
        return changed(
                state,
                page -> page.withPacked(null),
                (name, run) -> names.contains(name) ? withFiles(run, new long[0], new int[0]) : run);
    }

    /**
     * Undoes {@link #hollowed}.
     *
     * @param earlier what this state has of them is not read
     */
    static TableState filled(TableState hollow, TableState earlier, Function<List<String>, List<byte[]>> reader) {
        Map<String, PackedFiles> files = new HashMap<>();
        earlier.files().everyPage().forEach(page -> files.put(nameOf(page), page.files()));
        Map<String, Run> runs = runsOf(earlier);
        // No index keeps a run that has no files.
        List<String> wanted = Stream.concat(
                        runsOf(hollow).entrySet().stream()
                                .filter(run -> run.getValue().fileIds().length == 0)
                                .map(Map.Entry::getKey),
                        hollow.files().everyPage().map(CheckpointPages::nameOf))
                .toList();
        if (wanted.isEmpty()) {
            return hollow;
        }
        if (hollow.header().dropped()) {
            return hollow.with(FileSet.EMPTY, hollow.indexes());
        }
        List<String> unknown = wanted.stream()
                .filter(name -> !files.containsKey(name) && !runs.containsKey(name))
                .toList();
        Iterator<byte[]> read = reader.apply(unknown).iterator();
        for (String name : unknown) {
            if (isOfARun(name)) {
                runs.put(name, decode(read.next()));
            } else {
                files.put(name, new PackedFiles(read.next()));
            }
        }
        return changed(
                hollow,
                page -> page.withPacked(files.get(nameOf(page))),
                (name, run) -> run.fileIds().length == 0 && runs.get(name) instanceof Run listed
                        ? withFiles(run, listed.fileIds(), listed.fileRows())
                        : run);
    }

    private static TableState changed(
            TableState state, UnaryOperator<FilePage> pages, BiFunction<String, Run, Run> runsByName) {
        TreePMap<Long, Index> indexes = state.indexes();
        for (Index index : state.indexes().values()) {
            Coverage coverage = index.coverage();
            for (StoredRun stored : index.coverage().runs().values()) {
                Run run = runsByName.apply(nameOf(index, stored), stored.run());
                coverage = coverage.with(
                        new StoredRun(stored.id(), run, stored.timeMillis(), stored.damaged(), stored.screenedAt()));
            }
            indexes = indexes.plus(index.id(), index.with(coverage));
        }
        return state.with(state.files().withEachPage(pages), indexes);
    }

    private static Map<String, Run> runsOf(TableState state) {
        Map<String, Run> runs = new LinkedHashMap<>();
        for (Index index : state.indexes().values()) {
            index.coverage().runs().values().forEach(stored -> runs.put(nameOf(index, stored), stored.run()));
        }
        return runs;
    }

    private static Run withFiles(Run run, long[] ids, int[] rows) {
        return new Run(ids, rows, run.shards());
    }

    private static byte[] encode(Run run) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        Numbers.write(out, run.fileIds());
        Numbers.write(out, run.fileRows().length, file -> run.fileRows()[file]);
        return out.toByteArray();
    }

    private static Run decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        Numbers ids = new Numbers(in);
        Numbers rows = new Numbers(in);
        Run run = new Run(new long[ids.count()], new int[rows.count()], List.of());
        Arrays.setAll(run.fileIds(), ids::get);
        Arrays.setAll(run.fileRows(), rows::getInt);
        return run;
    }

    private static String nameOf(FilePage page) {
        return FILES + "-" + page.packedAt() + "-" + Integer.toUnsignedString(page.checksum());
    }

    /** The time tells it from a run of the same number in a history that a restore has undone. */
    private static String nameOf(Index index, StoredRun stored) {
        return RUN + "-" + index.id() + "-" + stored.id() + "-" + stored.timeMillis();
    }
}
