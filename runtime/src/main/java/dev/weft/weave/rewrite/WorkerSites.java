package dev.weft.weave.rewrite;

import dev.weft.weave.code.Names;
import dev.weft.weave.code.Operands;
import dev.weft.weave.hierarchy.ClassInfo.FieldInfo;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.constant.ClassDesc;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Weaves the places where a holder's task may come by another thread's work, for {@code objects.task.Workers}: where a closure is
 * made, where one is called, and where a job is taken from a queue, a mailbox or a server's socket.
 */
final class WorkerSites {
    private static final Pattern FUNCTION =
            Pattern.compile("java/(lang/Runnable|util/concurrent/Callable|util/function/\\w+)");
    private static final Pattern CONCURRENT_QUEUE = Pattern.compile("java/util/concurrent/\\w*(Queue|Deque)");
    private static final Set<String> TAKING = Names.words("""
            take takeFirst takeLast poll pollFirst pollLast pollFirstEntry pollLastEntry peek peekFirst peekLast element
            remove removeFirst removeLast pop drainTo getAndSet exchange""");

    private final WovenMethod site;

    /** The local that has what the instruction in hand takes a job from, or -1. */
    private int receiver = -1;

    private @Nullable Boolean locks;

    WorkerSites(WovenMethod site) {
        this.site = site;
    }

    static boolean callsFunction(Hierarchy hierarchy, Opcode opcode, String owner, String name) {
        return opcode == Opcode.INVOKEINTERFACE
                && (FUNCTION.matcher(owner).matches() || hierarchy.isWoven(owner))
                && hierarchy.isFunction(owner, name);
    }

    /** Whether it is a method of the JDK's that calls the functions that it is given, and keeps none. */
    static boolean callsArguments(WovenMethod site, InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        return call.opcode() != Opcode.INVOKESTATIC
                && call.opcode() != Opcode.INVOKESPECIAL
                && owner.startsWith("java/")
                && !owner.startsWith("java/util/function/")
                && !owner.equals("java/util/Comparator")
                && !site.isNamed(Names.INITIALISER);
    }

    /** Whether this argument of an instance method is a function that may be another thread's. */
    static boolean mayBeForeign(WovenMethod site, int index, InvokeInstruction call, int argument) {
        ClassDesc parameter = call.typeSymbol().parameterType(argument);
        return parameter.isClassOrInterface()
                && FUNCTION.matcher(Names.of(parameter)).matches()
                && mayBeForeign(site, site.operands.producerOfArgument(index, call, argument));
    }

    /** No thread hands work over in a constant, or in a final field of a shared object. */
    private static boolean mayBeForeign(WovenMethod site, int producer) {
        if (site.listing.at(producer) instanceof FieldInstruction read) {
            FieldInfo field = site.owner.hierarchy.field(
                    read.owner().asInternalName(), read.name().stringValue());
            return field == null
                    || !field.is(ClassFile.ACC_FINAL)
                    || !(field.is(ClassFile.ACC_STATIC) || site.owner.hierarchy.isShared(field.owner()));
        }
        return !(site.listing.at(producer) instanceof InvokeDynamicInstruction);
    }

    void before(int index) {
        if (site.listing.at(index) instanceof FieldInstruction read && emptiesMailbox(read)) {
            receiver = site.newLocal(TypeKind.REFERENCE);
            (read.opcode() == Opcode.GETFIELD ? site.code.dup() : site.code.loadConstant("")).astore(receiver);
        }
        if (site.isNamed(Names.INITIALISER) || !(site.listing.at(index) instanceof InvokeInstruction call)) {
            return;
        }
        if (runsOthersTasks(call)) {
            site.code.loadConstant("").dup().iconst_1();
            site.hook("took");
        }
        boolean calls = callsFunction(
                        site.owner.hierarchy,
                        call.opcode(),
                        call.owner().asInternalName(),
                        call.name().stringValue())
                && mayBeForeign(site, site.operands.producer(index, 0));
        if (calls || takes(index, call) || (call.name().equalsString(Names.CONSTRUCTOR) && isNoted(index, call))) {
            int[] slots = site.storeArguments(call.typeSymbol());
            if (calls) {
                site.loadClass(call.owner().asSymbol()).swap();
                site.hook("calling");
                site.code.checkcast(call.owner());
            } else if (call.name().equalsString(Names.CONSTRUCTOR)) {
                site.code.dup();
            } else {
                receiver = site.newLocal(TypeKind.REFERENCE);
                site.code.dup().astore(receiver);
            }
            site.loadArguments(call.typeSymbol(), slots);
        }
    }

    void after(int index) {
        if (site.isNamed(Names.INITIALISER)) {
            return;
        }
        switch (site.listing.at(index)) {
            case InvokeDynamicInstruction lambda
            when isKept(index, lambda) -> {
                site.code.dup();
                site.hook("made");
            }
            case InvokeInstruction call
            when call.name().equalsString(Names.CONSTRUCTOR) && isNoted(index, call) ->
                site.hook(isQueue(call) ? "madeQueue" : "made");
            case InvokeInstruction call
            when receiver >= 0 -> took(!call.typeSymbol().returnType().isPrimitive(), receivesRequest(call) || locks());
            case FieldInstruction _ when receiver >= 0 -> took(true, true);
            case null, default -> {}
        }
    }

