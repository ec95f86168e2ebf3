package dev.weft.console;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.NopAnnotationIntrospector;

/**
 * Keeps out of a result what Jackson's annotations hide. An application with its own Jackson has its own classes for them, which
 * the console's Jackson does not know, so they are found by name.
 */
final class HidingMarks extends NopAnnotationIntrospector {
    private static final long serialVersionUID = 1;
    private static final String PACKAGE = "com.fasterxml.jackson.annotation.";

    @Override
    public boolean isAnnotationBundle(Annotation mark) {
        return find(Stream.of(mark.annotationType().getAnnotations()), "JacksonAnnotationsInside")
                .isPresent();
    }

    @Override
    public boolean hasIgnoreMarker(MapperConfig<?> config, AnnotatedMember member) {
        return (says(find(config, member, "JsonIgnore"), "value", "true") && !isShownByAnother(member))
                || says(find(config, member, "JsonProperty"), "access", "WRITE_ONLY")
                || find(config, member, "JsonBackReference").isPresent();
    }

    @Override
    public @Nullable Boolean isIgnorableType(MapperConfig<?> config, AnnotatedClass type) {
        return says(find(config, type, "JsonIgnoreType"), "value", "true") ? true : null;
    }

    @Override
    public JsonIgnoreProperties.Value findPropertyIgnoralByName(MapperConfig<?> config, Annotated place) {
        Optional<Annotation> mark = find(config, place, "JsonIgnoreProperties");
        return mark.isEmpty() || says(mark, "allowGetters", "true")
                ? JsonIgnoreProperties.Value.empty()
                : JsonIgnoreProperties.Value.forIgnoredProperties(listed(mark.get(), place.getType()));
    }

    @Override
    public JsonIncludeProperties.Value findPropertyInclusionByName(MapperConfig<?> config, Annotated place) {
        return find(config, place, "JsonIncludeProperties")
                .map(mark -> only(listed(mark, place.getType())))
                .orElse(JsonIncludeProperties.Value.all());
    }

    /**
     * {@code @JsonIgnore} hides only its own accessor if the property's field or getter is marked. A marked setter counts only
     * beside an ignored one, since beside an ignored getter it makes the property write-only.
     */
    private static boolean isShownByAnother(AnnotatedMember ignored) {
        Class<?> owner = ignored.getDeclaringClass();
        String property = propertyOf(ignored.getMember());
        int mostParameters = ignored.getMember() instanceof Method method ? method.getParameterCount() : 0;
        return Stream.concat(
                        Fields.of(owner).stream().filter(HidingMarks::shows),
                        Stream.of(owner.getMethods())
                                .filter(method -> method.getParameterCount() <= mostParameters && shows(method)))
                .anyMatch(other -> propertyOf(other).equals(property));
    }

    private static boolean shows(AnnotatedElement accessor) {
        return naming(accessor).isPresent()
                && !says(naming(accessor), "access", "WRITE_ONLY")
                && !says(find(Stream.of(accessor.getAnnotations()), "JsonIgnore"), "value", "true");
    }

    private static Optional<Annotation> naming(AnnotatedElement accessor) {
        return Stream.of("JsonProperty", "JsonGetter", "JsonSetter")
                .flatMap(name -> find(Stream.of(accessor.getAnnotations()), name).stream())
                .findFirst();
    }

    static List<Method> gettersOf(Field field, Class<?> type) {
        try {
            return Classes.withSupertypes(type)
                    .filter(level -> !Classes.isJdk(level))
                    .flatMap(level -> Stream.of(level.getDeclaredMethods()))
                    .filter(method -> method.getParameterCount() == 0
                            && method.getReturnType() != void.class
                            && !Modifier.isStatic(method.getModifiers())
                            && standsFor(method, field, type))
                    .toList();
        } catch (LinkageError _) {
            return List.of(); // a method names a missing class, so no Jackson could find its getters
        }
    }

    /** A getter of a like name can be another property's. Its own mark, its type or a closer field then shows that. */
    private static boolean standsFor(Method getter, Field field, Class<?> type) {
        return propertyOf(getter).equals(propertyOf(field))
                && (!getter.getName().matches("is\\p{Lu}.*")
                        || field.getType() == boolean.class
                        || field.getType() == Boolean.class)
                && (isSpeltAs(getter, field) || Fields.of(type).stream().noneMatch(other -> isSpeltAs(getter, other)))
                && Stream.of(field, getter)
                                .flatMap(one -> givenName(one).stream())
                                .distinct()
                                .count()
                        < 2;
    }

    private static boolean isSpeltAs(Method getter, Field field) {
        return propertyOf(getter).equals(propertyOf(field))
                && stemOf(getter).endsWith(field.getName().substring(1));
    }

    private static Optional<Object> givenName(AnnotatedElement accessor) {
        return naming(accessor).flatMap(mark -> element(mark, "value")).filter(name -> !name.equals(""));
    }

    static String propertyOf(Member member) {
        return stemOf(member).toLowerCase(Locale.ROOT);
    }

    private static String stemOf(Member member) {
        String name = member.getName();
        return member instanceof Field ? name : name.replaceFirst("^(get|set|is)(?=\\p{Lu})", "");
    }

    private static JsonIncludeProperties.Value only(Set<String> names) {
        return new JsonIncludeProperties.Value(names, null) {
            private static final long serialVersionUID = 1;
        };
    }

    /** The mark lists names as the application's own JSON has them, so the fields that those stand for are added. */
    private static Set<String> listed(Annotation mark, JavaType type) {
        List<String> listed = List.of((String[]) element(mark, "value").orElseThrow());
        Set<String> names = new HashSet<>(listed);
        for (JavaType part = type; part != null; part = part.getContentType()) {
            for (String name : listed) {
                fieldsNamed(name, part.getRawClass()).map(Field::getName).forEach(names::add);
            }
        }
        return names;
    }

    /** The fields that a name in the application's own JSON may stand for. */
    static Stream<Field> fieldsNamed(String name, Class<?> type) {
        return Fields.of(type).stream()
                .filter(field -> letters(name).equals(letters(field.getName()))
                        || Stream.<AnnotatedElement>concat(Stream.of(field), gettersOf(field, type).stream())
                                .anyMatch(one -> says(naming(one), "value", name)));
    }

    /** The same for {@code cardNumber} and {@code card_number}. */
    private static String letters(String name) {
        return name.replaceAll("[-_.]", "").toLowerCase(Locale.ROOT);
    }

    private static Optional<Annotation> find(MapperConfig<?> config, Annotated place, String name) {
        return config instanceof SerializationConfig ? find(place.annotations(), name) : Optional.empty();
    }

    private static Optional<Annotation> find(Stream<Annotation> marks, String name) {
        return marks.filter(mark -> mark.annotationType().getName().equals(PACKAGE + name))
                .findFirst();
    }

    private static boolean says(Optional<Annotation> mark, String element, String value) {
        return mark.flatMap(found -> element(found, element))
                .map(Object::toString)
                .equals(Optional.of(value));
    }

    /** Empty if the application's Jackson is too old to have that element. */
    static Optional<Object> element(Annotation mark, String name) {
        try {
            return Optional.of(mark.annotationType().getMethod(name).invoke(mark));
        } catch (NoSuchMethodException _) {
            return Optional.empty();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot read " + mark, e);
        }
    }
}
