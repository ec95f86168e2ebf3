package dev.weft.objects.hooks;

import dev.weft.values.bytecode.Weaving;

/** As hooks, for code that brings in classes of its own. */
public final class LoaderHooks {
    private LoaderHooks() {}

    /** Comes before the application makes a class loader, or defines a class. */
    public static void definingClasses() {
        Weaving.requireAgent();
    }
}
