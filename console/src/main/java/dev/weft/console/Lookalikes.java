package dev.weft.console;

import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.ser.bean.BeanSerializerBase;
import tools.jackson.databind.util.NameTransformer;

/** Writes an object with its class's name where its declared type allows another class with the same fields. */
final class Lookalikes extends ValueSerializer<Object> {
    /** The attribute that has the declared type of the whole result. */
    static final String RESULT_TYPE = "result type";

    private final ValueSerializer<Object> usual;
    private final Class<?> type;
    private final List<Class<?>> others;
    private final @Nullable JavaType fieldType;

    @SuppressWarnings("unchecked") // Jackson gives it only objects of its type
    private Lookalikes(ValueSerializer<?> usual, Class<?> type, List<Class<?>> others, @Nullable JavaType fieldType) {
        this.usual = (ValueSerializer<Object>) usual;
        this.type = type;
        this.others = others;
        this.fieldType = fieldType;
    }

    /** The others are sought among the classes that a sealed supertype permits, and those that are declared beside it or in it. */
    static ValueSerializer<?> around(ValueSerializer<?> usual, Class<?> type) {
        Set<String> names = fieldNames(type);
        List<Class<?>> others = Classes.withSupertypes(type)
                .filter(above -> above != type && !Classes.isJdk(above))
                .flatMap(above ->
                        Stream.concat(permitted(above), neighbours(above, type)).filter(above::isAssignableFrom))
                .distinct()
                .filter(other -> other != type && !other.isEnum() && !Modifier.isAbstract(other.getModifiers()))
                .filter(other -> fieldNames(other).equals(names))
                .toList();
        return others.isEmpty() ? usual : new Lookalikes(usual, type, others, null);
    }

    private static Stream<Class<?>> permitted(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses())
                        .flatMap(below -> Stream.concat(Stream.of(below), permitted(below)))
                : Stream.empty();
    }

    private static Stream<Class<?>> neighbours(Class<?> above, Class<?> type) {
        try {
            return Stream.concat(Stream.of(above), Stream.ofNullable(type.getDeclaringClass()))
                    .flatMap(home -> Stream.concat(Stream.of(home), Stream.of(home.getDeclaredClasses())))
                    .toList()
                    .stream();
        } catch (LinkageError _) {
            return Stream.empty(); // a library's inner class may need a jar that the application does without
        }
    }

    private static Set<String> fieldNames(Class<?> type) {
        return Fields.of(type).stream()
                .filter(field -> !field.isSynthetic() && !Modifier.isTransient(field.getModifiers()))
                .map(Field::getName)
                .collect(Collectors.toSet());
    }

    @Override
    public void resolve(SerializationContext context) {
        usual.resolve(context);
    }

    @Override
    public ValueSerializer<?> createContextual(SerializationContext context, @Nullable BeanProperty field) {
        return new Lookalikes(
                usual.createContextual(context, field), type, others, field == null ? null : field.getType());
    }

    @Override
    public void serialize(Object value, JsonGenerator out, SerializationContext context) {
        boolean isExact = fieldType != null && fieldType.hasRawClass(type);
        if (isExact || !(allowsAnother(fieldType) || allowsAnother((JavaType) context.getAttribute(RESULT_TYPE)))) {
            usual.serialize(value, out, context);
            return;
        }
        out.writeStartObject(value);
        out.writeStringProperty("@class", type.getName());
        if (usual instanceof BeanSerializerBase) {
            usual.unwrappingSerializer(NameTransformer.NOP).serialize(value, out, context);
        }
        out.writeEndObject();
    }

    /** Whether that type, or that of its elements or a type argument, fits both this class and one of the others. */
    private boolean allowsAnother(@Nullable JavaType declared) {
        if (declared == null) {
            return false;
        }
        Class<?> raw = declared.getRawClass();
        return (raw != type
                        && !Classes.isJdk(raw)
                        && raw.isAssignableFrom(type)
                        && others.stream().anyMatch(raw::isAssignableFrom))
                || (declared.isArrayType() && allowsAnother(declared.getContentType()))
                || declared.getBindings().getTypeParameters().stream().anyMatch(this::allowsAnother);
    }
}
