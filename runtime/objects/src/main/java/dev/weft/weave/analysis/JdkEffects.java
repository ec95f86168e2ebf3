package dev.weft.weave.analysis;

import dev.weft.objects.shared.Use;
import dev.weft.weave.code.Names;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Method;
import java.util.BitSet;
import java.util.Date;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.Set;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Which of its operands a method of the JDK may change, among the objects that state can hold. The JDK is not woven, so
 * its callers answer for it. A method that is not known to only read counts as a change.
 */
public final class JdkEffects {
    /** The types through which a changeable object of the JDK can be called. */
    private static final Pattern CHANGEABLE = Pattern.compile("""
            java/util/(concurrent/)?[\\w$]*(Collection|List|Set|Map|Queue|Deque|Iterator|Entry|KeySetView)|\
            java/util/(Vector|Stack|Hashtable|Dictionary|Properties|Date|Formatter|StringJoiner|\\w*Statistics|\\w*Random)|\
            java/util/concurrent/(Semaphore|CountDownLatch|atomic/(Atomic(?!\\w*Updater)|Long|Double)\\w*)|\
            java/util/random/.*|java/lang/(StringBuilder|StringBuffer|Appendable|Throwable)|[\\w/$]*(Exception|Error)|\
            java/sql/(Date|Time|Timestamp)|java/nio/\\w*Buffer|java/lang/foreign/MemorySegment""");

    private static final Pattern READER = Pattern.compile("""
            (get(?!And)|is|has|to|as[A-Z]|contains|peek|first|last|reduce|search|forEach|code|(next|previous)(Set|Clear)Bit|\
            sequenced|substring|subSequence|offsetBy|compareTo|chars|print).*|.*(Value|Capacity)|elementAt|\
            <init>|capacity|mappingCount|navigableKeySet|descendingKeySet|keys|elements|copyInto|empty|intersects|\
            (stringP|p)ropertyNames|after|before|await|position|limit|remaining|order|slice|duplicate|array|\
            store|storeToXML|list|arrayOffset|byteSize|mismatch|wait|notify|notifyAll|rewind""");

    /** They are named like readers, but write. */
    private static final Set<String> WRITERS = Names.words("setValue setEmptyValue getThenReset ensureCapacity");

    private static final Set<String> READS_THAT_MAY_CHANGE =
            Names.words("get getOrDefault next previous forEachRemaining");

    private static final Pattern NUMBER_CONSUMER = Pattern.compile("java/util/function/(Int|Long|Double)Consumer");

    private static final Pattern ARRAY_READER = Pattern.compile("""
            (write|print|copy|compare|encode|of|from|set[A-Z](?!ll)|put|send|format|parse).*|valueOf|append|insert|\
            toString|deepToString|equals|isEqual|hashCode|stream|spliterator|binarySearch|mismatch|wrap|<init>|\
            nameUUIDFromBytes|verify""");

    /** They read their first argument, and fill any array or buffer after it. */
    private static final Set<String> TRANSFORMING = Names.words("encode decode update doFinal digest");

    private static final Pattern BUFFER = Pattern.compile("Ljava/nio/\\w*Buffer;");
    private static final Pattern BUFFER_READER =
            Pattern.compile("(write|send|put|set|of).*|updateAAD|compareTo|mismatch|<init>");

    /** Images, models and sounds keep the arrays that they are made of, behind any number of other objects. */
    private static final Pattern KEEPING =
            Pattern.compile("java/awt/image/.*|java/awt/Graphics\\w*|javax/(imageio|swing|sound)/.*");

    private static final Pattern CONSUMED = Pattern.compile(
            "Ljava/(util/(Random|random/RandomGenerator)|lang/(StringBuilder|StringBuffer|Appendable));");

    private static final String GENERATED_ARRAY = "(Ljava/util/function/IntFunction;)[Ljava/lang/Object;";
    private static final ClassDesc SEGMENT = ClassDesc.of("java.lang.foreign.MemorySegment");

