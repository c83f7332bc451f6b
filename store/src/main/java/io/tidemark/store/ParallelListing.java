package io.tidemark.store;

import io.tidemark.core.Scheduler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lists a large folder of a bucket many pages at a time. A bucket lists from any name, but does not tell where its names lie. So beside
 * each page this asks for the first name after a few guesses, and each answer begins a stretch of its own. Guesses change only the time.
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
     * All names after one, up to and including another.
     *
     * @param varied for what a full page has listed, the first position at which its names differ. Otherwise -1.
     */
    private record Stretch(String after, String upTo, int varied) {}

    private record Request(String after, int limit) {}

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final String folder;
    private final String end;
    private final Map<String, ObjectInfo> found = new HashMap<>();
    private final List<Stretch> listed = new ArrayList<>();

    public ParallelListing(ObjectStore store, Scheduler scheduler, String folder) {
        this.store = store;
        this.scheduler = scheduler;
        this.folder = folder;
        this.end = folder.substring(0, folder.length() - 1) + (char) ('/' + 1);
    }

    /**
     * The whole folder in name order, or more than {@code most} of its objects. A second call goes on from there.
     *
     * @param first its first page, which is full
     */
    public List<ObjectInfo> after(List<ObjectInfo> first, int most) {
        if (!Locations.isS3Uri(folder) || !note(new Request(folder, PAGE), first)) {
            return store.list(folder, most + 1);
        }
        for (List<Stretch> open = unlisted(); !open.isEmpty() && found.size() <= most; open = unlisted()) {
            List<Request> requests = requestsFor(open);
            List<List<ObjectInfo>> pages = scheduler.map(
                    requests, requests.size(), request -> store.listAfter(folder, request.after, request.limit));
            for (int i = 0; i < requests.size(); i++) {
                if (!note(requests.get(i), pages.get(i))) {
                    return store.list(folder, most + 1);
                }
            }
        }
        return found.values().stream()
                .sorted(Comparator.comparing(ObjectInfo::location))
                .toList();
    }

    /** Returns false for a store that does not list in order, as S3 Express does not. */
    private boolean note(Request request, List<ObjectInfo> page) {
        String last = request.after;
        for (ObjectInfo object : page) {
            if (ORDER.compare(object.location(), last) <= 0) {
                return false;
            }
            last = object.location();
            found.put(last, object);
        }
        listed.add(new Stretch(
                request.after,
                page.size() < request.limit ? end : last,
                page.size() == PAGE ? commonLength(page.get(0).location(), last) : -1));
        return true;
    }

    /** The gaps between what is listed. Each has the {@code varied} of the stretch that it follows. */
    private List<Stretch> unlisted() {
        listed.sort(Comparator.comparing(Stretch::after, ORDER));
        List<Stretch> gaps = new ArrayList<>();
        Stretch furthest = listed.get(0);
        for (Stretch next : listed) {
            if (ORDER.compare(next.after, furthest.upTo) > 0) {
                gaps.add(new Stretch(furthest.upTo, next.after, furthest.varied));
            }
            if (ORDER.compare(next.upTo, furthest.upTo) > 0) {
                furthest = next;
            }
        }
        if (!furthest.upTo.equals(end)) {
            gaps.add(new Stretch(furthest.upTo, end, furthest.varied));
        }
        return gaps;
    }

    private List<Request> requestsFor(List<Stretch> open) {
        List<Request> requests = new ArrayList<>();
        open.stream().limit(STRETCHES).forEach(gap -> requests.add(new Request(gap.after, PAGE)));
        if (open.size() < STRETCHES && found.size() >= PAGES_BEFORE_GUESSES * PAGE) {
            for (Stretch gap : open) {
                guessesIn(gap)
                        .limit(GUESSES_AT_ONCE / open.size())
                        .forEach(guess -> requests.add(new Request(guess, 1)));
            }
        }
        return requests;
    }

    /** Where one of the digits and letters that the last page's names shared would change, the earliest first. */
    private Stream<String> guessesIn(Stretch gap) {
        String last = gap.after;
        return IntStream.range(
                        Math.max(folder.length(), commonLength(last, gap.upTo)),
                        Math.min(gap.varied + 1, last.length()))
                .boxed()
                .flatMap(at -> successorsOf(last.charAt(at)).mapToObj(later -> last.substring(0, at) + (char) later))
                .filter(guess -> ORDER.compare(guess, gap.upTo) < 0);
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
