package dev.weft.weave;

import dev.weft.claims.Claim;
import java.net.URLClassLoader;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Loads an application. The JDK and Weft's own names come first, then the application's jars, then the runtime's
 * libraries. So the application's version of a library wins, and it never sees the runtime's resources.
 */
public final class AppLoader extends URLClassLoader {
    private static final ClassLoader RUNTIME = Objects.requireNonNull(AppLoader.class.getClassLoader());

    private static final String CLAIM = Claim.CLASS.replace('.', '/');

    static {
        registerAsParallelCapable();
    }

    private final ClassPath classPath;
    private final @Nullable Weaver weaver;

    private AppLoader(ClassPath classPath, @Nullable Weaver weaver) {
        super(classPath.urls(), getPlatformClassLoader());
        this.classPath = classPath;
        this.weaver = weaver;
    }

    /** A loader that weaves every class that it defines. */
    public static ClassLoader weaving(ClassPath classPath) {
        Hierarchy hierarchy = new Hierarchy(
                name -> name.equals(CLAIM) ? claimClass() : classPath.read(name), RUNTIME, new Ancestors());
        hierarchy.scan(classPath);
        return new AppLoader(classPath, new Weaver(hierarchy));
    }

    /** A loader that changes nothing. */
    public static ClassLoader plain(ClassPath classPath) {
        return new AppLoader(classPath, null);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        String internal = name.replace('.', '/');
        if (weaver != null && internal.equals(CLAIM)) {
            byte[] woven = weaver.weave(claimClass());
            return defineClass(name, woven, 0, woven.length);
        }
        ClassPath.Root root = Names.isWeft(internal) ? null : classPath.rootOf(internal);
        if (root == null) {
            return RUNTIME.loadClass(name);
        }
        byte[] bytes = root.read(internal);
        if (weaver != null) {
            bytes = weaver.weave(bytes);
        }
        definePackageOf(name, root);
        return defineClass(name, bytes, 0, bytes.length, new CodeSource(root.url(), (CodeSigner[]) null));
    }

    /** The runtime's one shared class. */
    private static byte[] claimClass() {
        return Objects.requireNonNull(Hierarchy.classFile(RUNTIME, CLAIM));
    }

    /** Libraries read their own version from their package. */
    private synchronized void definePackageOf(String className, ClassPath.Root root) {
        String name = className.substring(0, Math.max(0, className.lastIndexOf('.')));
        if (root.manifest() != null && !name.isEmpty() && getDefinedPackage(name) == null) {
            definePackage(name, root.manifest(), root.url());
        }
    }
}
