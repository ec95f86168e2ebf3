package dev.weft.weave.rewrite;

import dev.weft.objects.shared.Homes;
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
    private static final Pattern SIGNAL = Pattern.compile("""
            java/util/concurrent/(CountDownLatch|Semaphore|CyclicBarrier|Phaser|Exchanger|CompletableFuture|\
            Concurrent\\w+(Map|Set)|CopyOnWrite\\w+|atomic/\\w+|locks/ReentrantLock)""");
    private static final Set<String> TAKING = Names.words("""
            take takeFirst takeLast poll pollFirst pollLast pollFirstEntry pollLastEntry peek peekFirst peekLast element
            remove removeFirst removeLast pop drainTo removeAll clear getAndSet exchange""");
    private static final Set<String> RECEIVING = Names.words("take poll relaxedPoll drain");
    private static final Set<String> EMPTYING = Names.words("drainTo removeAll clear");
    private static final Set<String> LOOKING =
            Names.words("iterator forEach stream toArray entrySet keySet values removeIf");
    private static final Pattern READER = Pattern.compile(
            "java/io/\\w*(Reader|Input|InputStream)|java/nio/channels/[\\w$]*Channel|java/util/Scanner");
    private static final Pattern KEEPS_ITS_OWN = Pattern.compile("(?i)pool|cache|recycle|hikari");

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
                if (call.typeSymbol().returnType().isPrimitive()) {
                    took(false, isShared(index, call)); // it may give the jobs to a callback
                }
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
                site.hook(isConcurrent(call) ? "madeConcurrent" : "made");
            case InvokeInstruction call when receiver >= 0 -> took(true, isShared(index, call));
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

    /** Whether other threads can fill what the call takes from, whatever its class. Most that a method walks is its own. */
    private boolean isShared(int index, InvokeInstruction call) {
        String name = call.name().stringValue();
        boolean isBulk = LOOKING.contains(name) || EMPTYING.contains(name);
        return receivesRequest(call)
                || (locks()
                        && !READER.matcher(call.owner().asInternalName()).matches()
                        && (!isBulk || site.listing.at(site.operands.producer(index, 0)) instanceof FieldInstruction));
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

    /** Whether it gets a request from a server's socket, or from a library's channel or broker. */
    private boolean receivesRequest(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        return ((name.equals("accept") || name.equals("receive"))
                        && owner.matches("java/(net|nio/channels)/\\w*(Socket|Channel)"))
                || ((RECEIVING.contains(name) || name.startsWith("receive"))
                        && site.owner.hierarchy.isWoven(owner)
                        && !Homes.isApplications(owner));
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
                && (isConcurrent(call)
                        || hierarchy.isSubtype(owner, "java/lang/Runnable")
                        || hierarchy.isSubtype(owner, "java/util/concurrent/Callable"));
    }

    private boolean isConcurrent(InvokeInstruction call) {
        String type = call.owner().asInternalName();
        return type.equals(Names.STRING_BUFFER)
                || ((CONCURRENT_QUEUE.matcher(type).matches()
                                || (SIGNAL.matcher(type).matches() && makesClosures()))
                        && isApplications());
    }

    /** Most atomics and maps are made for the state, in methods that start nothing. */
    private boolean makesClosures() {
        return site.listing.elements.stream()
                .anyMatch(element ->
                        (element instanceof InvokeDynamicInstruction lambda && LambdaSites.target(lambda) != null)
                                || (element instanceof InvokeInstruction call
                                        && TaskSites.spawns(
                                                site.owner.hierarchy,
                                                call.owner().asInternalName(),
                                                call.name().stringValue())));
    }

    private boolean isApplications() {
        return Homes.isApplications(site.owner.info.name());
    }

    private boolean takes(int index, InvokeInstruction call) {
        if (call.opcode() == Opcode.INVOKESTATIC || call.opcode() == Opcode.INVOKESPECIAL) {
            return false;
        }
        if (receivesRequest(call)) {
            return isApplications();
        }
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        if (READER.matcher(owner).matches()) {
            return name.matches("read.*|next.*|lines") && isApplications();
        }
        if (!owner.startsWith("java/util/") || owner.startsWith("java/util/stream/")) {
            return false;
        }
        if (LOOKING.contains(name)) {
            return isApplications() && removes();
        }
        boolean givesJob = (EMPTYING.contains(name) && (locks() || !name.equals("clear")))
                || !(call.typeSymbol().returnType().isPrimitive()
                        || (site.listing.at(site.listing.next(index)) instanceof StackInstruction next
                                && next.opcode() == Opcode.POP));
        return TAKING.contains(name)
                && givesJob
                && (owner.startsWith("java/util/concurrent/")
                        || site.owner.hierarchy.info(owner).isInterface()
                        || locks())
                && (isApplications() || isLibrarysJob(call));
    }

    /** A library's pools and caches keep their own things in queues too, but do not wait for them. */
    private boolean isLibrarysJob(InvokeInstruction call) {
        String name = call.name().stringValue();
        return call.owner().asInternalName().matches(".*(Queue|Deque|List)")
                && name.matches("take.*|poll.*|drainTo|removeFirst")
                && (name.startsWith("take")
                        || !KEEPS_ITS_OWN.matcher(site.owner.info.name()).find());
    }

    /** Whether the method removes from some collection, so that what it looks at may be jobs. */
    private boolean removes() {
        return site.listing.elements.stream()
                .anyMatch(element -> element instanceof InvokeInstruction call
                        && call.owner().asInternalName().startsWith("java/util/")
                        && call.name().stringValue().matches("remove(If|All)?|clear"));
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
