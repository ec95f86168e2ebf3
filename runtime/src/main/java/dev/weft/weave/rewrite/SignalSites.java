package dev.weft.weave.rewrite;

import dev.weft.weave.analysis.JdkEffects;
import dev.weft.weave.analysis.PrivateLocals;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo.FieldInfo;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Weaves the places where one method may tell another thread or the outside that it went on, which needs a lock, a
 * volatile field, a concurrent class or I/O. The releases of locks are woven elsewhere.
 */
final class SignalSites {
    private static final Pattern CONCURRENT = Pattern.compile("java/util/concurrent/(atomic/Atomic\\w+|"
            + "(?!TimeUnit|ThreadLocalRandom|Executors|Callable|ThreadFactory|\\w*Exception)[\\w$]+)");
    private static final Pattern OUTPUT = Pattern.compile("""
            java/io/(\\w*(OutputStream|Writer|PrintStream|DataOutput|Closeable)|File|RandomAccessFile|Console)|\
            java/nio/channels/.*|java/nio/file/Files|java/net/(\\w*Socket|\\w*Connection|URL|http/(HttpClient|WebSocket))|\
            java/sql/(Connection|\\w*Statement)|com/sun/net/httpserver/HttpExchange|java/lang/(IO|ProcessBuilder|System\\$Logger)|\
            java/util/logging/Logger""");

    private static final Set<String> THREAD_SIGNALS = Names.words("unpark interrupt start startVirtualThread");

    private final WovenMethod site;

    SignalSites(WovenMethod site) {
        this.site = site;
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

    private void call(int index, InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        if (name.equals(Names.CONSTRUCTOR)
                || name.startsWith("is")
                || (name.startsWith("get") && !name.startsWith("getAnd"))) {
            return;
        }
        boolean output = OUTPUT.matcher(owner).matches();
        boolean isStatic = call.opcode() == Opcode.INVOKESTATIC;
        if ((THREAD_SIGNALS.contains(name) && owner.matches("java/lang/Thread.*|.*/LockSupport"))
                || (output && isStatic)
                || site.owner.purity.isNative(owner, name)) {
            site.code.aconst_null();
            site.hook("publishing");
        } else if (!isStatic
                && (output
                        || (isContainer(owner)
                                && JdkEffects.changesReceiver(name)
                                && !site.locals.isPrivate(index, 0)))) {
            int[] slots = site.storeArguments(call.typeSymbol());
            site.code.dup();
            site.hook("publishing");
            site.loadArguments(call.typeSymbol(), slots);
        }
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
        if (field == null || isState(access) || site.isNamed(Names.CONSTRUCTOR)) {
            return;
        }
        if (field.is(ClassFile.ACC_VOLATILE)) {
            site.code.aconst_null();
            site.hook("publishing");
        }
    }

    private boolean isState(FieldInstruction access) {
        FieldInfo field = field(access);
        return field != null && field.isState() && site.owner.hierarchy.isShareable(field.owner());
    }

    private @Nullable FieldInfo field(FieldInstruction access) {
        String owner = access.owner().asInternalName();
        return site.owner.hierarchy.isWoven(owner)
                ? site.owner.hierarchy.field(owner, access.name().stringValue())
                : null;
    }
}
