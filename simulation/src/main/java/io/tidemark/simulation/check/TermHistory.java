package io.tidemark.simulation.check;

import io.tidemark.core.Envelope;
import io.tidemark.simulation.world.RarePath;
import io.tidemark.simulation.world.Violation;
import io.tidemark.simulation.world.World;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Tells which slots of a log by terms are decided: those up to a slot or a fence that lands on top while no later term has any
 * name. It reads the stored format by itself, and shares no code with the log.
 */
final class TermHistory {
    private static final Pattern NAME =
            Pattern.compile("(?<segment>(?<term>\\d+/\\d+-\\w+)/\\d+/\\d+-(?<kind>[a-z]+)-(?<first>\\d+)/)"
                    + "((0-fence|.*-slot-(?<slot>\\d+))\\.[abc]|(?<mark>kept|swept))");
    private static final int KEY_BYTES = 32;

    private record Segment(
            long firstSlot, byte[] key, @Nullable Segment previous, TreeMap<Long, byte[]> slots) {}

    private final World world;
    private final LongSupplier decidedSlots;
    private final LongSupplier checkpointed;
    private final Consumer<byte[]> decide;
    private final Map<String, Segment> segments = new HashMap<>();
    private final Map<Long, Segment> holders = new HashMap<>();
    private String newestTerm = "~";
    private String topSegment = "~";

    /** @param decide gets the batch of each next slot */
    TermHistory(World world, LongSupplier decidedSlots, LongSupplier checkpointed, Consumer<byte[]> decide) {
        this.world = world;
        this.decidedSlots = decidedSlots;
        this.checkpointed = checkpointed;
        this.decide = decide;
    }

    void stored(String location, byte[] bytes) {
        Matcher name = parse(location);
        String term = name.group("term");
        newestTerm = term.compareTo(newestTerm) < 0 ? term : newestTerm;
        if (name.group("kind").equals("ballot") || name.group("mark") != null) {
            return;
        }
        String folder = name.group("segment");
        byte[] body = Arrays.copyOfRange(bytes, Envelope.HEADER_BYTES, bytes.length - Integer.BYTES);
        if (name.group("slot") instanceof String number) {
            Segment segment = segments.get(folder);
            Violation.unless(segment != null, () -> location + " has no fence");
            byte[] earlier = Objects.requireNonNull(segment).slots.put(Long.valueOf(number), body);
            Violation.unless(earlier == null || Arrays.equals(earlier, body), () -> location + " got other bytes");
        } else if (body.length == 0) {
            checkKeyIsNeedless(location, segments.get(folder));
            return;
        } else {
            String previous = new String(body, KEY_BYTES, body.length - KEY_BYTES, StandardCharsets.UTF_8)
                    .substring(folder.length());
            segments.putIfAbsent(
                    folder,
                    new Segment(
                            Long.parseLong(name.group("first")),
                            Arrays.copyOf(body, KEY_BYTES),
                            previous.isEmpty()
                                    ? null
                                    : segments.get(parse(previous).group("segment")),
                            new TreeMap<>()));
        }
        world.reachIf(!term.equals(newestTerm), RarePath.WRITTEN_AFTER_A_BALLOT);
        if (folder.compareTo(topSegment) <= 0) {
            topSegment = folder;
            if (term.equals(newestTerm)) {
                decideThrough(Objects.requireNonNull(segments.get(folder)), location);
            }
        }
    }

    private void decideThrough(Segment top, String location) {
        long end = top.slots.isEmpty() ? top.firstSlot - 1 : top.slots.lastKey();
        long decided = decidedSlots.getAsLong();
        Violation.unless(end >= decided, () -> location + " leaves out slot " + decided);
        Deque<Segment> holding = new ArrayDeque<>();
        for (long slot = end; slot > decided; slot--) {
            holding.push(Objects.requireNonNull(holderOf(top, slot)));
        }
        // After a trim a segment may name no previous one.
        Segment last = holderOf(top, decided);
        Violation.unless(
                last == null || last.slots == Objects.requireNonNull(holders.get(decided)).slots,
                () -> location + " follows another slot " + decided);
        for (Segment holder : holding) {
            long slot = decidedSlots.getAsLong() + 1;
            holders.put(slot, holder);
            world.reachIf(holder.slots != top.slots, RarePath.UNCONFIRMED_SLOT_ADOPTED);
            decide.accept(decrypt(holder, slot));
        }
    }

    private static @Nullable Segment holderOf(Segment top, long slot) {
        Segment holder = top;
        while (holder != null && holder.firstSlot > slot) {
            holder = holder.previous;
        }
        return holder;
    }

    void deleting(String location) {
        Matcher name = parse(location);
        Violation.unless(name.group("slot") != null, () -> location + " was deleted, and only slots may be");
        long slot = Long.parseLong(name.group("slot"));
        Violation.unless(
                slot <= checkpointed.getAsLong() || !isDecided(segments.get(name.group("segment")), slot),
                () -> location + " was deleted, and no checkpoint has passed it");
        world.reach(RarePath.LOG_TRIMMED);
    }

    private void checkKeyIsNeedless(String location, @Nullable Segment segment) {
        Violation.unless(
                segment == null
                        || segment.slots.tailMap(checkpointed.getAsLong(), false).keySet().stream()
                                .noneMatch(slot -> isDecided(segment, slot)),
                () -> "The key in " + location + " was destroyed, and no checkpoint has passed its slots");
    }

    private boolean isDecided(@Nullable Segment segment, long slot) {
        return segment != null && holders.get(slot) instanceof Segment holder && holder.slots == segment.slots;
    }

    static boolean isOfASegment(String location) {
        return location.startsWith("log/") && location.contains("/terms/") && !location.contains("origin");
    }

    private static Matcher parse(String location) {
        Matcher name = NAME.matcher(location.replaceFirst(".*/terms/", ""));
        Violation.unless(name.matches(), () -> location + " is no name of a log");
        return name;
    }

    private static byte[] decrypt(Segment holder, long slot) {
        try {
            Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
            cipher.init(
                    Cipher.DECRYPT_MODE,
                    new SecretKeySpec(holder.key, "AES"),
                    new IvParameterSpec(ByteBuffer.allocate(16).putLong(slot).array()));
            return cipher.doFinal(Objects.requireNonNull(holder.slots.get(slot)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
