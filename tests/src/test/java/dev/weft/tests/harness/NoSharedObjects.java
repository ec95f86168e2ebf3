package dev.weft.tests.harness;

import dev.weft.values.Values;
import java.lang.reflect.Proxy;
import java.util.IdentityHashMap;

/** For tests that write and read values with no cluster. */
public final class NoSharedObjects {
    public static final Values.References REFERENCES = (Values.References) Proxy.newProxyInstance(
            NoSharedObjects.class.getClassLoader(),
            new Class<?>[] {Values.References.class},
            (_, method, _) -> method.getName().equals("identityMap") ? new IdentityHashMap<>() : null);

    private NoSharedObjects() {}
}
