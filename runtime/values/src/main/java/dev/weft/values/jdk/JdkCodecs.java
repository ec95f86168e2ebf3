package dev.weft.values.jdk;

import static dev.weft.values.codec.FunctionCodec.value;

import dev.weft.jdk.JdkClass;
import dev.weft.jdk.JdkField;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.naming.AppClasses;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The codecs of JDK classes, for one application. Each is made when first needed, so an unused class costs nothing. */
public final class JdkCodecs {
    private final AppClasses classes;
    private final Map<String, TypeCodec> byName = new ConcurrentHashMap<>();
    private final Class<?> identityMapClass;

    /**
     * @param identityMaps makes the application's IdentityHashMaps, which may be of a subclass
     * @param keepsIdentity whether a copy of an object can stand for it as the key of such a map
     */
    public JdkCodecs(AppClasses classes, Supplier<Object> identityMaps, Predicate<Object> keepsIdentity) {
        this.classes = classes;
        this.identityMapClass = identityMaps.get().getClass();
        byName.put(IdentityHashMap.class.getName(), new IdentityMapCodec(identityMaps, keepsIdentity));
    }

    public @Nullable TypeCodec maybeOf(Class<?> type) {
        return maybeNamed(JdkTypes.nameOf(type == identityMapClass ? IdentityHashMap.class : type));
    }

    public @Nullable TypeCodec maybeNamed(String name) {
        TypeCodec codec = byName.get(name);
        if (codec == null) {
            codec = maybeCreate(name);
            if (codec != null) {
                codec = Objects.requireNonNullElse(byName.putIfAbsent(name, codec), codec);
            }
        }
        return codec;
    }

    private static @Nullable TypeCodec maybeOfPrivate(JdkClass type) {
        String name = type.className();
        return switch (type) {
            case LIST_12, LIST_N, SET_12, SET_N, MAP_1, MAP_N -> new ImmutableCollectionCodec(type);
            case CASE_INSENSITIVE_ORDER -> constant(name, String.CASE_INSENSITIVE_ORDER);
            case REVERSE_ORDER -> constant(name, Collections.reverseOrder());
            case EMPTY_LIST -> constant(name, Collections.emptyList());
            case EMPTY_SET -> constant(name, Collections.emptySet());
            case EMPTY_MAP -> constant(name, Collections.emptyMap());
            case EMPTY_NAVIGABLE_SET -> constant(name, Collections.emptyNavigableSet());
            case EMPTY_NAVIGABLE_MAP -> constant(name, Collections.emptyNavigableMap());
            case FAIR_SYNC -> JdkSynchronizers.sync(name, JdkField.LOCK_SYNC, () -> new ReentrantLock(true));
            case NONFAIR_SYNC -> JdkSynchronizers.sync(name, JdkField.LOCK_SYNC, ReentrantLock::new);
            case FAIR_READ_WRITE_SYNC ->
                JdkSynchronizers.sync(name, JdkField.READ_WRITE_LOCK_SYNC, () -> new ReentrantReadWriteLock(true));
            case NONFAIR_READ_WRITE_SYNC ->
                JdkSynchronizers.sync(name, JdkField.READ_WRITE_LOCK_SYNC, ReentrantReadWriteLock::new);
            default -> null;
        };
    }

    private static TypeCodec constant(String name, Object only) {
        return value(name, (v, w) -> {}, (in, r) -> only);
    }

    private @Nullable TypeCodec maybeCreate(String name) {
        JdkClass hidden = JdkClass.maybeNamed(name);
        if (hidden != null) {
            return maybeOfPrivate(hidden);
        }
        TypeCodec codec =
                name.startsWith("java.time.") ? JdkTime.maybeCodec(name) : JdkValues.maybeCodec(name, classes);
        if (codec == null && name.startsWith("java.util.")) {
            codec = JdkCollections.maybeCodec(name, classes);
        }
        if (codec == null && name.startsWith("java.util.concurrent.")) {
            codec = JdkSynchronizers.maybeCodec(name);
        }
        return codec;
    }
}
