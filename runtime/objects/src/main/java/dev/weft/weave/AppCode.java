package dev.weft.weave;

import dev.weft.values.bytecode.CodeHashes;
import dev.weft.weave.hierarchy.ClassPath;
import java.nio.file.Path;
import java.util.List;

/**
 * An application's classes.
 *
 * @param loader weaves them as it loads them
 * @param digest names their contents, whatever the jars' names and timestamps; empty in a user's own JVM
 */
public record AppCode(ClassLoader loader, String digest) {
    /** Reads the jars (or folders of jars or classes). One that is missing or broken is an IllegalArgumentException. */
    public static AppCode load(List<Path> jars) {
        ClassPath classPath = ClassPath.ofApplication(jars);
        AppCode code = new AppCode(AppLoader.weaving(classPath), classPath.digest());
        CodeHashes.declare(code.loader, code.digest);
        return code;
    }
}
