package dev.weft.weave;

import dev.weft.claims.Claim;
import dev.weft.objects.shared.Plainness;
import dev.weft.values.bytecode.LoadedFile;
import dev.weft.values.bytecode.Weaving;
import dev.weft.values.identity.IdentityHashes;
import dev.weft.values.naming.FormerNames;
import dev.weft.weave.analysis.SharedRules;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Ancestors;
import dev.weft.weave.hierarchy.ClassPath;
import dev.weft.weave.hierarchy.Hierarchy;
import dev.weft.weave.plain.Proofs;
import dev.weft.weave.plain.Verdict;
import dev.weft.weave.rewrite.Weaver;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.reflect.AccessFlag;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Loads an application. The JDK and Weft's own names come first, then the application's jars, then the runtime's
 * libraries. So the application's version of a library wins, and it never sees the runtime's resources.
 */
public final class AppLoader extends URLClassLoader implements Weaving.Loader, Plainness.Source {
    private static final ClassLoader RUNTIME = Objects.requireNonNull(AppLoader.class.getClassLoader());

    /** The runtime's class that is woven like an application's, with those whose names start so, to warm a process up. */
    public static final String SAMPLE_CLASS = "dev.weft.warmup.Sample";

    private static final String CLAIM = Claim.CLASS.replace('.', '/');
    private static final String SAMPLE = SAMPLE_CLASS.replace('.', '/');

    /** Each costs every start some milliseconds of one core. */
    private static final int MOST_PROOFS_AHEAD = 100;

    static {
        registerAsParallelCapable();
        Weaving.startAgentBy(Transformer::start);
    }

    private final ClassPath classPath;
    private final @Nullable Weaver weaver;
    private final List<String> sharedClasses;
    private final Ancestors ancestors;
    private final Proofs proofs;

    /** The classes that are on their way from {@link #findClass} to the JVM, and so are woven already. */
    private final Set<String> defining = ConcurrentHashMap.newKeySet();

    private AppLoader(ClassPath classPath, @Nullable Weaver weaver, List<String> sharedClasses, Ancestors ancestors) {
        super(classPath.urls(), getPlatformClassLoader());
        this.classPath = classPath;
        this.weaver = weaver;
        this.sharedClasses = sharedClasses;
        this.ancestors = ancestors;
        this.proofs = new Proofs(this::newHierarchy, classPath.names(), sharedClasses);
    }

    /** A loader that weaves every class that it defines. */
    public static ClassLoader weaving(ClassPath classPath) {
        Ancestors ancestors = new Ancestors();
        Hierarchy hierarchy =
                new Hierarchy(name -> isBuiltIn(name) ? builtIn(name) : classPath.read(name), RUNTIME, ancestors, true);
        AppLoader loader = new AppLoader(classPath, new Weaver(hierarchy), hierarchy.scan(classPath), ancestors);
        hierarchy.declareRenames(loader);
        String clash = FormerNames.maybeClash(loader);
        if (clash != null) {
            throw new IllegalArgumentException("nothing was changed, because the application is refused. " + clash);
        }
        return loader;
    }

    /** A loader that changes nothing. */
    public static ClassLoader plain(ClassPath classPath) {
        return new AppLoader(classPath, null, List.of(), new Ancestors());
    }

    /** The names under which the objects of its shared classes are stored. */
    public List<String> storedNames() {
        return sharedClasses.stream()
                .map(name -> FormerNames.first(this, Names.dotted(name)))
                .toList();
    }

    /** Whether each shared class is plain. Loads no class. */
    public List<Verdict> verdicts() {
        return proofs.verdicts();
    }

    @Override
    public Plainness plainnessOf(Class<?> shared) {
        return proofs.of(shared.getName().replace('.', '/'));
    }

    private Hierarchy newHierarchy() {
        Hierarchy hierarchy = new Hierarchy(classPath::read, RUNTIME, new Ancestors(), true);
        sharedClasses.forEach(hierarchy::addAncestors);
        return hierarchy;
    }

    /**
     * The refusal of each class with a hook that would never run. Loads no class. An abstract one may be a library's base for
     * shared classes that this application does not use.
     */
    public List<String> strayHooks() {
        Hierarchy hierarchy = newHierarchy();
        List<String> refusals = new ArrayList<>();
        for (String name : new TreeSet<>(classPath.names())) {
            byte[] bytes = Objects.requireNonNull(classPath.read(name));
            String text = new String(bytes, StandardCharsets.ISO_8859_1);
            if (!Names.isWeft(name)
                    && SharedRules.HOOKS.stream().anyMatch(hook -> text.contains(hook.descriptorString()))) {
                ClassModel model = ClassFile.of().parse(bytes);
                String cause = model.flags().has(AccessFlag.ABSTRACT) ? null : SharedRules.strayHook(hierarchy, model);
                if (cause != null) {
                    refusals.add(Names.dotted(name) + " is refused: " + cause);
                }
            }
        }
        return refusals;
    }

    /** Weaves, defines and verifies the classes that the first calls are likely to need. Runs none of their code. */
    public void loadAhead() {
        for (String name : LikelyClasses.of(sharedClasses, classPath.names())) {
            try {
                // Reflection links the class.
                var _ = loadClass(Names.dotted(name)).getDeclaredConstructors();
            } catch (ClassNotFoundException | LinkageError _) {
                // Whoever uses the class is told.
            }
        }
    }

    /** Makes the proofs that the first calls are likely to wait for, on a thread of their own. */
    public void proveAhead() {
        Thread.ofPlatform()
                .name("weft-proofs")
                .daemon()
                .start(() -> sharedClasses.stream().limit(MOST_PROOFS_AHEAD).forEach(proofs::of));
    }

    @Override
    public byte[] weave(byte[] classFile) {
        return weaver == null ? classFile : weaver.weave(classFile);
    }

    Ancestors ancestors() {
        return ancestors;
    }

    boolean isDefining(String internal) {
        return defining.contains(internal);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        String internal = name.replace('.', '/');
        defining.add(internal);
        try {
            return find(name, internal);
        } finally {
            defining.remove(internal);
        }
    }

    private Class<?> find(String name, String internal) throws ClassNotFoundException {
        if (weaver != null && isBuiltIn(internal)) {
            byte[] woven = weaver.weave(builtIn(internal));
            return defineClass(name, woven, 0, woven.length);
        }
        ClassPath.Root root = Names.isWeft(internal) ? null : classPath.rootOf(internal);
        if (root == null) {
            return RUNTIME.loadClass(name);
        }
        byte[] bytes = root.read(internal);
        if (weaver != null) {
            LoadedFile.note(this, internal, bytes);
            bytes = weaver.weave(bytes);
        }
        definePackageOf(name, root);
        Class<?> type = defineClass(name, bytes, 0, bytes.length, new CodeSource(root.url(), (CodeSigner[]) null));
        if (weaver != null) {
            IdentityHashes.fixClass(type);
        }
        return type;
    }

    /** The runtime's own shared classes. */
    private static boolean isBuiltIn(String name) {
        return name.equals(CLAIM) || name.startsWith(SAMPLE);
    }

    private static byte[] builtIn(String name) {
        return Objects.requireNonNull(Hierarchy.classFile(RUNTIME, name));
    }

    /** Libraries read their own version from their package. */
    private synchronized void definePackageOf(String className, ClassPath.Root root) {
        String name = className.substring(0, Math.max(0, className.lastIndexOf('.')));
        if (root.manifest() != null && !name.isEmpty() && getDefinedPackage(name) == null) {
            definePackage(name, root.manifest(), root.url());
        }
    }
}
