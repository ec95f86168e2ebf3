package dev.weft.weave.rewrite;

import dev.weft.weave.analysis.HandOvers;
import dev.weft.weave.analysis.JdkEffects;
import dev.weft.weave.analysis.PrivateLocals;
import dev.weft.weave.analysis.Purity;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo.FieldInfo;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.MethodTypeDesc;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Weaves the places where one method may tell another thread or the outside that it went on: a static, a volatile field, a
 * concurrent class, and any call that {@link Purity} does not know to be harmless. The releases of locks are woven elsewhere.
 */
final class SignalSites {
    private static final Pattern CONCURRENT = Pattern.compile("java/util/concurrent/(atomic/\\w+|locks/StampedLock|"
            + "(?!TimeUnit|ThreadLocalRandom|Executors|Callable|ThreadFactory|\\w*Exception)[\\w$]+)");

    /** The object may lead outside, or only to memory. */
    private static final Pattern OUTPUT = Pattern.compile("java/(io/\\w+|lang/(Appendable|AutoCloseable))");

    private static final Pattern TAKES_OUTPUT =
            Pattern.compile("\\(.*Ljava/io/\\w*(OutputStream|Writer|PrintStream);.*\\).*");

    /** These leave the JDK's plain classes, and tell nobody anything. */
    private static final Pattern SILENT = Pattern.compile("""
            java/lang/(\\w*ThreadLocal|ScopedValue.*|ref/\\w+)\\..*|java/lang/Thread.*\\.(get|is|of|name|daemon|<init>|unstarted).*|\
            java/nio/(\\w*Buffer|ByteOrder)\\..*|java/security/MessageDigest\\..*|java/util/stream/.*|.*\\.parallel\\w*|\
            java/io/(String|CharArray|ByteArray|Buffered|InputStreamReader)\\w*\\.<init>""");

    /** These wait, take input, or hand work to a thread that is then a task too. */
    private static final Pattern HANDS_ON = Pattern.compile("""
            java/util/concurrent/(\\w*(Executor|Executors|Service|Future|Stage|Task|Action|Pool|Completer|Scope))\\.\
            (?!complete|obtrude|cancel).*|java/(io|nio)/.*\\.(read.*|skip|available|lines|exists)""");

    /** These signal, and no other part of the weaver has a hook for them. */
    private static final Pattern ONLY_SIGNALS = Pattern.compile(
            "java/util/concurrent/(Phaser|Exchanger|CyclicBarrier|locks/StampedLock|\\w*Future)|java/lang/AutoCloseable");

    /** These take what another thread has sent. */
    private static final Pattern RECEIVES =
            Pattern.compile("(take|poll|drain|acquire|tryAcquire|remove|pop|peek|await).*|get|join");

    private final WovenMethod site;

    SignalSites(WovenMethod site) {
        this.site = site;
    }

    /** Whether a method reference must go through a bridge, so that its call is woven. */
    static boolean isWoven(String owner, String name) {
        return ONLY_SIGNALS.matcher(owner).matches() && signals(owner, name);
    }

    /** Writes what goes before this instruction. */
    void before(int index) {
        if (site.isNamed(Names.INITIALISER) || !site.initialised) {
            return;
        }
        switch (site.listing.at(index)) {
            case InvokeInstruction call -> call(index, call);
            case FieldInstruction access
            when access.opcode() == Opcode.PUTFIELD || access.opcode() == Opcode.PUTSTATIC -> put(access);
            case null, default -> {}
        }
    }

    /** Writes what goes after it. */
    void after(int index) {
        if (makesABuffer(index)) {
            site.hook("madeBuffer");
        }
    }

    private boolean makesABuffer(int index) {
        return site.listing.at(index) instanceof InvokeInstruction call
                && call.name().equalsString(Names.CONSTRUCTOR)
                && call.owner().name().equalsString("java/lang/StringBuffer")
                && !site.isNamed(Names.INITIALISER)
                && site.initialised;
    }

