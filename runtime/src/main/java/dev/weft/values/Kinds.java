package dev.weft.values;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.values.Layout.Form;
import dev.weft.wire.In;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the kind of a class, for writing, and of a layout, for reading. Reading goes through the same test as writing,
 * so nothing is instantiated that could not have been written.
 */
final class Kinds {
    final Descriptor.Cache descriptors = new Descriptor.Cache();
    final Values.References references;
    final Constants constants = new Constants(this);
    final ValueConstants valueConstants = new ValueConstants(this);
    final Markers markers = new Markers(this);
    final Literals literals = new Literals();

    /** For each body, the {@link CarriedFields} in its state. */
    final WeakIdentityMap<List<?>> carriedBy = new WeakIdentityMap<>();

    private final ClassLoader loader;

    /** False if the application's loader reaches the runtime's libraries only as a last resort. */
    private final boolean sharesClassPath;

    private final Kind sharedObjects;
    private final Kind threads;
    private final Map<String, Class<?>> classes = new ConcurrentHashMap<>();
    private final Map<String, Kind> jdkKinds = new ConcurrentHashMap<>();

    private final ClassValue<Kind> byClass = new ClassValue<>() {
        @Override
        protected Kind computeValue(Class<?> type) {
            try {
                return classify(type);
            } catch (Unfit e) {
                return refusing(e);
            } catch (NoClassDefFoundError | TypeNotPresentException e) {
                return refusing(new Unfit(
                        type.getName() + " mentions a class that the application does not have (" + e
                                + "). Add it to the application's jars",
                        e));
            }
        }
    };

    private final ClassValue<ObjectKind> bodies = new ClassValue<>() {
        @Override
        protected ObjectKind computeValue(Class<?> type) {
            return objectKind(type, new Layout(Form.BODY, type.getName()));
        }
    };

    Kinds(ClassLoader loader, Values.References references) {
        IdentityHashes.prepare();
        this.loader = loader;
        this.references = references;
        this.sharesClassPath = Stream.iterate(loader, Objects::nonNull, ClassLoader::getParent)
                .anyMatch(level -> level == Kinds.class.getClassLoader());
        sharedObjects = new ReferenceKind(ReferenceKind.SHARED, references);
        threads = new ReferenceKind(ReferenceKind.THREAD, references);
    }

    /** For a class that cannot be written, a kind that says why when it is used. */
    Kind of(Class<?> type) {
        return byClass.get(type);
    }

    ObjectKind ofBody(Class<?> type) {
        try {
            return bodies.get(type);
        } catch (Unfit e) {
            throw e.refusal("cannot save " + type.getName());
        }
    }

    private static Kind refusing(Unfit reason) {
        return new Chooser(value -> {
            throw reason;
        });
    }

    private Kind classify(Class<?> type) {
        if (type.isArray()) {
            return new ArrayKind(requireNamed(type));
        }
        if (type == Unread.class) {
            return new Chooser(value -> ((Unread) value).kind());
        }
        if (type.isAnnotationPresent(Shared.class)) {
            return sharedObjects;
        }
        if (LogicalThread.class.isAssignableFrom(type)) {
            return threads;
        }
        if (Enum.class.isAssignableFrom(type) && type != Enum.class) {
            return type.isEnum() ? new EnumKind(requireNamed(type)) : of(type.getSuperclass());
        }
        if (type.isHidden()) {
            return objectKind(type, Internals.isJdk(type) ? JdkLambdas.layout(type) : Lambdas.layout(type, this));
        }
        Kind own = maybeJdkKind(
                JdkTypes.nameOf(type == references.identityMap().getClass() ? IdentityHashMap.class : type));
        if (own != null) {
            return own;
        }
        if (!Throwable.class.isAssignableFrom(type) && !JdkTypes.isWrittenByFields(type) && !isApplication(type)) {
            throw Refusals.of(type);
        }
        return objectKind(
                requireNamed(type), new Layout(Form.OBJECT, type.getName(), NumberedClass.origin(type), "", List.of()));
    }

    private ObjectKind objectKind(Class<?> type, Layout layout) {
        Class<?> jdk = type;
        while (!Internals.isJdk(jdk)) {
            literals.add(jdk);
            jdk = jdk.getSuperclass();
        }
        if (jdk == type || JdkTypes.addsOnlyPlainFields(jdk)) {
            return ObjectKind.of(type, layout, null);
        }
        Kind base = maybeJdkKind(jdk.getName());
        if (base == null || !base.hasIdentity) {
            throw Refusals.ofSubclass(type, jdk);
        }
        return ObjectKind.of(type, layout, new Base(jdk, base));
    }

