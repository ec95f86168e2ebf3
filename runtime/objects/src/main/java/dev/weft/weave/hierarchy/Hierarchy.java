package dev.weft.weave.hierarchy;

import dev.weft.RenamedFrom;
import dev.weft.Shared;
import dev.weft.objects.shared.SharedInterfaces;
import dev.weft.values.naming.FormerNames;
import dev.weft.values.reflect.JdkValues;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo.FieldInfo;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.AnnotationValue;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers questions about the classes that one loader sees, without loading any.
 *
 * <p>A class is <em>shared</em> if it or a superclass has {@code @Shared}. It is <em>shareable</em> if it is shared or a
 * woven ancestor of a shared class: its methods and fields may then belong to a shared object.
 */
public final class Hierarchy implements ClassHierarchyResolver {
    private static final String ANNOTATION = Shared.class.descriptorString();
    private static final String SCAN = "scan";
    private static final String RENAMED = RenamedFrom.class.descriptorString();

    private final Function<String, byte @Nullable []> wovenClasses;
    private final ClassLoader otherClasses;
    private final Ancestors ancestors;
    private final boolean clusterOnly;
    private final Map<String, ClassInfo> infos = new ConcurrentHashMap<>();
    private final Map<String, List<String>> formerNames = new ConcurrentHashMap<>();

    /** The first two names in the packages of shared classes, such as {@code com/acme/}. */
    private final Set<String> homes = ConcurrentHashMap.newKeySet();

    /** @param clusterOnly false if the classes may also run in process, where a shared class has plain instances */
    public Hierarchy(
            Function<String, byte @Nullable []> wovenClasses,
            ClassLoader otherClasses,
            Ancestors ancestors,
            boolean clusterOnly) {
        this.clusterOnly = clusterOnly;
        this.wovenClasses = wovenClasses;
        this.otherClasses = otherClasses;
        this.ancestors = ancestors;
    }

    /** Finds the shared classes, so that their ancestors are known even if those load first. Returns their names. */
    public List<String> scan(ClassPath classPath) {
        return scan(classPath::read, classPath.names());
    }

    /** The same for some of the loader's classes. One that has no class file is passed over. */
    public void scan(Collection<String> names) {
        scan(
                wovenClasses,
                names.stream().filter(name -> wovenFile(name) != null).toList());
    }

    byte @Nullable [] wovenFile(String name) {
        return wovenClasses.apply(name);
    }

    /** The same, but reads only the classes that mattered when an earlier JVM scanned this class path. */
    public void scan(ClassPath classPath, WovenCache cache) {
        scan(name -> cache.checked(name, classPath.read(name)), classPath, cache, SCAN);
    }

    /** The same for the loader of that name, whose jars are nested in the cache's inputs. */
    public void scanNested(ClassPath classPath, WovenCache cache, String loaderName) {
        scan(name -> cache.checked(name, classPath.read(name), true), classPath, cache, SCAN + " " + loaderName);
    }

    private void scan(Function<String, byte @Nullable []> files, ClassPath classPath, WovenCache cache, String key) {
        byte[] known = cache.get(key);
        if (known != null) {
            scan(files, new String(known, StandardCharsets.UTF_8).lines().toList());
            return;
        }
        Set<String> found = new TreeSet<>(scan(files, classPath.names()));
        formerNames.keySet().forEach(name -> found.add(name.replace('.', '/')));
        cache.put(key, String.join("\n", found).getBytes(StandardCharsets.UTF_8));
    }

    private List<String> scan(Function<String, byte @Nullable []> files, Collection<String> names) {
        List<String> shared = new ArrayList<>();
        Map<String, String> superclasses = new TreeMap<>();
        for (String name : names) {
            byte[] bytes = Objects.requireNonNull(files.apply(name));
            String text = new String(bytes, StandardCharsets.ISO_8859_1);
            String parent = maybeSuperclass(name, bytes);
            if (parent == null) {
                continue;
            }
            if (!parent.startsWith("java/")) {
                superclasses.put(name, parent);
            }
            if (text.contains(RENAMED)) {
                formerNames.put(Names.dotted(name), formerNames(ClassFile.of().parse(bytes)));
            }
            if (text.contains(ANNOTATION) && isShared(name)) {
                homes.add(home(name));
                shared.add(name);
            }
        }
        // A shared superclass may be outside this scan, as the host's is for a plug-in.
        Set<String> outside = new HashSet<>(superclasses.values());
        names.forEach(outside::remove);
        outside.removeIf(name -> wovenFile(name) == null || !isShared(name));
        superclasses.forEach((name, superclass) -> {
            if (outside.contains(superclass) && !shared.contains(name)) {
                shared.add(name);
            }
        });
        for (int known = 0; known < shared.size(); known++) {
            String parent = shared.get(known);
            superclasses.forEach((name, superclass) -> {
                if (superclass.equals(parent) && !shared.contains(name)) {
                    shared.add(name);
                }
            });
        }
        shared.forEach(this::addAncestors);
        shared.forEach(this::declareInterfaces);
        return shared;
    }