    private void call(int index, InvokeInstruction call) {
        if (makesABuffer(index)) {
            int[] slots = site.storeArguments(call.typeSymbol());
            site.code.dup();
            site.loadArguments(call.typeSymbol(), slots);
            return;
        }
        String name = call.name().stringValue();
        String named = call.owner().asInternalName();
        boolean constructs = name.equals(Names.CONSTRUCTOR);
        String owner = !site.owner.hierarchy.isWoven(named)
                ? named
                : constructs ? null : site.owner.hierarchy.unwovenOwner(named, name);
        if (owner == null || SILENT.matcher(owner + "." + name).matches()) {
            return;
        }
        boolean hasReceiver = !constructs && call.opcode() != Opcode.INVOKESTATIC;
        if (hasReceiver && JdkEffects.isAccessor(owner) && showTarget(call, owner, name)) {
            return;
        }
        if (hasReceiver && owner.equals("java/lang/StringBuffer")) {
            if (signals(owner, name) && !site.locals.isPrivate(index, 0)) {
                showReceiver(call, "appending");
            }
            return;
        }
        boolean isContainer = hasReceiver && isContainer(owner);
        if (HANDS_ON.matcher(owner + "." + name).matches()
                || HandOvers.spawns(site.owner.hierarchy, owner, name, call.typeSymbol())) {
            site.hook("pausing");
        } else if (TAKES_OUTPUT.matcher(call.type().stringValue()).matches() && !constructs) {
            site.code.aconst_null();
            site.hook("publishing");
        } else if (isContainer
                ? signals(owner, name) && !site.locals.isPrivate(index, 0)
                : hasReceiver && OUTPUT.matcher(owner).matches()) {
            boolean maySend = isContainer && (!RECEIVES.matcher(name).matches() || owner.endsWith("/CyclicBarrier"));
            showReceiver(call, owner.endsWith("/StampedLock") ? "usingStamps" : maySend ? "sending" : "publishing");
        } else if (!isContainer
                && site.owner.purity.exposes(owner, name, call.typeSymbol())
                && !CallSites.blocks(owner, name)) {
            site.code.aconst_null();
            site.hook(name.equals("unpark") || name.equals("interrupt") ? "sending" : "publishing");
        }
    }

    /** A field updater or the like signals in its first argument. False if this call has no such target. */
    private boolean showTarget(InvokeInstruction call, String owner, String name) {
        MethodTypeDesc type = call.typeSymbol();
        if (name.startsWith("get") && !name.startsWith("getAnd")) {
            return true;
        }
        if (type.parameterCount() == 0 || !JdkEffects.changesArgument(owner, name, type, 0)) {
            return false;
        }
        int[] slots = site.storeArguments(type);
        site.code.aload(slots[0]);
        site.hook("publishingIn");
        site.loadArguments(type, slots);
        return true;
    }

    private static boolean signals(String container, String method) {
        return JdkEffects.changesReceiver(method) || container.endsWith("/CyclicBarrier");
    }

    private void showReceiver(InvokeInstruction call, String hook) {
        int[] slots = site.storeArguments(call.typeSymbol());
        site.code.dup();
        site.hook(hook);
        site.loadArguments(call.typeSymbol(), slots);
    }

    /** Whether a value of this type may be concurrent. */
    private static boolean isContainer(String type) {
        return CONCURRENT.matcher(type).matches()
                || (type.startsWith("java/util/")
                        && JdkEffects.isChangeable(type)
                        && !PrivateLocals.isPlainCollection(type));
    }

    private void put(FieldInstruction access) {
        FieldInfo field = field(access);
        if (field == null || field.is(ClassFile.ACC_SYNTHETIC)) {
            return;
        }
        if (access.opcode() == Opcode.PUTSTATIC) {
            site.code.aconst_null();
            site.hook(field.is(ClassFile.ACC_VOLATILE) ? "sending" : "publishing");
        } else if (field.is(ClassFile.ACC_VOLATILE) && !site.isNamed(Names.CONSTRUCTOR)) {
            if (TypeKind.from(access.typeSymbol()).slotSize() == 2) {
                site.code.dup2_x1().pop2().dup_x2();
            } else {
                site.code.dup2().pop();
            }
            if (!field.isState() && site.owner.hierarchy.isShareable(field.owner())) {
                site.code.pop().aconst_null(); // no reader's save would follow a transient field
            }
            site.hook("publishingIn");
        }
    }

    private @Nullable FieldInfo field(FieldInstruction access) {
        String owner = access.owner().asInternalName();
        return site.owner.hierarchy.isWoven(owner)
                ? site.owner.hierarchy.field(owner, access.name().stringValue())
                : null;
    }
}
