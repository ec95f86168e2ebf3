package dev.weft.values.bytecode;

import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.WeakIdentityMap;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Objects;

/** Hashes that tell whether some code is still what it was. Each is zero for a class of the JDK's. */
public final class CodeHashes {
    private static final WeakIdentityMap<Integer> APPLICATIONS = new WeakIdentityMap<>();

    private record Hashes(int ofClass, int ofApplication) {}

    private static final ClassValue<Hashes> HASHES = new ClassValue<>() {
        @Override
        protected Hashes computeValue(Class<?> type) {
            if (Classes.isJdk(type)) {
                return new Hashes(0, 0);
            }
            if (type.isHidden() && type.getNestHost() != type) {
                return get(type.getNestHost());
            }
            try (InputStream in = type.getResourceAsStream("/" + ClassFiles.internalName(type) + ".class")) {
                int hash = (in == null ? 0 : Arrays.hashCode(in.readAllBytes()))
                        + 31 * (type.getSuperclass() == null ? 0 : ofClass(type.getSuperclass()));
                return new Hashes(hash, hash + Objects.requireNonNullElse(APPLICATIONS.get(type.getClassLoader()), 0));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    };

    private CodeHashes() {}

    /** The digest names all the classes of that loader, none of which has been used yet. */
    public static void declare(ClassLoader loader, String digest) {
        APPLICATIONS.put(loader, digest.hashCode());
    }

    /** Changes with any edit of the class or a superclass. A lambda has that of the class that it is in. */
    public static int ofClass(Class<?> type) {
        return HASHES.get(type).ofClass;
    }

    /** As {@link #ofClass}, and also changes with an edit of any other class of a declared loader. */
    public static int ofApplication(Class<?> type) {
        return HASHES.get(type).ofApplication;
    }
}
