package dev.weft.weave;

import dev.weft.objects.Statics;
import dev.weft.objects.Use;
import dev.weft.weave.ClassInfo.FieldInfo;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.constant.MethodTypeDesc;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Weaves the places where one method may tell another thread or the outside that it went on, or may hand another thread
 * a value. Both need a lock, a volatile field, a concurrent class or I/O. The releases of locks are woven elsewhere.
 */
final class SignalSites {
    /** The call on the logger is the signal. Below it, values go to a thread that only prints them. */
    private static final List<String> LOGGING =
            List.of("ch/qos/logback/", "org/slf4j/", "org/apache/logging/", "org/apache/log4j/");

    private static final Pattern CONCURRENT = Pattern.compile("java/util/concurrent/(atomic/Atomic\\w+|"
            + "(?!TimeUnit|ThreadLocalRandom|Executors|Callable|ThreadFactory|\\w*Exception)[\\w$]+)");
    private static final Pattern COLLECTION =
            Pattern.compile("java/util/\\w*(Collection|List|Set|Map|Queue|Deque|Vector|Stack|Hashtable)");
    private static final Pattern OUTPUT = Pattern.compile("""
            java/io/(\\w*(OutputStream|Writer|PrintStream|DataOutput|Closeable)|File|RandomAccessFile|Console)|\
            java/nio/channels/.*|java/nio/file/Files|java/net/(\\w*Socket|\\w*Connection|URL|http/(HttpClient|WebSocket))|\
            java/sql/(Connection|\\w*Statement)|com/sun/net/httpserver/HttpExchange|java/lang/(IO|ProcessBuilder)""");

    private static final Set<String> KEEPERS = Names.words("""
            add addAll addFirst addLast offer offerFirst offerLast push put putAll putFirst putLast putIfAbsent replace
            merge transfer tryTransfer set lazySet setRelease getAndSet compareAndSet exchange complete submit""");
    private static final Set<String> CHANGERS = Names.words("remove clear poll compute computeIfPresent");
    private static final Set<String> THREAD_SIGNALS = Names.words("unpark interrupt start startVirtualThread");

    private final MethodWeaver site;
    private final StoreSites stores;
    private final boolean woven;

    /** Whether the method takes a lock that threads of one process can meet at. */
    private final boolean locks;

    /** The values that come straight from the state of {@code this}. A change to one is a write, and no signal. */
    private final Set<Operands.Value> own = Collections.newSetFromMap(new IdentityHashMap<>());

    SignalSites(MethodWeaver site) {
        this.site = site;
        this.woven = !site.isNamed(Names.INITIALISER) && LOGGING.stream().noneMatch(site.owner.info.name()::startsWith);
        boolean locking = site.is(ClassFile.ACC_SYNCHRONIZED) && !MonitorSites.locksShareable(site.owner, site.method);
        for (int i = 0; i < site.listing.size(); i++) {
            switch (site.listing.at(i)) {
                case MonitorInstruction _ -> locking = true;
                case InvokeInstruction call -> locking |= call.name().equalsString("unlock");
                case FieldInstruction access
                when access.opcode() == Opcode.GETFIELD && isState(access) -> own.add(site.operands.output(i));
                case null, default -> {}
            }
        }
        this.locks = locking;
        this.stores = new StoreSites(site, locking);
    }

    /** Writes what goes before this instruction. */
    void before(int index) {
        if (!woven || !site.initialised) {
            return;
        }
        switch (site.listing.at(index)) {
            case InvokeInstruction call -> call(index, call);
            case FieldInstruction access
            when access.opcode() == Opcode.PUTFIELD || access.opcode() == Opcode.PUTSTATIC -> put(index, access);
            case ArrayStoreInstruction store -> element(index, store);
            case null, default -> {}
        }
    }

    private void element(int index, ArrayStoreInstruction store) {
        if (store.typeKind() == TypeKind.REFERENCE && locks && !isOwn(index) && mayBePart(index, 2)) {
            int value = site.newLocal(TypeKind.REFERENCE);
            site.code.astore(value).dup2().pop().aload(value);
            site.hook("storing");
            site.code.aload(value);
        }
        stores.element(index, store);
    }

    private void call(int index, InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        stores.call(call);
        if (name.equals(Names.CONSTRUCTOR)
                || name.startsWith("is")
                || (name.startsWith("get") && !name.startsWith("getAnd"))) {
            return;
        }
        boolean concurrent = CONCURRENT.matcher(owner).matches();
        boolean container = concurrent || COLLECTION.matcher(owner).matches();
        boolean signals = concurrent
                ? !Use.onlyReads(name) && !Use.givesView(name) && !name.equals("computeIfAbsent")
                : container
                        ? KEEPERS.contains(name) || CHANGERS.contains(name)
                        : OUTPUT.matcher(owner).matches() || Statics.isLogger(Names.dotted(owner));
        if ((THREAD_SIGNALS.contains(name) && owner.matches("java/lang/Thread.*|.*/LockSupport"))
                || (signals && call.opcode() == Opcode.INVOKESTATIC && !container)
                || site.owner.purity.isNative(owner, name)) {
            site.code.aconst_null();
            site.hook("publishing");
        } else if (signals && call.opcode() != Opcode.INVOKESTATIC && !isOwn(index)) {
            signal(index, call.typeSymbol(), container && KEEPERS.contains(name));
        }
    }

    private void signal(int index, MethodTypeDesc type, boolean keeps) {
        int[] slots = site.storeArguments(type);
        for (int i = 0, operand = 1; keeps && i < slots.length; i++) {
            if (!type.parameterType(i).isPrimitive() && mayBePart(index, operand)) {
                site.code.dup().aload(slots[i]);
                site.hook(locks ? "storing" : "offering");
            }
            operand += TypeKind.from(type.parameterType(i)).slotSize();
        }
        site.code.dup();
        site.hook("publishing");
        site.loadArguments(type, slots);
    }

    private void put(int index, FieldInstruction access) {
        FieldInfo field = field(access);
        if (field == null || isState(access) || site.isNamed(Names.CONSTRUCTOR)) {
            return;
        }
        boolean isVolatile = field.is(ClassFile.ACC_VOLATILE);
        if ((isVolatile || locks)
                && access.opcode() == Opcode.PUTFIELD
                && !access.typeSymbol().isPrimitive()
                && !isOwn(index)
                && mayBePart(index, 1)) {
            site.code.dup2();
            site.hook("storing");
        }
        if (access.opcode() == Opcode.PUTFIELD) {
            stores.field(index, field);
        }
        if (isVolatile) {
            site.code.aconst_null();
            site.hook("publishing");
        }
    }

    private boolean isOwn(int index) {
        return own.contains(site.operands.input(index, 0));
    }

    private boolean mayBePart(int index, int operand) {
        var type = site.operands.input(index, operand).type;
        return type == null || !site.owner.hierarchy.isImmutable(type);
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
