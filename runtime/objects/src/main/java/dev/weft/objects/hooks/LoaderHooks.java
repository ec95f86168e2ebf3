package dev.weft.objects.hooks;

import dev.weft.RefusedError;
import dev.weft.objects.shared.Identity;
import dev.weft.values.bytecode.Weaving;
import org.jspecify.annotations.Nullable;

/** As hooks, for code that brings in classes of its own. */
public final class LoaderHooks {
    private LoaderHooks() {}

    /** Comes before the application makes a class loader, or defines a class. */
    public static void definingClasses() {
        Weaving.requireAgent();
    }

    /** The value may be a class loader that unwoven code has made, as reflection does. */
    public static void mayBeLoader(@Nullable Object value) {
        if (value instanceof ClassLoader loader
                && !(loader instanceof Weaving.Loader)
                && loader != ClassLoader.getSystemClassLoader()
                && loader != ClassLoader.getPlatformClassLoader()) {
            Weaving.requireAgent();
        }
    }

    /** Comes before the use of a field that no class file showed to the weaver. */
    public static void usingUnknownField(@Nullable Object target) {
        Identity identity = Identity.of(target);
        if (identity != null) {
            throw new RefusedError(
                    "This code uses a field of " + identity.ref + ", whose class had no class file when the"
                            + " code was loaded, as in a program that is started from its source. That would act on this process"
                            + " alone. Compile the program first, or call a method of the object.");
        }
    }
}