    private void took(boolean jobIsOnStack, boolean isShared) {
        (jobIsOnStack ? site.code.dup() : site.code.aload(receiver))
                .aload(receiver)
                .loadConstant(isShared ? 1 : 0);
        site.hook("took");
        receiver = -1;
    }

    /** Whether it reads a field that other threads can fill, and the method leaves null or another collection there. */
    private boolean emptiesMailbox(FieldInstruction read) {
        Hierarchy hierarchy = site.owner.hierarchy;
        if ((read.opcode() != Opcode.GETFIELD && read.opcode() != Opcode.GETSTATIC)
                || !read.typeSymbol().isClassOrInterface()
                || site.isNamed(Names.INITIALISER)
                || !isApplications()) {
            return false;
        }
        FieldInfo field =
                hierarchy.field(read.owner().asInternalName(), read.name().stringValue());
        if (field == null || field.is(ClassFile.ACC_FINAL) || (field.isState() && hierarchy.isShared(field.owner()))) {
            return false;
        }
        return (field.is(ClassFile.ACC_VOLATILE) || locks())
                && IntStream.range(0, site.listing.size())
                        .anyMatch(i -> site.listing.at(i) instanceof FieldInstruction write
                                && (write.opcode() == Opcode.PUTFIELD || write.opcode() == Opcode.PUTSTATIC)
                                && write.name().equals(read.name())
                                && ((site.listing.at(site.listing.previous(i)) instanceof Instruction value
                                                && value.opcode() == Opcode.ACONST_NULL)
                                        || hierarchy.isSubtype(Names.of(field.type()), "java/util/Collection")));
    }

    /** They run whatever a pool has, even a stream whose functions were attached before it turned parallel. */
    private boolean runsOthersTasks(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        return switch (call.name().stringValue()) {
            case "helpQuiesce" -> site.owner.hierarchy.isSubtype(owner, "java/util/concurrent/ForkJoinTask");
            case "awaitQuiescence" -> site.owner.hierarchy.isSubtype(owner, "java/util/concurrent/ForkJoinPool");
            default -> false;
        };
    }

    private static boolean receivesRequest(InvokeInstruction call) {
        return call.name().stringValue().matches("accept|receive")
                && call.owner().asInternalName().matches("java/(net|nio/channels)/\\w*(Socket|Channel)");
    }

    /** Whether it makes a lambda, and does not just give it to a method of the JDK's that calls it at once. */
    private boolean isKept(int index, InvokeDynamicInstruction lambda) {
        Operands.Value made = site.operands.output(index);
        return LambdaSites.target(lambda) != null
                && (made == null
                        || made.isLost()
                        || !made.consumers.stream()
                                .allMatch(consumer -> site.listing.at(consumer) instanceof InvokeInstruction call
                                        && call.owner().asInternalName().matches("java/util/(\\w*Map|Optional\\w*)")
                                        && !call.name().stringValue().startsWith("put")));
    }

    /** For the call of a constructor. */
    private boolean isNoted(int index, InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        Hierarchy hierarchy = site.owner.hierarchy;
        return !site.operands.input(index, 0).isThis
                && (isQueue(call)
                        || hierarchy.isSubtype(owner, "java/lang/Runnable")
                        || hierarchy.isSubtype(owner, "java/util/concurrent/Callable"));
    }

    private boolean isQueue(InvokeInstruction call) {
        return CONCURRENT_QUEUE.matcher(call.owner().asInternalName()).matches() && isApplications();
    }

    /** A library's queues are mostly pools of buffers or connections. Its workers run closures, which are checked. */
    private boolean isApplications() {
        return site.owner.hierarchy.isBesideShared(site.owner.info.name());
    }

    private boolean takes(int index, InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        if (receivesRequest(call)) {
            return call.opcode() != Opcode.INVOKESPECIAL && isApplications();
        }
        boolean givesJob = name.equals("drainTo")
                || !(call.typeSymbol().returnType().isPrimitive()
                        || (site.listing.at(site.listing.next(index)) instanceof StackInstruction next
                                && next.opcode() == Opcode.POP));
        return TAKING.contains(name)
                && givesJob
                && call.opcode() != Opcode.INVOKESTATIC
                && call.opcode() != Opcode.INVOKESPECIAL
                && owner.startsWith("java/util/")
                && !owner.startsWith("java/util/stream/")
                && (owner.startsWith("java/util/concurrent/")
                        || site.owner.hierarchy.info(owner).isInterface()
                        || locks())
                && isApplications();
    }

    /** Whether the method takes a lock that is no shared object's monitor, as a hand-made queue does. */
    private boolean locks() {
        if (locks == null) {
            locks = takesLock();
        }
        return locks;
    }

    private boolean takesLock() {
        return (site.is(ClassFile.ACC_SYNCHRONIZED) && !site.owner.shared)
                || site.listing.elements.stream()
                        .anyMatch(element -> element instanceof MonitorInstruction
                                || (element instanceof InvokeInstruction call
                                        && call.owner().asInternalName().startsWith("java/util/concurrent/locks/")));
    }
}