    /** A proxy may be locked before the class that it stands for is used. */
    private void declareInterfaces(String name) {
        for (String parent : parents(info(name))) {
            if (isWoven(parent)) {
                if (info(parent).isInterface()) {
                    SharedInterfaces.declare(Names.dotted(parent));
                }
                declareInterfaces(parent);
            }
        }
    }

    /** Null for a file that is not the class of that name, such as one that is nested for another loader to find. */
    private static @Nullable String maybeSuperclass(String name, byte[] bytes) {
        try {
            ClassModel model = ClassFile.of().parse(bytes);
            return model.superclass()
                    .filter(_ -> model.thisClass().name().equalsString(name))
                    .map(ClassEntry::asInternalName)
                    .orElse(null);
        } catch (IllegalArgumentException e) {
            return null;
        }
    }

    /** Tells the codec of the renamed classes that the scan has found. */
    public void declareRenames(ClassLoader loader) {
        formerNames.forEach((current, former) -> FormerNames.declare(loader, current, former));
    }

    private static List<String> formerNames(ClassModel model) {
        return model.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
                .flatMap(attribute -> attribute.annotations().stream())
                .filter(annotation -> annotation.className().equalsString(RENAMED))
                .flatMap(annotation -> ((AnnotationValue.OfArray)
                                annotation.elements().getFirst().value())
                        .values().stream())
                .map(name -> ((AnnotationValue.OfString) name).stringValue())
                .toList();
    }

    /** Returns a superclass, or an interface with code for its instances, for which it is too late, if there is one. */
    public @Nullable String addAncestors(String name) {
        String late = null;
        for (String parent : parents(info(name))) {
            ClassInfo info = info(parent);
            if (info.woven() || info.isMissing()) {
                boolean added = isShared(parent) || ancestors.add(parent);
                String above = addAncestors(parent);
                late = !added && !isBareInterface(info) ? parent : above != null ? above : late;
            }
        }
        return late;
    }

    private static boolean isBareInterface(ClassInfo info) {
        return info.isInterface() && !info.hasInstanceCode();
    }

    /** Takes the class in hand as it is, since it may have no class file. */
    public ClassInfo define(ClassModel model) {
        ClassInfo info = ClassInfo.of(model, true);
        infos.put(info.name(), info);
        return info;
    }

    public ClassInfo info(String name) {
        ClassInfo info = infos.get(name);
        if (info == null) {
            ClassInfo read = read(name);
            info = Objects.requireNonNullElse(infos.putIfAbsent(name, read), read);
        }
        return info;
    }

    private ClassInfo read(String name) {
        byte[] bytes = name.startsWith("java/") || Names.isWeft(name) ? null : wovenClasses.apply(name);
        boolean woven = bytes != null;
        if (bytes == null) {
            bytes = classFile(otherClasses, name);
        }
        return bytes == null
                ? ClassInfo.missing(name)
                : ClassInfo.of(ClassFile.of().parse(bytes), woven);
    }

    /** Null if the class has no class file. */
    public @Nullable ClassModel wovenModel(String name) {
        byte[] bytes = wovenClasses.apply(name);
        return bytes == null ? null : ClassFile.of().parse(bytes);
    }

