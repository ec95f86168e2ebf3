package dev.weft.console;

import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ser.BeanPropertyWriter;

/**
 * Writes a field as the application's Jackson would, where that runs the application's code, which may mask it: a marked getter, or the
 * field's own serializer. Like {@link HidingMarks}, it finds the annotations by name.
 */
final class Masks {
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
                .flatMap(JacksonMarks::on)
                .filter(mark -> is(mark, "JsonSerialize") && !onlyChoosesAForm(mark, usual.getType()))
                .findFirst();
        if (serializer.isPresent()) {
            return new ByOwnJackson(usual, field.get());
        }
        return getters.stream()
                .filter(getter ->
                        JacksonMarks.on(getter).anyMatch(mark -> is(mark, "JsonProperty") || is(mark, "JsonGetter")))
                .filter(getter ->
                        JacksonMarks.on(getter).noneMatch(mark -> is(mark, "JsonIgnore")) && getter.trySetAccessible())
                .findFirst()
                .<BeanPropertyWriter>map(getter -> new ByGetter(usual, getter))
                .orElse(usual);
    }

    private static boolean is(Annotation mark, String name) {
        return mark.annotationType().getSimpleName().equals(name);
    }

    /** The serializers that come with Jackson write all of a number, a text or a time, unless they write nothing. */
    private static boolean onlyChoosesAForm(Annotation mark, JavaType type) {
        return holdsOnlyJdkValues(type)
                && Stream.of("using", "contentUsing", "keyUsing", "converter", "contentConverter")
                        .flatMap(element -> HidingMarks.element(mark, element).stream())
                        .map(code -> (Class<?>) code)
                        .allMatch(code -> JacksonMarks.isJacksons(code)
                                && !code.getSimpleName().matches("(Null|ToEmptyObject)Serializer"));
    }

    private static boolean holdsOnlyJdkValues(JavaType type) {
        JavaType content = type.getContentType();
        return content != null
                ? holdsOnlyJdkValues(content)
                : Classes.isJdk(type.getRawClass()) && !type.isJavaLangObject();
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
        private final Field field;

        ByOwnJackson(BeanPropertyWriter usual, Field field) {
            super(usual);
            this.field = field;
        }

        @Override
        public void serializeAsProperty(Object bean, JsonGenerator out, SerializationContext context) throws Exception {
            out.writeName(getName());
            context.writeTree(out, AppJson.MAPPER.readTree(OwnJackson.write(bean, field)));
        }
    }
}
