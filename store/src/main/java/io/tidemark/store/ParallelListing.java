package io.tidemark.store;

import io.tidemark.core.Scheduler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lists a large folder of a bucket many pages at a time. A bucket does not tell where its names lie, so beside each page this asks for
 * one name after a few guesses. Each new name begins a stretch, which goes on by the store's own continuation until the folder ends
 * or it lists the very name that a later stretch began at. So continuations alone lead from the start to the end, and a guess that is
 * answered wrongly, or not at all, changes only the time.
 */
public final class ParallelListing {
    public static final int PAGE = 1000;

    private static final int STRETCHES = 32;
    private static final int GUESSES_AT_ONCE = 64;
    private static final int PAGES_BEFORE_GUESSES = 3;

    /** As a bucket's, which compares UTF-8. */
    private static final Comparator<String> ORDER =
            Comparator.comparing(name -> name.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

    /**
     * @param began its first name, or the folder
     * @param varied the first position at which the names of its last page differ, or -1 if it has had none
     */
    private record Stretch(String began, String last, int varied, String next) {}

    private record Request(String from, int limit) {}

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final String folder;
    private final Map<String, ObjectInfo> found = new HashMap<>();
    private final Set<String> beginnings = new HashSet<>();
    private final NavigableSet<String> guessed = new TreeSet<>(ORDER);
    private final List<Stretch> open = new ArrayList<>();

    /** S3 Express lists in no order, and refuses to begin at a name. */
    private final boolean ordered;

    /** @param first the folder's page from {@link ListPage#START} */
    public ParallelListing(ObjectStore store, Scheduler scheduler, String folder, ListPage first) {
        this.store = store;
        this.scheduler = scheduler;
        this.folder = folder;
        this.ordered = first.locations()
                .equals(first.locations().stream().sorted(ORDER).toList());
        goOn(new Stretch(folder, folder, -1, ListPage.START), first);
    }

    /** The whole folder in name order, or more than {@code most} of its objects. A second call goes on from there. */
    public List<ObjectInfo> upTo(int most) {
        // A local folder is read whole for each page.
        boolean bucket = Locations.isS3Uri(folder);
        while (!open.isEmpty() && found.size() <= most) {
            List<Stretch> due = List.copyOf(open.subList(0, Math.min(open.size(), STRETCHES)));
            List<String> guesses = bucket && ordered ? guesses() : List.of();
            List<Request> requests = Stream.concat(
                            due.stream().map(stretch -> new Request(stretch.next, bucket ? PAGE : most + 1)),
                            guesses.stream().map(guess -> new Request(ListPage.after(guess), 1)))
                    .toList();
            List<ListPage> pages = scheduler.map(
                    requests, requests.size(), request -> store.page(folder, request.from, request.limit));
            open.removeAll(due);
            for (int i = 0; i < due.size(); i++) {
                goOn(due.get(i), pages.get(i));
            }
            guessed.addAll(guesses);
            pages.subList(due.size(), pages.size()).forEach(this::begin);
        }
        return found.values().stream()
                .sorted(Comparator.comparing(ObjectInfo::location))
                .toList();
    }

    private void goOn(Stretch stretch, ListPage page) {
        page.objects().forEach(object -> found.put(object.location(), object));
        List<String> names = page.locations();
        // Only a later one counts, or two stretches could each leave the rest to the other.
        boolean met =
                names.stream().anyMatch(name -> beginnings.contains(name) && ORDER.compare(name, stretch.began) > 0);
        if (page.next() != null && !met) {
            String last = names.isEmpty() ? stretch.last : names.get(names.size() - 1);
            int varied = names.isEmpty() ? -1 : commonLength(names.get(0), last);
            open.add(new Stretch(stretch.began, last, varied, page.next()));
        }
    }

    private void begin(ListPage answer) {
        if (answer.next() != null && answer.objects().size() == 1) {
            ObjectInfo first = answer.objects().get(0);
            if (found.putIfAbsent(first.location(), first) == null) {
                beginnings.add(first.location());
                open.add(new Stretch(first.location(), first.location(), -1, answer.next()));
            }
        }
    }

    private List<String> guesses() {
        return open.size() >= STRETCHES || found.size() < PAGES_BEFORE_GUESSES * PAGE
                ? List.of()
                : open.stream()
                        .flatMap(stretch -> guessesAfter(stretch).limit(GUESSES_AT_ONCE / open.size()))
                        .distinct()
                        .toList();
    }

    /** Where one of the digits and letters that the last page's names shared would change, up to the next earlier guess. */
    private Stream<String> guessesAfter(Stretch stretch) {
        String last = stretch.last;
        String bound = guessed.higher(last);
        return IntStream.range(
                        bound == null ? folder.length() : Math.max(folder.length(), commonLength(last, bound)),
                        Math.min(stretch.varied + 1, last.length()))
                .boxed()
                .flatMap(at -> successorsOf(last.charAt(at)).mapToObj(later -> last.substring(0, at) + (char) later))
                .filter(guess -> bound == null || ORDER.compare(guess, bound) < 0);
    }

    /** The next character, and for a digit one that is half-way to the last. */
    private static IntStream successorsOf(char character) {
        if (!Character.isLetterOrDigit(character)) {
            return IntStream.empty();
        }
        return character < '7' ? IntStream.of(character + 1, (character + '9' + 2) / 2) : IntStream.of(character + 1);
    }

    private static int commonLength(String one, String other) {
        return Math.max(0, Arrays.mismatch(one.toCharArray(), other.toCharArray()));
    }
}
