package dev.weft.weave;

import dev.weft.objects.Statics;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Tells the runtime which mutable values one method takes from statics or puts in them, since they may be, or lead to,
 * parts of an object's state. Of a static map that is used by key, only what goes in or comes out counts.
 */
final class StaticSites {
    private static final Set<String> FINDERS = Names.words("get getOrDefault getIfPresent getUnchecked remove");
    private static final Set<String> KEEPERS = Names.words("put putIfAbsent computeIfAbsent");

    /** The JDK's maps, and Caffeine's and Guava's caches. */
    private static final String TABLES =
            "java/util/[\\w/]*Map|com/(github/benmanes/caffeine|google/common)/cache/(Loading)?Cache";

    /** {@code last} is the local that spares a loop telling of one value again and again. */
    private record Site(String hook, String name, int last) {}

    private final MethodWeaver site;
    private final Map<Integer, Site> sites = new HashMap<>();
    private final Map<String, Integer> locals = new HashMap<>();

    /** Writes the start of the method. */
    StaticSites(MethodWeaver site) {
        this.site = site;
        for (int i = 0; !site.isNamed(Names.INITIALISER) && i < site.listing.size(); i++) {
            if (site.listing.at(i) instanceof InvokeInstruction call
                    && call.owner().name().equalsString("java/lang/System")
                    && call.name().equalsString("getProperties")) {
                sites.put(i, site("reaching", "the system properties"));
            } else if (site.listing.at(i) instanceof FieldInstruction access && mayLeadToState(i, access)) {
                String name = "the static " + Names.dotted(access.owner().asInternalName()) + "."
                        + access.name().stringValue();
                int call = access.opcode() == Opcode.GETSTATIC ? keyedCall(i) : -1;
                sites.put(i, site(call < 0 ? "reaching" : "reachingTable", name));
                if (call >= 0) {
                    sites.put(call, site("reachingEntry", name));
                }
            }
        }
    }

    private boolean mayLeadToState(int index, FieldInstruction access) {
        return (access.opcode() == Opcode.GETSTATIC || access.opcode() == Opcode.PUTSTATIC)
                && !site.owner.hierarchy.isImmutable(access.typeSymbol())
                && site.owner.hierarchy.isWoven(access.owner().asInternalName())
                && site.owner.purity.exposes(access)
                && !(access.typeSymbol().isClassOrInterface()
                        && Statics.isLogger(Names.dotted(Names.of(access.typeSymbol()))))
                && (access.opcode() == Opcode.PUTSTATIC || Glance.of(site, index) == Glance.Verdict.MAY_CHANGE);
    }

    /** The call that is the value's only use, if that is a map's method for one key; otherwise -1. */
    private int keyedCall(int read) {
        Operands.Value value = site.operands.output(read);
        int user = value == null || value.lost || value.consumers.size() != 1 ? -1 : value.consumers.getFirst();
        return site.listing.at(user) instanceof InvokeInstruction call
                        && call.opcode() != Opcode.INVOKESTATIC
                        && site.operands.input(user, 0) == value
                        && call.owner().asInternalName().matches(TABLES)
                        && call.typeSymbol().parameterCount() > 0
                        && (!call.typeSymbol().returnType().isPrimitive()
                                || call.name().equalsString("put"))
                        && (!keeps(call) || call.typeSymbol().parameterCount() == 2)
                        && (FINDERS.contains(call.name().stringValue()) || keeps(call))
                ? user
                : -1;
    }

    private static boolean keeps(InvokeInstruction call) {
        return KEEPERS.contains(call.name().stringValue());
    }

    private Site site(String hook, String name) {
        return new Site(hook, name, locals.computeIfAbsent(hook + name, _ -> {
            int local = site.newLocal(TypeKind.REFERENCE);
            site.code.aconst_null().astore(local);
            return local;
        }));
    }

    void before(int index) {
        Site here = sites.get(index);
        if (here == null) {
            return;
        }
        if (site.listing.at(index) instanceof InvokeInstruction call && keeps(call)) {
            site.code.swap();
            tell(here);
            site.code.swap();
            if (call.name().stringValue().startsWith("put")) {
                tell(here);
            }
        } else if (isPut(index)) {
            tell(here);
        }
    }

    void after(int index) {
        Site here = sites.get(index);
        if (here != null && !isPut(index) && site.operands.output(index) != null) {
            tell(here);
        }
    }

    private boolean isPut(int index) {
        return site.listing.at(index) instanceof FieldInstruction access && access.opcode() == Opcode.PUTSTATIC;
    }

    /** Of the value on top of the stack, which stays there. */
    private void tell(Site here) {
        site.code.dup().aload(here.last).loadConstant(here.name);
        site.hook(here.hook);
        site.code.astore(here.last);
    }
}
