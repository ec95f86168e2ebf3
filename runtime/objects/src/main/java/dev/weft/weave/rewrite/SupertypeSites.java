package dev.weft.weave.rewrite;

import dev.weft.objects.barrier.SemaphorePermits;
import dev.weft.weave.analysis.Substitutions;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Weaves a call on an interface or an abstract class that may stand for a lock, a semaphore or another class of the JDK's whose calls get
 * code of their own. Only the receiver can tell, so the call becomes
 * {@code receiver instanceof Lock lock ? bridge(lock) : the call itself}. The bridge calls the method by the JDK's type.
 */
final class SupertypeSites {
    private static final String LOCK = "java/util/concurrent/locks/Lock";

    private SupertypeSites() {}

    /**
     * Whether the receiver may be a lock or a semaphore. Only a reference to such a method gets a bridge, since a value names its
     * bridge, and a process of 0.5.0 cannot read it then.
     */
    static boolean mayLock(Hierarchy hierarchy, Opcode opcode, String owner, String name, MethodTypeDesc type) {
        return opcode == Opcode.INVOKEINTERFACE
                && hiddenOwners(hierarchy, opcode, owner, name, type).stream()
                        .anyMatch(jdk ->
                                jdk.startsWith("java/util/concurrent/locks/") || jdk.equals(PermitSites.SEMAPHORE));
    }

    /** The JDK's types that the receiver may have besides the named one, and that would change how the call is woven. */
    private static List<String> hiddenOwners(
            Hierarchy hierarchy, Opcode opcode, String owner, String name, MethodTypeDesc type) {
        if (opcode == Opcode.INVOKEVIRTUAL) {
            return Substitutions.receiversOf(name, type).contains(LOCK) && isLeftToSubclasses(hierarchy, owner, name)
                    ? List.of(LOCK)
                    : List.of();
        }
        // A future cannot inherit its get as a supplier's, since that throws no checked exception.
        if (opcode != Opcode.INVOKEINTERFACE || owner.equals("java/util/function/Supplier")) {
            return List.of();
        }
        List<String> owners = new ArrayList<>(Substitutions.receiversOf(name, type));
        if (SemaphorePermits.movesPermits(name, type.descriptorString())) {
            owners.add(PermitSites.SEMAPHORE);
        }
        return owners.stream().anyMatch(jdk -> hierarchy.isSubtype(owner, jdk)) ? List.of() : owners;
    }

    /** Whether the method is abstract in a class that is no lock itself. */
    private static boolean isLeftToSubclasses(Hierarchy hierarchy, String type, String method) {
        return hierarchy.wovenChain(type).stream()
                        .anyMatch(info -> info.abstractMethods().contains(method))
                && !hierarchy.isShareable(type)
                && !hierarchy.isSubtype(type, LOCK);
    }

    /** Comes before all other code for the call. Returns the label to bind after all that, if there is one. */
    static @Nullable Label divert(WovenMethod site, int index) {
        // An interface from before Java 8 can have no bridge, and has no code but for its constants.
        if (!(site.listing.at(index) instanceof InvokeInstruction call)
                || (site.owner.info.isInterface() && site.owner.model.majorVersion() < ClassFile.JAVA_8_VERSION)) {
            return null;
        }
        Hierarchy hierarchy = site.owner.hierarchy;
        String name = call.name().stringValue();
        MethodTypeDesc type = call.typeSymbol();
        List<String> owners =
                hiddenOwners(hierarchy, call.opcode(), call.owner().asInternalName(), name, type);
        if (owners.isEmpty()) {
            return null;
        }
        Label done = site.code.newLabel();
        int[] slots = site.storeArguments(type);
        for (String owner : owners) {
            ClassDesc jdk = ClassDesc.ofInternalName(owner);
            var kind = hierarchy.info(owner).isInterface()
                    ? DirectMethodHandleDesc.Kind.INTERFACE_VIRTUAL
                    : DirectMethodHandleDesc.Kind.VIRTUAL;
            DirectMethodHandleDesc target = MethodHandleDesc.ofMethod(kind, jdk, name, type);
            DirectMethodHandleDesc bridge = site.owner.lambdas.bridgeTo(target, target.invocationType());
            Label other = site.code.newLabel();
            site.code.dup().instanceOf(jdk).ifeq(other).checkcast(jdk);
            site.loadArguments(type, slots);
            site.code.invokestatic(
                    bridge.owner(), bridge.methodName(), bridge.invocationType(), bridge.isOwnerInterface());
            site.code.goto_(done).labelBinding(other);
        }
        site.loadArguments(type, slots);
        return done;
    }
}
