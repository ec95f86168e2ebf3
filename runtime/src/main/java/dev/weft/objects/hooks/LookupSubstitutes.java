package dev.weft.objects.hooks;

import dev.weft.values.bytecode.Weaving;
import java.lang.invoke.MethodHandles.Lookup;

/** As {@link Substitutes}, for the methods that define hidden classes, which no agent is shown. */
public final class LookupSubstitutes {
    private LookupSubstitutes() {}

    public static Lookup defineHiddenClass(
            Lookup lookup, byte[] bytes, boolean initialise, Lookup.ClassOption... options)
            throws IllegalAccessException {
        return lookup.defineHiddenClass(woven(lookup, bytes), initialise, options);
    }

    public static Lookup defineHiddenClassWithClassData(
            Lookup lookup, byte[] bytes, Object data, boolean initialise, Lookup.ClassOption... options)
            throws IllegalAccessException {
        return lookup.defineHiddenClassWithClassData(woven(lookup, bytes), data, initialise, options);
    }

    private static byte[] woven(Lookup lookup, byte[] bytes) {
        ClassLoader loader = lookup.lookupClass().getClassLoader();
        return loader == null ? bytes : Weaving.weave(bytes, loader);
    }
}
