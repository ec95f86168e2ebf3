package dev.weft.values.registry;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.model.Ref;
import dev.weft.values.codec.ArrayCodec;
import dev.weft.values.codec.Entering;
import dev.weft.values.codec.EnumCodec;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.format.Tag;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.TypeLayout.Form;
import dev.weft.values.format.ValueException;
import dev.weft.values.identity.IdentityHashes;
import dev.weft.values.jdk.JdkCodecs;
import dev.weft.values.jdk.JdkTypes;
import dev.weft.values.naming.AppClasses;
import dev.weft.values.naming.AppLambdas;
import dev.weft.values.naming.JdkLambdas;
import dev.weft.values.naming.NumberedClass;
import dev.weft.values.naming.UnsupportedTypes;
import dev.weft.values.object.EvolvedCodec;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.PerClass;
import dev.weft.values.reflect.Supertypes;
import dev.weft.wire.In;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the codec of a class, for writing, and of a layout, for reading. Reading goes through the same test as writing,
 * so nothing is instantiated that could not have been written.
 */
public final class CodecRegistry {
    private final AppClasses classes;
    private final SharedReferences references;
    private final JdkCodecs jdkCodecs;
    private final TypeCodec sharedObjects;
    private final TypeCodec threads;
    private final TypeDescriptor.Cache descriptors = new TypeDescriptor.Cache(this::forLayout);

    /** Asked before the ordinary codecs. The first answer that is not null counts. */
    private final List<Function<TypeLayout, @Nullable TypeCodec>> specialReaders = new CopyOnWriteArrayList<>();

    private final PerClass<TypeCodec> byClass = new PerClass<>() {
        @Override
        protected TypeCodec computeValue(Class<?> type) {
            try {
                return classify(type);
            } catch (ValueException e) {
                return refusing(e);
            } catch (NoClassDefFoundError | TypeNotPresentException e) {
                return refusing(new ValueException(
                        type.getName() + " mentions a class that the application does not have (" + e
                                + "). Add it to the application's jars",
                        e));
            }
        }
    };

    private final PerClass<ObjectCodec> bodies = new PerClass<>() {
        @Override
        protected ObjectCodec computeValue(Class<?> type) {
            return objectCodec(type, new TypeLayout(Form.BODY, type.getName()));
        }
    };

    public CodecRegistry(AppClasses classes, SharedReferences references) {
        IdentityHashes.prepare();
        this.classes = classes;
        this.references = references;
        jdkCodecs = new JdkCodecs(classes, references::identityMap, this::keepsIdentity);
        sharedObjects = new ReferenceCodec(ReferenceCodec.SHARED, List.of(), references);
        threads = new ReferenceCodec(ReferenceCodec.THREAD, List.of(), references);
    }

    /** Lets a higher layer read the layouts that it writes. The function gives null for any other. */
    public void addReader(Function<TypeLayout, @Nullable TypeCodec> reader) {
        specialReaders.add(reader);
    }

    /** Reads the description of a type, which follows {@link Tag#NEW_TYPE}. */
    public TypeDescriptor readDescriptor(In in) {
        int length = in.count();
        TypeDescriptor type = descriptors.find(in.array(), in.skip(length), length);
        Form form = type.opaque().layout().form();
        if (form == Form.OBJECT || form == Form.ENUM || form == Form.LAMBDA) {
            Entering.note(type);
        }
        return type;
    }

    /** For a class that cannot be written, a codec that says why when it is used. */
    public TypeCodec of(Class<?> type) {
        return byClass.get(type);
    }

    /** The codec of the state of a shared class. Its objects are otherwise written by reference. */
    public ObjectCodec ofBody(Class<?> type) {
        try {
            return bodies.get(type);
        } catch (ValueException e) {
            throw e.refusal("cannot save " + type.getName());
        }
    }

    /** See {@link SharedReferences#isCallbackWithData}. */
    public boolean isCallbackWithData(Object inner) {
        return references.isCallbackWithData(inner);
    }

    public CapturedCopies capturedCopies() {
        return references.capturedCopies();
    }

    /** See {@link SharedReferences#innerObjectRead}. */
    public void innerObjectRead(Object inner) {
        references.innerObjectRead(inner);
    }

    /** Whether both stand for one shared object. */
    public boolean isSameShared(Object one, Object other) {
        Ref ref = one.getClass() == other.getClass() ? references.refOf(one) : null;
        return ref != null && ref.equals(references.refOf(other));
    }

    public @Nullable Ref maybeRefOf(Object object) {
        return references.refOf(object);
    }

    /** Whether the object itself may change, whatever its parts do. */
    public boolean isMutable(Object object) {
        return !of(object.getClass()).is(TypeCodec.IMMUTABLE);
    }

    private boolean keepsIdentity(Object value) {
        TypeCodec codec = of(value.getClass());
        return codec.hasIdentity()
                || value instanceof Enum
                || value instanceof Class
                || codec instanceof ReferenceCodec;
    }

