package dev.weft.tests.harness;

import dev.weft.values.Values;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;

/** For tests that write and read values with no cluster. */
public final class NoSharedObjects {
    public static final Values.References REFERENCES = (Values.References) Proxy.newProxyInstance(
            NoSharedObjects.class.getClassLoader(),
            new Class<?>[] {Values.References.class},
            (proxy, method, arguments) ->
                    method.isDefault() ? InvocationHandler.invokeDefault(proxy, method, arguments) : null);

    private NoSharedObjects() {}
}