    Kind forLayout(Layout saved) {
        String name = saved.name();
        Kind kind = switch (saved.form()) {
            case VALUE, JDK ->
                switch (name) {
                    case ReferenceKind.SHARED -> sharedObjects;
                    case ReferenceKind.THREAD -> threads;
                    case Constants.NAME -> constants.reader();
                    case Markers.NAME -> markers.reader();
                    default -> maybeJdkKind(name);
                };
            case ENUM, ARRAY -> of(classNamed(name));
            case OBJECT ->
                of(
                        name.startsWith(JdkLambdas.PREFIX)
                                ? JdkLambdas.classNamed(name)
                                : classNamed(NumberedClass.find(saved, loader)));
            case BODY -> ofBody(classNamed(name));
            case LAMBDA -> of(Lambdas.link(saved, this));
        };
        if (kind == null || kind instanceof Chooser || kind.layout.form() != saved.form()) {
            throw new Unfit("it holds a " + name + ", which is not the sort of class that it was when it was written,"
                    + " or is not one that Weft makes copies of. Put the class back as it was");
        }
        if (!(kind instanceof ObjectKind today)) {
            return kind;
        }
        Kind constant = valueConstants.maybeReading(saved, today);
        return constant != null ? constant : EvolvedKind.reading(saved, today);
    }

    private @Nullable Kind maybeJdkKind(String name) {
        Kind kind = jdkKinds.get(name);
        if (kind == null) {
            kind = JdkTypes.maybeKind(name);
            if (kind != null) {
                kind = Objects.requireNonNullElse(jdkKinds.putIfAbsent(name, kind), kind);
            }
        }
        return kind;
    }

    /** Loads the class, but runs none of its code. */
    Class<?> classNamed(String name) {
        Class<?> type = classes.get(name);
        if (type == null) {
            try {
                type = Class.forPrimitiveName(name);
                type = type != null ? type : Class.forName(FormerNames.current(loader, name), false, loader);
            } catch (ClassNotFoundException | NoClassDefFoundError e) {
                throw new Unfit(
                        "it needs the class " + name + ", which the application does not have. Put the class back"
                                + " under that name, or name it in @RenamedFrom on the class that took its place",
                        e);
            }
            classes.put(name, type);
        }
        return type;
    }

    /** Null if the application has no such class. */
    @Nullable
    Class<?> maybeApplicationClass(String name) {
        try {
            Class<?> type = classNamed(name);
            return isApplication(type) ? type : null;
        } catch (Unfit gone) {
            return null;
        }
    }

    /** A reader has only the name to go by. */
    Class<?> requireNamed(Class<?> type) {
        if (classNamed(type.getName()) != type) {
            throw new Unfit(type.getName() + " comes from another class loader than the application's. Put it in the"
                    + " application's jar");
        }
        return type;
    }

    boolean isApplication(Class<?> type) {
        if (type.getName().matches("dev[.]weft[.](Timers|Retry|spi[.]TimerTable.*)")) {
            return true;
        }
        boolean runtime = type.getName().startsWith("dev.weft.")
                && type.getProtectionDomain() == Kinds.class.getProtectionDomain();
        boolean runtimeLibrary = !sharesClassPath && type.getClassLoader() == Kinds.class.getClassLoader();
        return !runtime && !runtimeLibrary && !Internals.isJdk(type);
    }

    /** Stands for a class whose values each decide how, or that they cannot be, written. */
    private static final class Chooser extends Kind {
        private final Function<Object, Kind> choice;

        Chooser(Function<Object, Kind> choice) {
            super(new Layout(Form.VALUE, ""), IMMUTABLE);
            this.choice = choice;
        }

        @Override
        Kind forValue(Object value) {
            return choice.apply(value);
        }

        @Override
        @Nullable
        Object[] write(Object value, GraphWriter writer) {
            throw new IllegalStateException("the chosen kind writes");
        }

        @Override
        Object create(In head, int parts, GraphReader reader) {
            throw new IllegalStateException("the chosen kind reads");
        }
    }
}
