package io.tidemark.cli.schema;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import io.tidemark.core.FeatureLevel;
import io.tidemark.engine.command.SequencerRequest;
import io.tidemark.timeline.log.Smile;
import java.lang.reflect.Field;
import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Derives a schema from classes, as the encoder sees them. */
final class SchemaReader {
    private final SerializationConfig config = Smile.config();
    private final RecordSchema schema = new RecordSchema();
    private final Map<Class<?>, String> labels = new HashMap<>();

    static RecordSchema of(Map<String, ? extends Type> roots) {
        SchemaReader reader = new SchemaReader();
        roots.forEach((name, type) -> reader.schema.add(
                RecordSchema.ROOT,
                name,
                reader.describe(reader.config.getTypeFactory().constructType(type)),
                FeatureLevel.FIRST));
        return reader.schema;
    }

    private String describe(JavaType type) {
        Class<?> raw = type.getRawClass();
        if (raw == byte[].class) {
            return "bytes";
        }
        if (type.isMapLikeType()) {
            return "map of " + describe(type.getKeyType()) + " to " + describe(type.getContentType());
        }
        if (type.isContainerType()) {
            return "list of " + describe(type.getContentType());
        }
        if (!raw.getName().startsWith("io.tidemark.")) {
            return raw == Integer.class ? "int" : raw.getSimpleName().toLowerCase(Locale.ROOT);
        }
        if (!labels.containsKey(raw)) {
            String name =
                    raw.getName().substring(raw.getPackageName().length() + 1).replace('$', '.');
            String label = labels.containsValue(name) ? raw.getName() : name;
            labels.put(raw, label);
            addMembers(label, type);
        }
        return "<" + labels.get(raw) + ">";
    }

    private void addMembers(String label, JavaType type) {
        BeanDescription bean = config.introspect(type);
        JsonTypeInfo union = type.getRawClass().getDeclaredAnnotation(JsonTypeInfo.class);
        if (type.isEnumType()) {
            addConstants(label, type.getRawClass());
        } else if (union != null) {
            schema.add(
                    label,
                    "tag " + (union.property().isEmpty() ? "@type" : union.property()),
                    "string",
                    FeatureLevel.FIRST);
            config.getSubtypeResolver().collectAndResolveSubtypesByClass(config, bean.getClassInfo()).stream()
                    .filter(variant -> !variant.getType().isInterface())
                    .forEach(variant -> addVariant(label, type, variant));
        } else {
            for (BeanPropertyDefinition field : bean.findProperties()) {
                schema.add(
                        label,
                        field.getName(),
                        describe(field.getPrimaryType()),
                        FeatureLevel.declaredOn(field.getAccessor().getAnnotated()));
            }
            config.getAnnotationIntrospector()
                    .findPropertyIgnoralByName(config, bean.getClassInfo())
                    .getIgnored()
                    .forEach(name -> schema.add(label, name, RecordSchema.RETIRED, FeatureLevel.FIRST));
        }
    }

    /** The type parameter is the reply. Released schemas leave out that of a request if it travels as one number. */
    private void addVariant(String label, JavaType union, NamedType variant) {
        JavaType type = config.constructType(variant.getType());
        StringBuilder described = new StringBuilder(describe(type));
        for (JavaType reply : type.findTypeParameters(union.getRawClass())) {
            AnnotatedMember value = config.introspect(reply).findJsonValueAccessor();
            if (!union.hasRawClass(SequencerRequest.class)
                    || !describe(value == null ? reply : value.getType()).equals("long")) {
                described.append(" giving ").append(describe(reply));
            }
        }
        String name = variant.hasName() ? variant.getName() : variant.getType().getSimpleName();
        schema.add(label, "case " + name, described.toString(), FeatureLevel.declaredOn(variant.getType()));
    }

    private void addConstants(String label, Class<?> type) {
        for (Field field : type.getFields()) {
            for (Object constant : type.getEnumConstants()) {
                if (((Enum<?>) constant).name().equals(field.getName())) {
                    schema.add(
                            label,
                            Smile.read(Smile.write(constant), Object.class).toString(),
                            "constant",
                            FeatureLevel.declaredOn(field));
                }
            }
        }
    }
}
