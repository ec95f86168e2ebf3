package dev.weft.inprocess;

import dev.weft.Weft;
import dev.weft.weave.AppLoader;
import dev.weft.weave.hierarchy.ClassPath;
import java.nio.file.Path;
import java.util.List;

/** Runs an application in one plain JVM: nothing is woven, copied or saved. */
public final class Single {
    private Single() {}

    /** Installs the in-process backend, and returns a loader of the application's classes, unchanged. */
    public static ClassLoader start(List<Path> jars) {
        ClassLoader loader = AppLoader.plain(ClassPath.ofApplication(jars));
        Weft.runInProcess();
        return loader;
    }
}
