package dev.weft.weave.plain;

import dev.weft.weave.analysis.LineCalls;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.InvokeDynamicEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An application's class files, and the JVM's rules for finding methods in them. It loads none of them. For one thread at a time. */
final class Program {
    final Hierarchy hierarchy;
    private final Collection<String> names;
    private final List<String> sharedClasses;

    /** The types that some shared class has. */
    private final Set<String> sharedTypes = new HashSet<>();

    private final Map<String, Map<String, Method>> methods = new HashMap<>();
    private final Map<String, Set<String>> supertypes = new HashMap<>();
    private final Map<String, Boolean> immutable = new HashMap<>();
    private @Nullable Index index;

    /**
     * What only a pass over all the class files tells.
     *
     * @param children the classes that name each type as their superclass or interface
     * @param users the classes that mention each of {@link #sharedTypes}
     * @param lambdaTypes the interfaces of all lambdas
     */
    private record Index(
            Map<String, List<String>> children, Map<String, List<String>> users, Set<String> lambdaTypes) {}

    Program(Hierarchy hierarchy, Collection<String> names, List<String> sharedClasses) {
        this.hierarchy = hierarchy;
        this.names = names;
        this.sharedClasses = sharedClasses;
        sharedClasses.forEach(shared -> sharedTypes.addAll(supertypes(shared)));
    }

    /** Whether its code can be followed. */
    boolean isOwn(String type) {
        return !type.equals(Types.PRIMITIVE) && hierarchy.isWoven(type);
    }

    /** Whether it is of a library of loggers or meters. Their code is not followed, since it is configured by reflection. */
    boolean isModelled(String type) {
        return isOwn(type) && (LineCalls.isOfLogging(type) || LineCalls.isMeter(type));
    }

    boolean isShared(String type) {
        return isOwn(type) && hierarchy.isShared(type);
    }

    /** Whether an object that has both types may be a shared one. */
    boolean mayBeShared(String one, String other) {
        return sharedTypes.contains(one)
                && sharedTypes.contains(other)
                && sharedClasses.stream().anyMatch(shared -> isSubtype(shared, one) && isSubtype(shared, other));
    }

    boolean is(String type, int flags) {
        return !Types.isArray(type) && hierarchy.info(type).is(flags);
    }

    /** Whether nothing can be changed through any value of the type. Shared objects and enum constants are only named in a state. */
    boolean isImmutable(String type) {
        Boolean known = immutable.get(type);
        if (known == null) {
            known = !Types.isArray(type) && (isEnum(type) || hierarchy.isImmutable(Types.desc(type)));
            immutable.put(type, known);
        }
        return known;
    }

    /** Whether an object of exactly this class of the application's cannot change, whatever it holds. */
    boolean isFixed(String type) {
        String base = hierarchy.wovenChain(type).getLast().superclass();
        return "java/lang/Enum".equals(base)
                || ((Names.OBJECT.equals(base) || "java/lang/Record".equals(base))
                        && fields(type).stream().allMatch(field -> field.is(ClassFile.ACC_FINAL)));
    }

    boolean isEnum(String type) {
        return isSubtype(type, "java/lang/Enum");
    }

    boolean isSubtype(String type, String ancestor) {
        if (!Types.isArray(type)) {
            return supertypes(type).contains(ancestor);
        }
        return Types.isArray(ancestor)
                ? isSubtype(Types.component(type), Types.component(ancestor))
                : ancestor.equals(Names.OBJECT)
                        || ancestor.equals("java/lang/Cloneable")
                        || ancestor.equals("java/io/Serializable");
    }

    /** The type itself, then its superclasses, and then its interfaces. */
    Set<String> supertypes(String type) {
        Set<String> all = supertypes.get(type);
        if (all == null) {
            all = new LinkedHashSet<>(List.of(type));
            if (!type.equals(Types.PRIMITIVE)) {
                ClassInfo info = hierarchy.info(type);
                if (info.superclass() != null) {
                    all.addAll(supertypes(info.superclass()));
                }
                for (String face : info.interfaces()) {
                    all.addAll(supertypes(face));
                }
            }
            supertypes.put(type, all);
        }
        return all;
    }

    /** The application's classes that can have objects of this type. */
    Set<String> classesOf(String type) {
        Set<String> classes = new LinkedHashSet<>();
        if (isOwn(type) && !is(type, ClassFile.ACC_ABSTRACT)) {
            classes.add(type);
        }
        if (!is(type, ClassFile.ACC_FINAL)) {
            index().children.getOrDefault(type, List.of()).forEach(child -> classes.addAll(classesOf(child)));
        }
        return classes;
    }

    /** Whether some lambda of the application's has this type. */
    boolean hasLambdas(String type) {
        return is(type, ClassFile.ACC_INTERFACE)
                && index().lambdaTypes.stream().anyMatch(face -> isSubtype(face, type));
    }

    /** The classes whose code may use the members of a shared class or of one of its supertypes. */
    List<String> usersOf(String type) {
        return index().users.getOrDefault(type, List.of());
    }

    private Index index() {
        if (index == null) {
            Index made = new Index(new HashMap<>(), new HashMap<>(), new HashSet<>());
            names.stream().filter(name -> !name.startsWith("META-INF/")).forEach(name -> addTo(made, name));
            index = made;
        }
        return index;
    }

