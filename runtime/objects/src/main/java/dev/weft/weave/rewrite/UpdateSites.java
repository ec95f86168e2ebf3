package dev.weft.weave.rewrite;

import dev.weft.weave.analysis.JdkEffects;
import dev.weft.weave.code.Names;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Brackets the JDK's methods that run the application's code midway: its updates, so that no snapshot finds one half done, and
 * the waits in which a pool's thread helps with other threads' tasks.
 */
final class UpdateSites {
    private static final Set<String> STATIC_BULK = Names.words("sort parallelSort replaceAll addAll");
    private static final Pattern CONTAINER =
            Pattern.compile("java/util/.*(Collection|List|Set|Map|Queue|Deque|View|Vector|Stack|Hashtable|Properties)");
    private static final Pattern CALLS_BACK = Pattern.compile("Ljava/util/(function/\\w+|Comparator|Collection|Map);");
    private static final Set<String> OF_MAPS = Names.words("compute computeIfAbsent computeIfPresent merge");
    private static final Set<String> SWEEPS = Names.words("removeAll retainAll");
    private static final Set<String> VISITS = Names.words("removeIf replaceAll");

    private static final String HELPING = "helping";
    private static final Set<String> MAY_HELP = Names.words("""
            get join quietlyJoin quietlyJoinUninterruptibly invoke invokeAll invokeAllUninterruptibly
            invokeAny helpQuiesce awaitQuiescence awaitTermination close""");

    private record Bracket(String hook, int begun, Label start, Label end, Label handler) {}

    private final WovenMethod site;
    private final Map<Integer, Bracket> brackets = new HashMap<>();

    /** Comes before the method's own handlers are written. */
    UpdateSites(WovenMethod site) {
        this.site = site;
        for (int i = 0; i < site.listing.size(); i++) {
            String hook = site.listing.at(i) instanceof InvokeInstruction call
                    ? (SortSites.applies(site, i, call) ? "sorting" : hookFor(call))
                    : null;
            if (hook != null && (hook.equals(HELPING) || !site.locals.isPrivate(i, 0))) {
                Bracket bracket = new Bracket(
                        hook,
                        site.newLocal(TypeKind.REFERENCE),
                        site.code.newLabel(),
                        site.code.newLabel(),
                        site.code.newLabel());
                site.code.exceptionCatchAll(bracket.start, bracket.end, bracket.handler);
                brackets.put(i, bracket);
            }
        }
    }

    private @Nullable String hookFor(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        if (MAY_HELP.contains(name) && mayBeForkJoin(owner)) {
            return HELPING;
        }
        if (call.opcode() == Opcode.INVOKESTATIC) {
            boolean ofObjects = call.typeSymbol().parameterCount() > 0
                    && call.typeSymbol().parameterType(0).descriptorString().contains("L");
            return ofObjects && Names.matches(owner, "java/util/\\w+") && STATIC_BULK.contains(name)
                    ? "updating"
                    : null;
        }
        String jdk = name.equals(Names.CONSTRUCTOR) ? null : jdkOwner(call);
        if (jdk == null || !JdkEffects.isChangeable(jdk) || !JdkEffects.changesReceiver(name)) {
            return null;
        }
        if (OF_MAPS.contains(name)) {
            return "updatingEntry";
        }
        if (SWEEPS.contains(name) && CONTAINER.matcher(jdk).matches()) {
            return "sweeping";
        }
        if (VISITS.contains(name) && CONTAINER.matcher(jdk).matches()) {
            return "visitingElements";
        }
        // Any change that can run the application's code may be midway then, unless it is known not to be.
        if (CONTAINER.matcher(jdk).matches()
                && call.typeSymbol().parameterList().stream()
                        .anyMatch(type ->
                                CALLS_BACK.matcher(type.descriptorString()).matches())) {
            return "updating";
        }
        boolean waits =
                name.equals("take") || (name.equals("poll") && call.typeSymbol().parameterCount() > 0);
        return !Names.matches(jdk, ".*(Queue|BlockingDeque|/Collection|/Iterator)")
                ? null
                : waits ? "takingFromHeap" : "updatingHeap";
    }

    /** The class of the JDK's whose method the call may run. */
    private @Nullable String jdkOwner(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        if (!site.owner.hierarchy.isWoven(owner)) {
            return owner;
        }
        String inherited = site.owner.hierarchy.unwovenOwner(owner, name);
        return inherited == null && call.opcode() == Opcode.INVOKEINTERFACE
                ? JdkEffects.mayInherit(name, call.typeSymbol())
                : inherited;
    }

    private boolean mayBeForkJoin(String type) {
        if (type.startsWith("java/") && !type.startsWith("java/util/concurrent/")) {
            return false; // this spares reading its class file
        }
        return type.equals("java/util/concurrent/Future")
                || type.equals("java/util/concurrent/ExecutorService")
                || site.owner.hierarchy.isSubtype(type, "java/util/concurrent/ForkJoinTask")
                || site.owner.hierarchy.isSubtype(type, "java/util/concurrent/ForkJoinPool");
    }

    void before(int index) {
        Bracket bracket = brackets.get(index);
        if (bracket != null && site.listing.at(index) instanceof InvokeInstruction call) {
            int[] slots = site.storeArguments(call.typeSymbol());
            if (call.opcode() != Opcode.INVOKESTATIC) {
                site.code.dup();
            } else if (bracket.hook.equals(HELPING)) {
                site.code.aconst_null();
            } else {
                site.code.aload(slots[0]);
            }
            site.hook(bracket.hook);
            site.code.astore(bracket.begun);
            site.loadArguments(call.typeSymbol(), slots);
            site.code.labelBinding(bracket.start);
        }
    }

    /** The handler lies in line, so that it is within all of the method's own ranges that the call is in. */
    void after(int index) {
        Bracket bracket = brackets.get(index);
        if (bracket != null) {
            Label done = site.code.newLabel();
            site.code.labelBinding(bracket.end).goto_(done).labelBinding(bracket.handler);
            end(bracket, true);
            site.code.athrow().labelBinding(done);
            end(bracket, false);
        }
    }

    /** If the call has thrown, that is on the stack. An interrupt ends only a wait, which leaves the container whole. */
    private void end(Bracket bracket, boolean threw) {
        if (bracket.hook.equals(HELPING)) {
            site.code.aload(bracket.begun);
            site.hook("helped");
            return;
        }
        if (threw) {
            site.code.dup().instanceOf(Names.desc(InterruptedException.class));
        } else {
            site.code.iconst_1();
        }
        site.code.aload(bracket.begun).swap();
        site.hook("updated");
    }
}
