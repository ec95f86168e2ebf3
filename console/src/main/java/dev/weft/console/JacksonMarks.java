package dev.weft.console;

import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JacksonSerializable;

/**
 * All of Jackson's annotations in a class and its supertypes. The console writes the class itself only if it knows of each, in its
 * place, that it hides nothing or that {@link HidingMarks} or {@link Masks} follows it. So a mark that is missing here shows no secret.
 */
final class JacksonMarks {
    /** These are for reading, or only choose a form. */
    private static final Set<String> HIDE_NOTHING = Set.of("""
            JacksonInject JsonAlias JsonAnyGetter JsonAnySetter JsonClassDescription JsonCreator JsonDeserialize JsonEnumDefaultValue
            JsonManagedReference JsonMerge JsonNaming JsonPOJOBuilder JsonPropertyDescription JsonPropertyOrder JsonRawValue
            JsonRootName JsonSetter JsonSubTypes JsonTypeIdResolver JsonTypeInfo JsonTypeName JsonValueInstantiator""".split("\\s"));

    private static final ClassValue<JacksonMarks> OF_CLASS = new ClassValue<>() {
        @Override
        protected JacksonMarks computeValue(Class<?> type) {
            return new JacksonMarks(type);
        }
    };

    private record Mark(AnnotatedElement place, Annotation annotation) {
        String name() {
            return annotation.annotationType().getSimpleName();
        }

        String says(String element) {
            return HidingMarks.element(annotation, element)
                    .map(Object::toString)
                    .orElse("");
        }
    }

    private final Class<?> type;
    private final List<Field> fields;
    private final List<Method> methods;
    private final List<Mark> marks;

    private JacksonMarks(Class<?> type) {
        List<Class<?>> levels = Classes.withSupertypes(type)
                .filter(level -> !Classes.isJdk(level))
                .toList();
        List<Executable> code = levels.stream().flatMap(JacksonMarks::codeOf).toList();
        this.type = type;
        this.fields = Fields.of(type).stream()
                .filter(field -> !field.isSynthetic() && levels.contains(field.getDeclaringClass()))
                .toList();
        this.methods = code.stream()
                .filter(Method.class::isInstance)
                .map(Method.class::cast)
                .toList();
        this.marks = Stream.of(
                        levels.stream(),
                        fields.stream(),
                        code.stream(),
                        code.stream().flatMap(one -> Stream.of(one.getParameters())))
                .<AnnotatedElement>flatMap(places -> places)
                .flatMap(place -> on(place).map(annotation -> new Mark(place, annotation)))
                .toList();
    }

    static JacksonMarks of(Class<?> type) {
        return OF_CLASS.get(type);
    }

    private static Stream<Executable> codeOf(Class<?> level) {
        try {
            return Stream.<Executable>concat(
                            Stream.of(level.getDeclaredMethods()), Stream.of(level.getDeclaredConstructors()))
                    .filter(one -> !one.isSynthetic());
        } catch (LinkageError _) {
            return Stream.empty(); // a method names a missing class, so no Jackson could find its marks
        }
    }

    /** Jackson's annotations in that place, with those in bundles. */
    static Stream<Annotation> on(AnnotatedElement place) {
        return Stream.of(place.getAnnotations()).flatMap(mark -> {
            if (isJacksons(mark.annotationType())) {
                return isBundling(mark) ? Stream.empty() : Stream.of(mark);
            }
            return Stream.of(mark.annotationType().getAnnotations()).anyMatch(JacksonMarks::isBundling)
                    ? on(mark.annotationType())
                    : Stream.empty();
        });
    }

    private static boolean isBundling(Annotation mark) {
        return mark.annotationType().getSimpleName().equals("JacksonAnnotationsInside");
    }

    static boolean isJacksons(Class<?> type) {
        return type.getName().matches("(com\\.fasterxml|tools)\\.jackson\\..*");
    }

    /** The classes of the annotations, and of the interface by which an object writes itself. */
    Stream<Class<?>> kinds() {
        return Stream.concat(marks.stream().map(mark -> mark.annotation.annotationType()), waysToWriteItself());
    }

    /** The console's Jackson knows only its own class of that interface. */
    private Stream<Class<?>> waysToWriteItself() {
        return Classes.withSupertypes(type)
                .filter(level -> isJacksons(level)
                        && level.getSimpleName().endsWith("Serializable")
                        && level != JacksonSerializable.class);
    }