    public static byte @Nullable [] classFile(ClassLoader loader, String name) {
        try (InputStream in = loader.getResourceAsStream(name + ".class")) {
            return in == null ? null : in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public ClassHierarchyInfo getClassInfo(ClassDesc type) {
        ClassInfo info = info(Names.of(type));
        return info.isInterface()
                ? ClassHierarchyInfo.ofInterface()
                : ClassHierarchyInfo.ofClass(
                        info.superclass() == null ? null : ClassDesc.ofInternalName(info.superclass()));
    }

    public boolean isWoven(String name) {
        return !name.startsWith("java/") && !name.startsWith("[") && info(name).woven();
    }

    /** The class and its superclasses, as far as they are woven. */
    public List<ClassInfo> wovenChain(String name) {
        List<ClassInfo> chain = new ArrayList<>();
        for (String next = name;
                next != null && isWoven(next);
                next = info(next).superclass()) {
            chain.add(info(next));
        }
        return chain;
    }

    public boolean isShared(String name) {
        for (ClassInfo info : wovenChain(name)) {
            if (info.annotated() && !info.is(ClassFile.ACC_INTERFACE | ClassFile.ACC_ENUM)) {
                return true;
            }
        }
        return false;
    }

    /** Whether a framework has made this subclass of a shared class at run time. */
    public boolean isProxy(ClassInfo info) {
        return !info.annotated() && isShared(info.name()) && wovenClasses.apply(info.name()) == null;
    }

    /** Whether every value of this static type, but null, is a shared object. Null stands for an unknown type. */
    public boolean isAlwaysShared(@Nullable ClassDesc type) {
        return clusterOnly && type != null && type.isClassOrInterface() && isShared(Names.of(type));
    }

    /** Whether the class seems to be the application's own, and no library's. */
    public boolean isBesideShared(String name) {
        if (isShared(name)) {
            homes.add(home(name)); // its loader may not have been scanned
        }
        return isInHome(name) || isShareable(name);
    }

    /** Whether its package begins as that of a shared class that is known so far. */
    public boolean isInHome(String name) {
        return homes.contains(home(name));
    }

    /** For a woven class that is not shared. The answer is final. */
    public boolean isAncestor(String name) {
        return ancestors.contains(name);
    }

    private static String home(String name) {
        int first = name.indexOf('/');
        return name.substring(0, Math.max(first, name.indexOf('/', first + 1)) + 1);
    }

    public boolean isShareable(String name) {
        return isWoven(name) && (isShared(name) || isAncestor(name));
    }

    /** Whether a value of this static type can be a shared object. Null stands for an unknown type. */
    public boolean mayBeShared(@Nullable ClassDesc type) {
        if (type == null || type.equals(ConstantDescs.CD_Object)) {
            return true;
        }
        if (!type.isClassOrInterface() || JdkValues.contains(Names.dotted(Names.of(type)))) {
            return false;
        }
        ClassInfo info = info(Names.of(type));
        return info.isInterface() || (info.woven() ? isShareable(info.name()) : isStateless(info.name()));
    }

    /** Whether neither the class nor a superclass has an instance field. */
    public boolean isStateless(String name) {
        ClassInfo info = info(name);
        return info.fields().stream().allMatch(field -> field.is(ClassFile.ACC_STATIC))
                && (info.superclass() == null || isStateless(info.superclass()));
    }

    public boolean isSubtype(String name, String ancestor) {
        if (name.equals(ancestor) || name.startsWith("[")) {
            return name.equals(ancestor);
        }
        ClassInfo info = info(name);
        for (String face : info.interfaces()) {
            if (isSubtype(face, ancestor)) {
                return true;
            }
        }
        return info.superclass() != null && isSubtype(info.superclass(), ancestor);
    }

    /** Whether a lambda can have this interface, and the method is then the lambda's body. */
    public boolean isFunction(String name, String method) {
        return info(name).isInterface() && abstractMethods(name).equals(Set.of(method));
    }

    private Set<String> abstractMethods(String name) {
        Set<String> methods = new HashSet<>(info(name).abstractMethods());
        info(name).interfaces().forEach(parent -> methods.addAll(abstractMethods(parent)));
        methods.removeAll(Set.of("equals", "hashCode", "toString"));
        return methods;
    }

    /** The class or a supertype, if it has a method of this name whose code the weaver does not see. */
    public @Nullable String unwovenOwner(String owner, String method) {
        ClassInfo info = info(owner);
        if (info.unwovenMethods().contains(method)) {
            return owner;
        }
        for (String parent : parents(info)) {
            String found = unwovenOwner(parent, method);
            if (found != null) {
                return found;
            }
        }
        return null;
    }

    /** The field that an instruction means. */
    public @Nullable FieldInfo field(String owner, String name) {
        ClassInfo info = info(owner);
        for (FieldInfo field : info.fields()) {
            if (field.name().equals(name)) {
                return field;
            }
        }
        for (String parent : parents(info)) {
            FieldInfo field = field(parent, name);
            if (field != null) {
                return field;
            }
        }
        return null;
    }

    /** A saved field's bit, numbered as {@link dev.weft.objects.shared.SharedType#bit} does. */
    public long mask(FieldInfo field) {
        int before = 0;
        for (ClassInfo info : wovenChain(field.owner())) {
            for (FieldInfo other : info.fields()) {
                if (other.isState()
                        && (!other.owner().equals(field.owner()) || other.name().compareTo(field.name()) < 0)) {
                    before++;
                }
            }
        }
        return 1L << Math.min(before, Long.SIZE - 1);
    }

    /** Whether nothing can be changed through a value of this static type, short of calling a shared object. */
    public boolean isImmutable(ClassDesc type) {
        return isImmutable(type, new HashSet<>());
    }

    private boolean isImmutable(ClassDesc type, Set<ClassDesc> assumed) {
        if (!type.isClassOrInterface()) {
            return type.isPrimitive();
        }
        String name = Names.of(type);
        if (!assumed.add(type) || JdkValues.contains(Names.dotted(name)) || isShared(name)) {
            return true;
        }
        ClassInfo info = info(name);
        if (!info.woven()) {
            return info.is(ClassFile.ACC_ENUM) || name.equals("dev/weft/LogicalThread");
        }
        return info.is(ClassFile.ACC_FINAL)
                && Set.of(Names.OBJECT, "java/lang/Record", "java/lang/Enum").contains(info.superclass())
                && info.fields().stream()
                        .allMatch(field -> field.is(ClassFile.ACC_STATIC)
                                || (field.is(ClassFile.ACC_FINAL) && isImmutable(field.type(), assumed)));
    }

    private static List<String> parents(ClassInfo info) {
        List<String> parents = new ArrayList<>(info.interfaces());
        if (info.superclass() != null) {
            parents.add(info.superclass());
        }
        return parents;
    }
}
