package dev.weft.console;

import dev.weft.values.reflect.Fields;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ser.BeanPropertyWriter;

/**
 * Writes a field as the application's Jackson would, where that runs the application's code, which may mask it: a marked getter, or a
 * text's own serializer. Like {@link HidingMarks}, it finds the annotations by name.
 */
final class Masks {
    private static final String MARKS = "com.fasterxml.jackson.annotation.";
    private static final Set<String> SERIALIZE = Set.of(
            "com.fasterxml.jackson.databind.annotation.JsonSerialize",
            "tools.jackson.databind.annotation.JsonSerialize");

    private Masks() {}

    static BeanPropertyWriter around(BeanPropertyWriter usual, Class<?> type) {
        Optional<Field> field = Fields.of(type).stream()
                .filter(one -> one.getName().equals(usual.getName()))
                .findFirst();
        if (field.isEmpty()) {
            return usual;
        }
        List<Method> getters = HidingMarks.gettersOf(field.get(), type);
        Optional<Annotation> serializer = Stream.<AnnotatedElement>concat(field.stream(), getters.stream())
                .flatMap(Masks::marksOf)
                .filter(Masks::namesOwnCode)
                .findFirst();
        if (serializer.isPresent() && holdsText(usual.getType())) {
            return new ByOwnJackson(usual, new OwnJackson(serializer.get().annotationType(), field.get()));
        }
        return getters.stream()
                .filter(getter -> marksOf(getter).anyMatch(mark -> is(mark, "JsonProperty") || is(mark, "JsonGetter")))
                .filter(getter ->
                        marksOf(getter).noneMatch(mark -> is(mark, "JsonIgnore")) && getter.trySetAccessible())
                .findFirst()
                .<BeanPropertyWriter>map(getter -> new ByGetter(usual, getter))
                .orElse(usual);
    }

    /** With those in a bundle. */
    private static Stream<Annotation> marksOf(AnnotatedElement place) {
        return Stream.of(place.getAnnotations()).flatMap(mark -> {
            Annotation[] inside = mark.annotationType().getAnnotations();
            return Stream.of(inside).anyMatch(one -> is(one, "JacksonAnnotationsInside"))
                    ? Stream.of(inside)
                    : Stream.of(mark);
        });
    }

    private static boolean is(Annotation mark, String name) {
        return mark.annotationType().getName().equals(MARKS + name);
    }

    /** The serializers that come with Jackson only choose a form. */
    private static boolean namesOwnCode(Annotation mark) {
        return SERIALIZE.contains(mark.annotationType().getName())
                && Stream.of("using", "contentUsing", "converter", "contentConverter")
                        .flatMap(element -> HidingMarks.element(mark, element).stream())
                        .anyMatch(
                                code -> !((Class<?>) code).getName().matches("(com\\.fasterxml|tools)\\.jackson\\..*"));
    }

    private static boolean holdsText(JavaType type) {
        JavaType content = type.getContentType();
        return type.isTypeOrSubTypeOf(CharSequence.class)
                || type.hasRawClass(char[].class)
                || (content != null && holdsText(content));
    }

    private static final class ByGetter extends BeanPropertyWriter {
        private final Method getter;

        ByGetter(BeanPropertyWriter usual, Method getter) {
            super(usual);
            this.getter = getter;
        }

        @Override
        public void serializeAsProperty(Object bean, JsonGenerator out, SerializationContext context) throws Exception {
            Object value = getter.invoke(bean);
            if (Objects.equals(value, get(bean))) {
                super.serializeAsProperty(bean, out, context);
            } else if (value == null) {
                out.writeNullProperty(getName());
            } else {
                out.writeName(getName());
                context.findPrimaryPropertySerializer(value.getClass(), this).serialize(value, out, context);
            }
        }
    }

    private static final class ByOwnJackson extends BeanPropertyWriter {
        private final OwnJackson jackson;

        ByOwnJackson(BeanPropertyWriter usual, OwnJackson jackson) {
            super(usual);
            this.jackson = jackson;
        }

        @Override
        public void serializeAsProperty(Object bean, JsonGenerator out, SerializationContext context) throws Exception {
            out.writeName(getName());
            context.writeTree(out, AppJson.MAPPER.readTree(jackson.fieldOf(bean)));
        }
    }
}