    private static TypeCodec refusing(ValueException reason) {
        return new Chooser(value -> {
            throw reason;
        });
    }

    private TypeCodec classify(Class<?> type) {
        if (type.isArray()) {
            return new ArrayCodec(classes.requireNamed(type));
        }
        if (type == OpaqueValue.class) {
            return new Chooser(value -> ((OpaqueValue) value).codec());
        }
        if (type.isAnnotationPresent(Shared.class)) {
            List<Integer> supertypes = Supertypes.of(type);
            return supertypes.isEmpty()
                    ? sharedObjects
                    : new ReferenceCodec(ReferenceCodec.SHARED, supertypes, references);
        }
        if (LogicalThread.class.isAssignableFrom(type)) {
            return threads;
        }
        if (Enum.class.isAssignableFrom(type) && type != Enum.class) {
            return type.isEnum() ? new EnumCodec(classes.requireNamed(type)) : of(type.getSuperclass());
        }
        if (type.isHidden()) {
            return objectCodec(type, Classes.isJdk(type) ? JdkLambdas.layout(type) : AppLambdas.layout(type, classes));
        }
        GroovyTypes.requireCopyable(type);
        TypeCodec own = jdkCodecs.maybeOf(type);
        if (own != null) {
            return own;
        }
        if (!Throwable.class.isAssignableFrom(type)
                && !JdkTypes.isWrittenByFields(type)
                && !classes.isApplication(type)) {
            throw UnsupportedTypes.of(type);
        }
        return objectCodec(
                classes.requireNamed(type),
                new TypeLayout(Form.OBJECT, type.getName(), NumberedClass.origin(type), "", List.of()));
    }

    private ObjectCodec objectCodec(Class<?> type, TypeLayout layout) {
        Class<?> jdk = type;
        while (!Classes.isJdk(jdk)) {
            jdk = jdk.getSuperclass();
        }
        if (jdk == type || JdkTypes.addsOnlyPlainFields(jdk)) {
            return ObjectCodec.of(type, layout);
        }
        TypeCodec base = jdkCodecs.maybeNamed(jdk.getName());
        if (base == null || !base.hasIdentity()) {
            throw UnsupportedTypes.ofSubclass(type, jdk);
        }
        return ObjectCodec.ofSubclass(type, layout, jdk, base);
    }

    private TypeCodec forLayout(TypeLayout saved) {
        for (var reader : specialReaders) {
            TypeCodec special = reader.apply(saved);
            if (special != null) {
                return special;
            }
        }
        TypeCodec codec = todays(saved);
        return codec instanceof ObjectCodec today
                ? EvolvedCodec.reading(saved, today, references::mayDropFields)
                : codec;
    }

    /** The codec that writes today's version of the saved type. Its fields may differ from the saved ones. */
    public TypeCodec todays(TypeLayout saved) {
        String name = saved.name();
        TypeCodec codec = switch (saved.form()) {
            case VALUE, JDK ->
                switch (name) {
                    case ReferenceCodec.SHARED -> sharedObjects;
                    case ReferenceCodec.THREAD -> threads;
                    default -> jdkCodecs.maybeNamed(name);
                };
            case ENUM, ARRAY -> of(classes.classNamed(name));
            case OBJECT ->
                of(name.startsWith(JdkLambdas.PREFIX) ? JdkLambdas.classNamed(name) : classes.classOf(saved));
            case BODY -> ofBody(classes.classNamed(name));
            case LAMBDA -> of(AppLambdas.link(saved, classes));
        };
        if (codec == null || codec instanceof Chooser || codec.layout().form() != saved.form()) {
            throw new ValueException("it holds a " + name + ", which is not the sort of class that it was when it was"
                    + " written, or is not one that Weft makes copies of. Put the class back as it was");
        }
        return codec;
    }

    /** Stands for a class whose values each decide how, or that they cannot be, written. */
    private static final class Chooser extends TypeCodec {
        private final Function<Object, TypeCodec> choice;

        Chooser(Function<Object, TypeCodec> choice) {
            super(new TypeLayout(Form.VALUE, ""), IMMUTABLE);
            this.choice = choice;
        }

        @Override
        public TypeCodec forValue(Object value) {
            return choice.apply(value);
        }

        @Override
        public @Nullable Object[] write(Object value, WriteContext writer) {
            throw new IllegalStateException("the chosen codec writes");
        }

        @Override
        public Object create(In head, int parts, ReadContext reader) {
            throw new IllegalStateException("the chosen codec reads");
        }
    }

    /** See {@link SharedReferences#withoutCalls}. */
    public <T> @Nullable T withoutCalls(Supplier<@Nullable T> code) {
        return references.withoutCalls(code);
    }

    /** If so, no check may run the application's code on the live parts. A load keeps every key without those checks. */
    public boolean partsMayBeLocked() {
        return references.partsMayBeLocked();
    }
}