    private static final ClassDesc PACKET = ClassDesc.of("java.net.DatagramPacket");

    private JdkEffects() {}

    /** Whether it is one of the JDK's types whose methods may change their receiver. */
    public static boolean isChangeable(String type) {
        return CHANGEABLE.matcher(type).matches();
    }

    /** For an instance method of a type that {@link #isChangeable}. */
    public static boolean changesReceiver(String method) {
        return WRITERS.contains(method)
                || !(Use.onlyReads(method)
                        || Use.givesView(method)
                        || READER.matcher(method).matches());
    }

    /** An iterator moves on, and a map may keep its entries in order of use. */
    public static boolean changesSomeReceivers(String owner, String method) {
        return READS_THAT_MAY_CHANGE.contains(method) && (owner.endsWith("Map") || owner.endsWith("Iterator"));
    }

    /** Summary statistics are consumers of numbers, so a call on or with such a consumer may change them. */
    public static boolean mayBeStatistics(String type) {
        return NUMBER_CONSUMER.matcher(type).matches();
    }

    public static boolean changesArgument(String owner, String method, MethodTypeDesc type, int index) {
        ClassDesc parameter = type.parameterType(index);
        if (parameter.isPrimitive() || parameter.equals(ConstantDescs.CD_String)) {
            return false;
        }
        if (owner.equals("java/util/Arrays") || owner.equals("java/util/Collections")) {
            return index == 0 ? Use.changesFirstArgument(Names.dotted(owner), method) : method.equals("shuffle");
        }
        if (isAccessor(owner)) {
            return method.equals("copyMemory") ? index == 2 : index == 0 && Use.isAccessorsStore(method);
        }
        if (owner.equals("java/lang/foreign/MemorySegment")) {
            return method.equals("copy")
                    && index > 0
                    && (parameter.equals(SEGMENT) || parameter.equals(ConstantDescs.CD_Object));
        }
        if (parameter.equals(SEGMENT) || parameter.equals(PACKET)) {
            return !method.equals("send");
        }
        if (BUFFER.matcher(parameter.descriptorString()).matches()) {
            return !BUFFER_READER.matcher(method).matches() && !(index == 0 && TRANSFORMING.contains(method));
        }
        if (owner.startsWith("java/util/Base64$")) {
            return index == 1 && parameter.isArray();
        }
        if (parameter.isArray()) {
            // Of these two, the array is the output.
            if (Names.matches(method + type.descriptorString(), "digest\\(\\[BII\\)I|doFinal\\(\\[BI\\).")) {
                return true;
            }
            return parameter.componentType().isPrimitive()
                    ? (TRANSFORMING.contains(method)
                            ? index > 0
                            : !ARRAY_READER.matcher(method).matches())
                    : method.equals("toArray") || method.equals("copyInto");
        }
        if (CONSUMED.matcher(parameter.descriptorString()).matches()) {
            return !owner.startsWith("java/lang/String");
        }
        return switch (method) {
            case "arraycopy" -> index == 2;
            case "drainTo" -> true;
            default -> false;
        };
    }

    /** Whether the method may fill an array that none of its operands leads to in a way that is known. */
    public static boolean changesUnknown(String owner, String method, MethodTypeDesc type) {
        return KEEPING.matcher(owner).matches()
                || (!method.equals("write")
                        && owner.startsWith("java")
                        && type.descriptorString().contains("[Ljava/nio/ByteBuffer;"));
    }

    /** Whether the JDK keeps this argument to fill it later, where no woven call would show it. */
    public static boolean fillsLater(String owner, String method, ClassDesc parameter) {
        return owner.startsWith("java/nio/channels/Asynchronous")
                ? method.equals("read")
                        && BUFFER.matcher(parameter.descriptorString()).matches()
                : Names.matches(owner, "java/awt/image/(DataBuffer\\w+|PixelGrabber)")
                        && method.equals(Names.CONSTRUCTOR)
                        && parameter.isArray();
    }

