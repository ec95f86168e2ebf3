package dev.weft.values.jdk;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.naming.AppClasses;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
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

    private @Nullable TypeCodec maybeCreate(String name) {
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