    private void addTo(Index made, String name) {
        ClassModel model;
        try {
            model = model(name);
        } catch (IllegalArgumentException _) {
            return; // the JVM cannot load this file either
        }
        List<ClassEntry> parents = new ArrayList<>(model.interfaces());
        model.superclass().ifPresent(parents::add);
        for (ClassEntry parent : parents) {
            made.children
                    .computeIfAbsent(parent.asInternalName(), _ -> new ArrayList<>())
                    .add(name);
        }
        for (PoolEntry entry : model.constantPool()) {
            if (entry instanceof ClassEntry used && sharedTypes.contains(used.asInternalName())) {
                made.users
                        .computeIfAbsent(used.asInternalName(), _ -> new ArrayList<>())
                        .add(name);
            } else if (entry instanceof InvokeDynamicEntry site
                    && site.typeSymbol().returnType().isClassOrInterface()) {
                made.lambdaTypes.add(Names.of(site.typeSymbol().returnType()));
            }
        }
        made.lambdaTypes.remove(Names.OBJECT);
    }

    ClassModel model(String type) {
        return Objects.requireNonNull(hierarchy.wovenModel(type), type);
    }

    /** Whether it is nested and not static, so that it may lead to its maker's object and variables. */
    boolean isInner(String type) {
        return model(type).findAttribute(Attributes.innerClasses()).stream()
                .flatMap(nested -> nested.classes().stream())
                .anyMatch(nested -> nested.innerClass().asInternalName().equals(type)
                        && (nested.flagsMask() & ClassFile.ACC_STATIC) == 0);
    }

    /** The instance fields that the application declares in the class and its superclasses. */
    List<ClassInfo.FieldInfo> fields(String type) {
        return hierarchy.wovenChain(type).stream()
                .flatMap(info -> info.fields().stream())
                .filter(field -> !field.is(ClassFile.ACC_STATIC))
                .toList();
    }

    /** Those that the class itself declares, by signature. None if its code cannot be followed. */
    Map<String, Method> methods(String type) {
        Map<String, Method> declared = methods.get(type);
        if (declared == null) {
            declared = new LinkedHashMap<>();
            if (isOwn(type)) {
                for (var model : model(type).methods()) {
                    Method method = new Method(type, model);
                    declared.put(method.signature(), method);
                }
            }
            methods.put(type, declared);
        }
        return declared;
    }

    /** Those that it declares or inherits, whether or not they are overridden. */
    List<Method> allMethods(String type) {
        return supertypes(type).stream()
                .flatMap(level -> methods(level).values().stream())
                .toList();
    }

    /** The method that an instruction names, or that runs for a class. Null if that is the JDK's, or is missing. */
    @Nullable
    Method find(String type, String name, MethodTypeDesc descriptor) {
        return find(type, name, descriptor, false);
    }

    /** The method that a virtual call runs on an object of exactly this class. */
    @Nullable
    Method select(String type, String name, MethodTypeDesc descriptor) {
        return find(type, name, descriptor, true);
    }

    private @Nullable Method find(String type, String name, MethodTypeDesc descriptor, boolean isVirtual) {
        String signature = name + descriptor.descriptorString();
        String level = type;
        for (;
                isOwn(level);
                level = Objects.requireNonNull(hierarchy.info(level).superclass())) {
            Method method = methods(level).get(signature);
            if (method != null && (!isVirtual || method.isOverridable())) {
                return method;
            }
        }
        if (name.equals(Names.CONSTRUCTOR) || declares(level, name, descriptor)) {
            return null;
        }
        Method best = null;
        for (String face : supertypes(type)) {
            Method method = methods(face).get(signature);
            if (method != null && method.isOverridable() && (best == null || isBetter(method, best))) {
                best = method;
            }
        }
        return best;
    }

    private boolean isBetter(Method method, Method best) {
        return isSubtype(method.owner, best.owner)
                || (best.is(ClassFile.ACC_ABSTRACT) && !isSubtype(best.owner, method.owner));
    }

    /** The nearest supertype that has the method and is not the application's. Null if there is none. */
    @Nullable
    String jdkOwner(String type, String name, MethodTypeDesc descriptor) {
        if (!isOwn(type)) {
            return type;
        }
        return supertypes(type).stream()
                .filter(level -> !isOwn(level) && has(level, name, descriptor))
                .findFirst()
                .orElse(null);
    }

    /** Whether a class of the JDK's, and not one of its interfaces, has the method. */
    private static boolean declares(String jdkClass, String name, MethodTypeDesc descriptor) {
        return jdkMethod(jdkClass, name, descriptor).stream()
                .anyMatch(method -> !method.getDeclaringClass().isInterface());
    }

    private static boolean has(String jdkType, String name, MethodTypeDesc descriptor) {
        return !jdkMethod(jdkType, name, descriptor).isEmpty();
    }

    /** Its declarations in a type of the JDK's and the supertypes of that. */
    static List<java.lang.reflect.Method> jdkMethod(String jdkType, String name, MethodTypeDesc descriptor) {
        List<java.lang.reflect.Method> found = new ArrayList<>();
        Class<?> type = JdkMethods.maybeClass(jdkType);
        if (type != null) {
            found.addAll(List.of(type.getMethods()));
            for (Class<?> level = type; level != null; level = level.getSuperclass()) {
                found.addAll(List.of(level.getDeclaredMethods()));
            }
        }
        found.removeIf(method -> !method.getName().equals(name)
                || (method.getModifiers() & (Modifier.PUBLIC | Modifier.PROTECTED)) == 0
                || !Names.type(method).equals(descriptor));
        return found;
    }
}
