package io.tidemark.timeline.log.terms;

import io.tidemark.timeline.log.LogNames;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A folder of one term, with a fence and the slots that share its key. Later names are listed first.
 *
 * <pre>
 * ~TERM-TOKEN/~NUMBER-KIND-FIRST/0-fence.a, .b
 * ~TERM-TOKEN/~NUMBER-KIND-FIRST/~N-slot-N.a, .b
 * ~TERM-TOKEN/~NUMBER-KIND-FIRST/~N-tryX-slot-N.c   a further copy
 * ~TERM-TOKEN/~NUMBER-KIND-FIRST/kept, swept        see {@link TermTrim}
 * </pre>
 *
 * {@code ~X} counts down, and has a slash before its last two digits, since a listing on a disk reads each folder whole.
 *
 * @param firstSlot all slots before it are in earlier segments. A ballot counts its tries there.
 */
record Segment(Term term, long number, Kind kind, long firstSlot) {
    enum Kind {
        /** Ends all earlier terms, and says nothing of where the log ends. */
        BALLOT,
        /** A successor's first. */
        OPENING,
        /** It follows a slot of its own writer. */
        SEQUEL,
        /** Its term will have no slot. */
        SEAL
    }

    /**
     * @param slot zero for a fence or a mark
     * @param isMark it is listed after all slots of its segment
     */
    record Name(Segment segment, long slot, boolean isMark) {}

    private static final int COUNTER_DIGITS = 10;
    private static final long COUNTDOWN_START = 9_999_999_999L;
    private static final Pattern NAME = Pattern.compile("(\\d{8})/(\\d\\d)-(\\w+)/(\\d{8})/(\\d\\d)"
            + "-(ballot|opening|sequel|seal)-(\\d{1,16})/"
            + "(?:(?:0-fence|\\d{14}/\\d\\d(?:-try\\w+)?-slot-(\\d{1,16}))\\.[abc]|(kept|swept))");

    static Optional<Name> parse(String name) {
        Matcher found = NAME.matcher(name);
        if (!found.matches()) {
            return Optional.empty();
        }
        Segment segment = new Segment(
                new Term(COUNTDOWN_START - Long.parseLong(found.group(1) + found.group(2)), found.group(3)),
                COUNTDOWN_START - Long.parseLong(found.group(4) + found.group(5)),
                Kind.valueOf(found.group(6).toUpperCase(Locale.ROOT)),
                Long.parseLong(found.group(7)));
        return Optional.of(
                new Name(segment, found.group(8) == null ? 0 : Long.parseLong(found.group(8)), found.group(9) != null));
    }

    boolean isLaterThan(Segment other) {
        return term.equals(other.term) ? number > other.number : term.isLaterThan(other.term);
    }

    String folder() {
        return nested(counter(term.number())) + "-" + term.token() + "/" + nested(counter(number)) + "-"
                + kind.name().toLowerCase(Locale.ROOT) + "-" + firstSlot + "/";
    }

    Pair fence() {
        return new Pair(folder() + "0-fence");
    }

    Pair slot(long slot) {
        return new Pair(folder() + nested(LogNames.countdown(slot)) + "-slot-" + slot);
    }

    /** Only nodes that know level 7 see it. */
    String furtherCopy(long slot, String unique) {
        return folder() + nested(LogNames.countdown(slot)) + "-try" + unique + "-slot-" + slot + ".c";
    }

    List<String> copiesAmong(List<String> names, long slot) {
        Optional<Name> wanted = Optional.of(new Name(this, slot, false));
        return names.stream().filter(name -> parse(name).equals(wanted)).toList();
    }

    /** It has every copy of the slot, and at most 99 other slots. */
    String folderOf(long slot) {
        String name = slot(slot).stem();
        return name.substring(0, name.lastIndexOf('/') + 1);
    }

    String keptMark() {
        return folder() + "kept";
    }

    String sweptMark() {
        return folder() + "swept";
    }

    private static String counter(long number) {
        String digits = LogNames.countdown(number);
        return digits.substring(digits.length() - COUNTER_DIGITS);
    }

    private static String nested(String digits) {
        return digits.substring(0, digits.length() - 2) + "/" + digits.substring(digits.length() - 2);
    }
}