    boolean areAllFollowed() {
        return waysToWriteItself().findAny().isEmpty() && marks.stream().allMatch(this::isFollowed);
    }

    private boolean isFollowed(Mark mark) {
        boolean isOnClass = mark.place instanceof Class;
        boolean isOnField = mark.place instanceof Field || repeatsAFields(mark);
        return switch (mark.name()) {
            case "JsonIgnore", "JsonBackReference" -> hidesWhatTheConsoleDoes(mark);
            case "JsonProperty", "JsonGetter" ->
                mark.says("access").equals("WRITE_ONLY") ? hidesWhatTheConsoleDoes(mark) : !takesAFieldsName(mark);
            case "JsonIgnoreProperties" ->
                isOnField || (isOnClass && listed(mark).allMatch(this::isPlainName));
            case "JsonIncludeProperties" -> isOnField || isOnClass;
            case "JsonIgnoreType" -> true;
            case "JsonSerialize" ->
                isOnField
                        || (mark.place instanceof Method getter
                                && getter.getParameterCount() == 0
                                && isAFields(getter));
            case "JsonAutoDetect" -> mark.says("fieldVisibility").equals("ANY");
            case "JsonInclude" ->
                !mark.says("value").equals("CUSTOM") && !mark.says("content").equals("CUSTOM");
            case "JsonFormat" -> !isOnClass;
            case "JsonUnwrapped" -> isOnField;
            default -> HIDE_NOTHING.contains(mark.name());
        };
    }

    /** A record's component gives its marks to a field, an accessor and a parameter. */
    private boolean repeatsAFields(Mark mark) {
        return type.isRecord()
                && marks.stream()
                        .anyMatch(other -> other.place instanceof Field field
                                && other.annotation.equals(mark.annotation)
                                && (!(mark.place instanceof Method method)
                                        || method.getName().equals(field.getName())));
    }

    /** A method that is no field's may still be the only way to one. */
    private boolean hidesWhatTheConsoleDoes(Mark mark) {
        return mark.place instanceof Field
                || repeatsAFields(mark)
                || (mark.place instanceof Method method && (isAFields(method) || showsEveryField()));
    }

    /** Whether a getter is sent in the place of a field that is not its own. */
    private boolean takesAFieldsName(Mark mark) {
        return mark.place instanceof Method getter
                && getter.getParameterCount() == 0
                && fields.stream()
                        .anyMatch(field -> field.getName().equals(mark.says("value"))
                                && !HidingMarks.gettersOf(field, type).contains(getter));
    }

    private static Stream<String> listed(Mark mark) {
        return Stream.of(
                (String[]) HidingMarks.element(mark.annotation, "value").orElseThrow());
    }

    /** Whether a name in the application's JSON is one field's, or can be none's. */
    private boolean isPlainName(String name) {
        if (HidingMarks.fieldsNamed(name, type).findAny().isPresent()) {
            return true;
        }
        boolean mayBeGiven = marks.stream()
                .anyMatch(mark ->
                        mark.name().equals("JsonNaming") || mark.says("value").equals(name));
        return !mayBeGiven
                && (showsEveryField()
                        || methods.stream()
                                .noneMatch(
                                        method -> HidingMarks.propertyOf(method).equalsIgnoreCase(name)));
    }

    private boolean isAFields(Method accessor) {
        return fields.stream().anyMatch(field -> isAccessor(accessor, field));
    }

    /** Jackson's versions disagree about the getter of a field such as {@code xCoord}. */
    private boolean isAccessor(Method method, Field field) {
        String name = field.getName();
        String stem = Character.toUpperCase(name.charAt(0)) + name.substring(1);
        return type.isRecord()
                ? method.getName().equals(name)
                : name.matches("\\p{Ll}(\\P{Lu}.*)?")
                        && Stream.of("get", "is", "set")
                                .anyMatch(verb -> method.getName().equals(verb + stem));
    }

    /** Whether Jackson has each field under a name of its own, so that it sends or hides the field itself. */
    private boolean showsEveryField() {
        return fields.stream()
                .allMatch(field -> Modifier.isPublic(field.getModifiers())
                        || Modifier.isTransient(field.getModifiers())
                        || on(field).findAny().isPresent()
                        || methods.stream().anyMatch(one -> one.getParameterCount() == 0 && isAccessor(one, field)));
    }
}
