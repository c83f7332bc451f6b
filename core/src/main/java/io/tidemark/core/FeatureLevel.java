package io.tidemark.core;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a node must understand to read a table's log and other nodes' messages. Each level adds to the one before. */
public final class FeatureLevel {
    /** It includes all that was stored before there were levels. */
    public static final int FIRST = 1;

    /** That of release 0.5.0. No node runs beside an older one, and no table is served below it. */
    public static final int LEAST = 5;

    /** What to do with a cluster that runs below {@link #LEAST}. */
    public static final String STEP_TO_LEAST =
            "First upgrade every node to 0.5.0, with no --feature-level, and wait until the cluster is at feature level 5. Or stop all its nodes before you start this release.";

    /** The highest that this release can read. */
    public static final int NEWEST = 7;

    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            List<Field> fields = Arrays.stream(type.getDeclaredFields())
                    .filter(field -> !Modifier.isStatic(field.getModifiers()))
                    .toList();
            fields.forEach(field -> field.setAccessible(true));
            return fields;
        }
    };

    private FeatureLevel() {}

    /** The lowest level that can read this value: the highest {@link Since} of all that it uses. */
    public static int neededBy(@Nullable Object value) {
        if (value == null) {
            return FIRST;
        }
        if (value instanceof Map<?, ?> map) {
            return Math.max(neededBy(map.keySet()), neededBy(map.values()));
        }
        int level = FIRST;
        if (value instanceof Iterable<?> elements) {
            for (Object element : elements) {
                level = Math.max(level, neededBy(element));
            }
            return level;
        }
        try {
            if (value instanceof Enum<?> constant) {
                return declaredOn(constant.getDeclaringClass().getField(constant.name()));
            }
            if (value instanceof Record) {
                level = declaredOn(value.getClass());
                for (Field field : FIELDS.get(value.getClass())) {
                    Object held = field.get(value);
                    if (!isLeftOut(field, held)) {
                        level = Math.max(level, Math.max(declaredOn(field), neededBy(held)));
                    }
                }
            }
            return level;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Cannot inspect a " + value.getClass(), e);
        }
    }

    public static int declaredOn(AnnotatedElement element) {
        Since since = element.getAnnotation(Since.class);
        return since == null ? FIRST : since.value();
    }

    /** Throws {@code refused} if nodes at a table's level could not read the value. */
    public static void checkAllows(int level, Object value) {
        int needed = neededBy(value);
        if (needed > level) {
            throw ErrorCode.REFUSED.error("This needs feature level " + needed + ", and the table is at level " + level
                    + ". The level rises once every node has been upgraded.");
        }
    }

    private static boolean isLeftOut(Field field, @Nullable Object held) {
        if (!field.getType().isPrimitive()) {
            return held == null;
        }
        return held instanceof Number number ? number.doubleValue() == 0 : Boolean.FALSE.equals(held);
    }
}
