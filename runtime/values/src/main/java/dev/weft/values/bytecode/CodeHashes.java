package dev.weft.values.bytecode;

import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.WeakIdentityMap;
import java.util.Arrays;
import java.util.Objects;

/** Hashes that tell whether some code is still what it was. Each is zero for a class of the JDK's. */
public final class CodeHashes {
    private static final WeakIdentityMap<Integer> APPLICATIONS = new WeakIdentityMap<>();

    private static final ClassValue<Integer> HASHES = new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
            if (Classes.isJdk(type)) {
                return 0;
            }
            if (type.isHidden() && type.getNestHost() != type) {
                return get(type.getNestHost());
            }
            return Arrays.hashCode(ClassFiles.maybeBytes(type))
                    + 31 * (type.getSuperclass() == null ? 0 : get(type.getSuperclass()));
        }
    };

    private static final ClassValue<Integer> WITH_LOADER = new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
            return HASHES.get(type) + ofLoader(type);
        }
    };

    private CodeHashes() {}

    /** The digest names all the classes of that loader, none of which has been used yet. */
    public static void declare(ClassLoader loader, String digest) {
        APPLICATIONS.put(loader, digest.hashCode());
    }

    /** Changes with an edit of the class or a superclass. A lambda has that of its class. */
    public static int ofClass(Class<?> type) {
        return HASHES.get(type);
    }

    /** Changes with an edit of the class or a superclass, or of any class of a declared loader. A lambda has that of its class. */
    public static int ofApplication(Class<?> type) {
        return WITH_LOADER.get(type);
    }

    /** Changes with an edit of any class of the type's loader. Zero unless that is declared. */
    public static int ofLoader(Class<?> type) {
        return Classes.isJdk(type) ? 0 : Objects.requireNonNullElse(APPLICATIONS.get(type.getClassLoader()), 0);
    }
}