    /** For a method that changes something: whether it may store this argument there. */
    public static boolean keepsArgument(String method, ClassDesc parameter) {
        return !Names.matches(method, "remove.*|retain.*|sort|drainTo|toArray")
                && !parameter.descriptorString().startsWith("Ljava/util/function/");
    }

    /** Whether what it stores of such an argument is the elements. */
    public static boolean keepsElements(String method, ClassDesc parameter) {
        return method.startsWith("addAll") || method.equals("putAll") || method.endsWith("copy") || parameter.isArray();
    }

    /** Whether the method stores what a callback gives it, and returns that. */
    public static boolean keepsResult(String method) {
        return method.startsWith("compute") || method.equals("merge") || method.endsWith("ateAndGet");
    }

    /** A map's entries can change it, and most do not lead back to it. */
    public static boolean givesEntries(String method) {
        return method.equals("entrySet") || method.equals("sequencedEntrySet");
    }

    /** Whether it runs some other method, or sets a field, on its arguments. */
    public static boolean invokes(String owner, String method) {
        return method.startsWith("invoke")
                && (owner.equals("java/lang/reflect/Method") || owner.equals("java/lang/invoke/MethodHandle"));
    }

    /** Whether the type's methods reach into the fields or the elements of their first argument. */
    public static boolean isAccessor(String owner) {
        return Use.isAccessor(owner);
    }

    /** Whether the method fills an array that a callback has given it, and returns that. */
    public static boolean changesResult(String owner, String method, MethodTypeDesc type) {
        return method.equals("toArray")
                && (owner.startsWith("java/util/stream/")
                        || type.descriptorString().equals(GENERATED_ARRAY));
    }

    /** Whether the method takes a supplier of containers to fill, which need not be new nor become its result. */
    public static boolean fillsSupplied(String owner, MethodTypeDesc type) {
        return owner.startsWith("java/util/stream/")
                && Names.matches(type.descriptorString(), ".*/function/Supplier;.*\\).*");
    }

    /**
     * A changeable class of the JDK's that has this method. A subclass of it may implement an interface of the
     * application's with that method, so that a call on the interface runs no woven code.
     */
    public static @Nullable String mayInherit(String method, MethodTypeDesc type) {
        return Inherited.OWNERS.get(method + type.descriptorString());
    }

    private static final class Inherited {
        static final Map<String, String> OWNERS = new HashMap<>();

        static {
            for (Class<?> type : List.of(
                    LinkedBlockingDeque.class,
                    LinkedTransferQueue.class,
                    Stack.class,
                    TreeSet.class,
                    TreeMap.class,
                    Properties.class,
                    CopyOnWriteArrayList.class,
                    BitSet.class,
                    Date.class,
                    Random.class,
                    Semaphore.class,
                    CountDownLatch.class,
                    AtomicBoolean.class,
                    AtomicInteger.class,
                    AtomicLong.class,
                    AtomicReference.class,
                    AtomicIntegerArray.class,
                    AtomicLongArray.class,
                    AtomicReferenceArray.class,
                    LongAdder.class,
                    DoubleAdder.class,
                    LongAccumulator.class,
                    DoubleAccumulator.class,
                    LongSummaryStatistics.class,
                    DoubleSummaryStatistics.class)) {
                for (Method method : type.getMethods()) {
                    if (changesReceiver(method.getName())) {
                        OWNERS.putIfAbsent(
                                method.getName() + Names.type(method).descriptorString(), Names.of(Names.desc(type)));
                    }
                }
            }
        }
    }

    /** Whether all that a method outside the JDK's plain classes does to its arguments is told by {@link #changesArgument}. */
    public static boolean isKnown(String owner, String method) {
        return isAccessor(owner)
                || Names.matches(
                        owner, "java/lang/(Inheritable)?ThreadLocal|java/util/logging/.*|java/lang/System\\$Logger")
                || (owner.startsWith("java/io/") && Names.matches(method, "(write|print|append|format).*"));
    }
}
