package dev.weft.tests.harness;

import dev.weft.local.ClusterSpec;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Implements {@link OnCluster}. JUnit closes the cluster with the class's store. */
final class OnClusterExtension implements BeforeAllCallback, InvocationInterceptor {
    private static final ExtensionContext.Namespace NAMESPACE = ExtensionContext.Namespace.create(OnCluster.class);

    @Override
    public void beforeAll(ExtensionContext context) throws InterruptedException {
        Class<?> type = context.getRequiredTestClass();
        OnCluster wanted = type.getAnnotation(OnCluster.class);
        List<Path> app = Stream.concat(
                        Stream.of(TestApps.of(type)),
                        Stream.of(wanted.libraries()).map(TestCluster::locationOf))
                .toList();
        ClusterSpec spec = ClusterSpec.of(wanted.nodes(), app).withJvmOptions(List.of(wanted.jvmOptions()));
        context.getStore(NAMESPACE).put(TestCluster.class, TestCluster.start(type.getSimpleName(), spec));
    }

    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> test, ExtensionContext context)
            throws InterruptedException {
        invocation.skip();
        Class<?> type = context.getRequiredTestClass();
        TestCluster cluster = context.getStore(NAMESPACE).get(TestCluster.class, TestCluster.class);
        cluster.mend();
        cluster.run(Invoke.class, type.getName(), test.getExecutable().getName())
                .awaitSuccess(
                        Duration.ofMinutes(type.getAnnotation(OnCluster.class).minutes()));
    }
}
