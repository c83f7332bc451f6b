package io.tidemark.timeline.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.deser.std.StdDelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.TypeDeserializer;
import com.fasterxml.jackson.databind.module.SimpleDeserializers;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.CollectionType;
import com.fasterxml.jackson.databind.type.MapType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.fasterxml.jackson.dataformat.smile.SmileFactory;
import com.fasterxml.jackson.dataformat.smile.SmileGenerator;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Since;
import io.tidemark.timeline.state.AnyLength;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** Records as Smile, Jackson's binary JSON: the encoding of the log and of messages between nodes. */
public final class Smile {

    static final ObjectMapper MAPPER = SmileMapper.builder(AnyLength.of(SmileFactory.builder()))
            .disable(SmileGenerator.Feature.ENCODE_BINARY_AS_7BIT)
            .enable(SmileGenerator.Feature.LENIENT_UTF_ENCODING)
            .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
            .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
            .annotationIntrospector(new NewFieldsLeftOut())
            .addModule(persistentCollections())
            .registerSubtypes(ServiceLoader.load(Subtypes.class, Smile.class.getClassLoader()).stream()
                    .flatMap(provider -> provider.get().all())
                    .toList())
            .build();

    /** Names the implementations of interfaces that lie below them, and so cannot name them themselves. */
    public interface Subtypes {
        Stream<Class<?>> all();
    }

    /** See {@link Since}. */
    private static final class NewFieldsLeftOut extends JacksonAnnotationIntrospector {
        @Override
        public JsonInclude.Value findPropertyInclusion(Annotated field) {
            return field instanceof AnnotatedMember && field.hasAnnotation(Since.class)
                    ? JsonInclude.Value.empty()
                            .withValueInclusion(
                                    field.getRawType().isPrimitive()
                                            ? JsonInclude.Include.NON_DEFAULT
                                            : JsonInclude.Include.NON_NULL)
                    : super.findPropertyInclusion(field);
        }
    }

    private Smile() {}

    /** For tools that describe the encoding. */
    public static SerializationConfig config() {
        return MAPPER.getSerializationConfig();
    }

    public static byte[] write(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T> T read(byte[] bytes, Class<T> type) {
        try {
            return MAPPER.readValue(bytes, type);
        } catch (IOException e) {
            throw ErrorCode.INVALID.error("Cannot decode a " + type.getSimpleName() + ": " + e.getMessage(), e);
        }
    }

    /** Call it before the bytes are stored. */
    static void requireReadable(byte[] bytes, Class<?> type) {
        try {
            MAPPER.readValue(bytes, type);
        } catch (IOException e) {
            throw ErrorCode.INVALID.error("Nothing was stored, since it could not be read back: " + e.getMessage(), e);
        }
    }

    @SuppressWarnings({"unchecked", "rawtypes"})
    private static SimpleModule persistentCollections() {
        SimpleModule module = new SimpleModule();
        module.setDeserializers(new SimpleDeserializers() {
            @Override
            public @Nullable JsonDeserializer<?> findMapDeserializer(
                    MapType type,
                    DeserializationConfig config,
                    BeanDescription bean,
                    KeyDeserializer keys,
                    TypeDeserializer valueTypes,
                    JsonDeserializer<?> values) {
                return type.hasRawClass(TreePMap.class)
                        ? via(
                                config.getTypeFactory()
                                        .constructMapType(TreeMap.class, type.getKeyType(), type.getContentType()),
                                read -> TreePMap.fromSortedMap((TreeMap) read))
                        : null;
            }

            @Override
            public @Nullable JsonDeserializer<?> findCollectionDeserializer(
                    CollectionType type,
                    DeserializationConfig config,
                    BeanDescription bean,
                    TypeDeserializer elementTypes,
                    JsonDeserializer<?> elements) {
                return type.hasRawClass(TreePSet.class)
                        ? via(
                                config.getTypeFactory().constructCollectionType(TreeSet.class, type.getContentType()),
                                read -> TreePSet.fromSortedSet((TreeSet) read))
                        : null;
            }
        });
        return module;
    }

    private static JsonDeserializer<?> via(JavaType mutable, UnaryOperator<Object> freeze) {
        return new StdDelegatingDeserializer<>(new StdConverter<Object, Object>() {
            @Override
            public Object convert(Object value) {
                return freeze.apply(value);
            }

            @Override
            public JavaType getInputType(TypeFactory types) {
                return mutable;
            }
        });
    }
}
