package io.tidemark.cli.schema;

import io.tidemark.core.FeatureLevel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The names and types in encoded records, one member a line: {@code Label | member | type | level}. A {@code <Label>} in
 * a type refers to other lines. Labels are never encoded, so two schemas are compared by walking both from their roots.
 */
final class RecordSchema {
    static final String ROOT = "root";
    /** The type of a field that is skipped when it is read. */
    static final String RETIRED = "retired";

    private static final Pattern REFERENCE = Pattern.compile("<([^>]+)>");

    private record Member(String type, int level) {}

    private final Map<String, Map<String, Member>> byLabel = new TreeMap<>();

    static RecordSchema parse(String text) {
        RecordSchema schema = new RecordSchema();
        text.lines()
                .map(line -> line.split(" \\| "))
                .forEach(cells -> schema.add(cells[0], cells[1], cells[2], Integer.parseInt(cells[3])));
        return schema;
    }

    void add(String label, String member, String type, int level) {
        byLabel.computeIfAbsent(label, unused -> new TreeMap<>()).put(member, new Member(type, level));
    }

    /**
     * Why this schema does not fit a released one.
     *
     * @param releasedLevel anything new must be marked above it, if nodes of that level can still run
     */
    List<String> conflictsWith(RecordSchema released, int releasedLevel) {
        List<String> conflicts = new ArrayList<>();
        Set<List<String>> seen = new HashSet<>();
        List<List<String>> pending = new ArrayList<>(List.of(List.of(ROOT, ROOT)));
        while (!pending.isEmpty()) {
            List<String> labels = pending.removeLast();
            if (!seen.add(labels)) {
                continue;
            }
            Map<String, Member> before = released.byLabel.getOrDefault(labels.getFirst(), Map.of());
            Map<String, Member> now = byLabel.getOrDefault(labels.getLast(), Map.of());
            before.forEach((name, old) -> {
                Member member = now.get(name);
                String subject = labels.getLast() + ": " + name;
                if (member == null) {
                    conflicts.add(subject + " is gone. Keep the name with @JsonProperty or @JsonTypeName.");
                } else if (shapeOf(member).equals(shapeOf(old))) {
                    for (int i = 0; i < referencesOf(old).size(); i++) {
                        pending.add(List.of(
                                referencesOf(old).get(i), referencesOf(member).get(i)));
                    }
                } else if (!readsTheSame(old, member) || releasedLevel > 0) {
                    conflicts.add(subject + " was " + old.type() + " and is " + member.type() + ". Add a new field.");
                }
            });
            now.forEach((name, member) -> {
                if (releasedLevel >= FeatureLevel.LEAST
                        && !before.containsKey(name)
                        && member.level() <= releasedLevel
                        && !labels.contains(ROOT)) {
                    conflicts.add(
                            labels.getLast() + ": " + name + " is new. Mark it @Since(" + (releasedLevel + 1) + ").");
                }
            });
        }
        return conflicts;
    }

    @Override
    public String toString() {
        return byLabel.entrySet().stream()
                .flatMap(type -> type.getValue().entrySet().stream()
                        .map(member -> "%s | %s | %s | %d\n"
                                .formatted(
                                        type.getKey(),
                                        member.getKey(),
                                        member.getValue().type(),
                                        member.getValue().level())))
                .collect(Collectors.joining());
    }

    /** Smile encodes a number by its value, so a wider field reads the narrower one's. */
    private static boolean readsTheSame(Member old, Member now) {
        return now.type().equals(RETIRED)
                || (old.type().equals("int") && now.type().equals("long"));
    }

    private static String shapeOf(Member member) {
        return REFERENCE.matcher(member.type()).replaceAll("<>");
    }

    private static List<String> referencesOf(Member member) {
        return REFERENCE
                .matcher(member.type())
                .results()
                .map((MatchResult found) -> found.group(1))
                .toList();
    }
}
