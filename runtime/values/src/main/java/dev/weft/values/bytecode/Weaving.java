package dev.weft.values.bytecode;

import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Has classes woven that the application's loader does not find itself. The JVM shows no agent a hidden class. */
public final class Weaving {
    /** A class loader that weaves what it defines. */
    public interface Loader {
        byte[] weave(byte[] classFile);
    }

    private static volatile @Nullable BiFunction<ClassLoader, byte[], byte[]> agent;

    private static volatile Runnable agentStarter = () -> {};

    private Weaving() {}

    /** The action starts an agent, and does nothing the second time. */
    public static void startAgentBy(Runnable starter) {
        agentStarter = starter;
    }

    /** From here on, the classes of every loader are woven. */
    public static void requireAgent() {
        if (agent == null) {
            agentStarter.run();
        }
    }

    /** The function weaves for every other loader. */
    public static void byAgent(BiFunction<ClassLoader, byte[], byte[]> weaver) {
        agent = weaver;
    }

    public static byte[] weave(byte[] classFile, ClassLoader loader) {
        var weaver = agent;
        return loader instanceof Loader own
                ? own.weave(classFile)
                : weaver == null ? classFile : weaver.apply(loader, classFile);
    }
}
