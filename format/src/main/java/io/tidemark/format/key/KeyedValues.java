package io.tidemark.format.key;

import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import io.tidemark.format.schema.Variants;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The value that a map or a variant has for one key. */
public final class KeyedValues {
    private static final Set<Type> KEY_TYPES = Set.of(Type.Primitive.STRING, Type.Primitive.INT, Type.Primitive.LONG);

    private KeyedValues() {}

    /** Empty unless the field is a variant, or a map of flat values whose keys can be this one. */
    public static Optional<Type> typeIn(Column field, String key) {
        if (field.inList()) {
            return Optional.empty();
        }
        if (field.type() instanceof Type.MapOf map) {
            return Optional.of(map.value().type()).filter(type -> !type.nested() && keyOf(map, key) != null);
        }
        return field.variant() ? Optional.of(Type.Primitive.STRING) : Optional.empty();
    }

    /** The fields, with the types of their values where they have a key. */
    public static List<Column> inPlaceOfMaps(List<Column> fields, Map<Integer, String> keys) {
        List<Column> flat = new ArrayList<>(fields);
        keys.forEach((place, key) -> flat.set(
                place,
                fields.get(place).asOptional(typeIn(fields.get(place), key).orElseThrow())));
        return flat;
    }

    /** Takes the field's value. A missing one is null. */
    public static UnaryOperator<@Nullable Object> reader(Column field, String key) {
        if (!(field.type() instanceof Type.MapOf map)) {
            return json -> json == null ? null : Variants.field((String) json, key);
        }
        Object typed = Objects.requireNonNull(keyOf(map, key));
        return entries -> {
            if (entries == null) {
                return null;
            }
            Values.check(map, entries);
            return ((Map<?, ?>) entries).get(typed);
        };
    }

    private static @Nullable Object keyOf(Type.MapOf map, String key) {
        try {
            return KEY_TYPES.contains(map.key().type()) ? Values.parse(map.key().type(), key) : null;
        } catch (TidemarkException noNumber) {
            return null;
        }
    }
}
