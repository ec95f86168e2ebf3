package dev.weft.values.direct;

import dev.weft.jdk.JdkAccess;
import dev.weft.values.format.Primitive;
import dev.weft.values.format.Scalars;
import dev.weft.values.graph.ConstantFinder;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.RawMemory;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes the {@link FlatCodec} of a {@link FlatLayout}, as a hidden class. Each instance of this class makes one of its two methods.
 *
 * <p>The code reaches a run's bytes by raw offsets. It may, since {@link Out#skip} or {@link In#skip} has found the whole run to be in
 * the array. It reaches the fields so too, for which its callers answer.
 */
final class FlatGenerator {
    private static final long FIRST_BYTE = RawMemory.firstElement(byte[].class);
    private static final MethodTypeDesc NO_ARGUMENTS = ConstantDescs.MTD_void;

    // The parameters' slots.
    private static final int VALUE = 1;
    private static final int BUFFER = 2;
    private static final int CONSTANTS = 3;

    private final CodeBuilder code;
    private final boolean writes;
    private final Label givesUp;

    // Local variables: the buffer's array, the raw offset of the present run in it, and the arrays and collections that
    // have been met.
    private final int bytes;
    private final int start;
    private final List<Integer> arrays = new ArrayList<>();

    private FlatGenerator(CodeBuilder code, boolean writes) {
        this.code = code;
        this.writes = writes;
        givesUp = code.newLabel();
        bytes = code.allocateLocal(TypeKind.REFERENCE);
        start = code.allocateLocal(TypeKind.LONG);
    }

    static FlatCodec generate(FlatLayout layout) {
        byte[] file = ClassFile.of()
                .build(
                        ClassDesc.of(FlatCodec.class.getPackageName(), "GeneratedCodec"),
                        type -> type.withSuperclass(desc(FlatCodec.class))
                                .withMethodBody(
                                        ConstantDescs.INIT_NAME,
                                        NO_ARGUMENTS,
                                        0,
                                        code -> code.aload(0)
                                                .invokespecial(
                                                        desc(FlatCodec.class), ConstantDescs.INIT_NAME, NO_ARGUMENTS)
                                                .return_())
                                .withMethodBody(
                                        "write",
                                        type(
                                                Object[].class,
                                                Object.class,
                                                Out.class,
                                                ConstantFinder.class,
                                                PartialState.class),
                                        0,
                                        code -> new FlatGenerator(code, true).method(layout))
                                .withMethodBody(
                                        "read",
                                        type(Object[].class, Object.class, In.class, PartialState.class),
                                        0,
                                        code -> new FlatGenerator(code, false).method(layout)));
        try {
            FlatCodec codec = (FlatCodec) MethodHandles.lookup()
                    .defineHiddenClass(file, true)
                    .lookupClass()
                    .getDeclaredConstructor()
                    .newInstance();
            codec.use(layout);
            VarHandle.releaseFence(); // other threads find it by a race
            return codec;
        } catch (ReflectiveOperationException e) {
            throw JdkAccess.unchecked(e);
        }
    }

    private void method(FlatLayout layout) {
        run(layout.runs().getFirst());
        for (int i = 0; i < layout.references().size(); i++) {
            if (layout.collections().get(i) != null) {
                collection(layout.references().get(i), i);
            } else if (writes) {
                writeReference(layout.references().get(i));
            } else {
                readReference(layout.references().get(i));
            }
            run(layout.runs().get(i + 1));
        }
        code.loadConstant(1 + arrays.size()).anewarray(ConstantDescs.CD_Object);
        for (int i = 0; i <= arrays.size(); i++) {
            code.dup().loadConstant(i).aload(i == 0 ? VALUE : arrays.get(i - 1)).aastore();
        }
        code.areturn().labelBinding(givesUp).aconst_null().areturn();
    }

    private void run(FlatLayout.Run run) {
        if (run.length() == 0) {
            return;
        }
        ClassDesc buffer = desc(writes ? Out.class : In.class);
        code.aload(BUFFER).loadConstant(run.length()).invokevirtual(buffer, "skip", type(int.class, int.class));
        code.i2l().loadConstant(FIRST_BYTE).ladd().lstore(start);
        code.aload(BUFFER).invokevirtual(buffer, "array", type(byte[].class)).astore(bytes);
        long at = constant(0, run.before());
        for (FieldSlot slot : run.numbers()) {
            number(at, slot);
            at += slot.primitive().width();
        }
        var _ = constant(at, run.after());
    }

    /** Writes or checks those bytes, in the widest pieces that fit. Returns where they end. */
    private long constant(long at, byte[] known) {
        for (int from = 0; from < known.length; ) {
            int width = Math.min(Long.BYTES, Integer.highestOneBit(known.length - from));
            long bits = 0;
            for (int i = width - 1; i >= 0; i--) {
                bits = i == width - 1 ? known[from + i] : (bits << Byte.SIZE) | (known[from + i] & 0xFF);
            }
            inRun(at + from);
            if (!writes) {
                get(width);
            }
            code.loadConstant(bits);
            if (writes) {
                put(width);
            } else {
                code.lcmp().ifne(givesUp);
            }
            from += width;
        }
        return at + known.length;
    }

    private void number(long at, FieldSlot slot) {
        if (writes) {
            inRun(at);
            inValue(slot);
        } else {
            inValue(slot);
            inRun(at);
        }
        get(slot.primitive().width());
        if (slot.primitive() == Primitive.BOOLEAN) {
            code.lconst_1().land();
        }
        put(slot.primitive().width());
    }

    private void writeReference(FieldSlot slot) {
        Class<?> type = slot.field().getType();
        int part = code.allocateLocal(TypeKind.REFERENCE);
        inValue(slot);
        call(RawMemory.class, "getReference", Object.class, Object.class, long.class);
        code.checkcast(desc(type)).astore(part).aload(CONSTANTS).aload(part);
        call(FlatCodec.class, "isNamed", boolean.class, ConstantFinder.class, Object.class);
        code.ifne(givesUp);
        if (type.isArray()) {
            code.aload(part).ifnull(givesUp);
            arrays.forEach(earlier -> code.aload(part).aload(earlier).if_acmpeq(givesUp));
            elements(part, type);
            call(FlatCodec.class, "writeElements", boolean.class, Object.class, long.class, long.class, Out.class);
        } else {
            code.aload(part).aload(BUFFER);
            call(Scalars.class, "write", boolean.class, Object.class, Out.class);
        }
        code.ifeq(givesUp);
    }

    private void readReference(FieldSlot slot) {
        Class<?> type = slot.field().getType();
        int part = code.allocateLocal(TypeKind.REFERENCE);
        code.aload(BUFFER);
        if (type.isArray()) {
            code.loadConstant(RawMemory.elementSize(type));
            call(FlatCodec.class, "countElements", int.class, In.class, int.class);
            code.newarray(TypeKind.from(type.componentType())).astore(part);
            elements(part, type);
            call(FlatCodec.class, "readElements", void.class, Object.class, long.class, long.class, In.class);
        } else {
            call(FlatCodec.class, "readScalar", Object.class, In.class);
            code.checkcast(desc(type)).astore(part); // the store checks no type
        }
        inValue(slot);
        code.aload(part);
        call(RawMemory.class, "putReference", void.class, Object.class, long.class, Object.class);
    }

    private void collection(FieldSlot slot, int number) {
        int part = code.allocateLocal(TypeKind.REFERENCE);
        if (writes) {
            inValue(slot);
            call(RawMemory.class, "getReference", Object.class, Object.class, long.class);
            Label written = code.newLabel();
            code.astore(part).loadConstant(number).aload(BUFFER).aload(code.parameterSlot(3));
            call(FlatCodec.class, "copiesCollection", boolean.class, int.class, Out.class, PartialState.class);
            code.ifne(written).aload(part).ifnull(givesUp).aload(CONSTANTS).aload(part);
            call(FlatCodec.class, "isNamed", boolean.class, ConstantFinder.class, Object.class);
            code.ifne(givesUp);
            arrays.forEach(earlier -> code.aload(part).aload(earlier).if_acmpeq(givesUp));
            code.aload(0).loadConstant(number).aload(part).aload(BUFFER).aload(CONSTANTS);
            code.invokevirtual(
                    desc(FlatCodec.class),
                    "writeCollection",
                    type(boolean.class, int.class, Object.class, Out.class, ConstantFinder.class));
            code.ifeq(givesUp).labelBinding(written);
        } else {
            code.aload(0).loadConstant(number).aload(BUFFER).aload(code.parameterSlot(2));
            code.invokevirtual(
                            desc(FlatCodec.class),
                            "readCollection",
                            type(Object.class, int.class, In.class, PartialState.class))
                    .astore(part);
            inValue(slot); // the field has held an object of that very class
            code.aload(part);
            call(RawMemory.class, "putReference", void.class, Object.class, long.class, Object.class);
        }
        arrays.add(part);
    }

    /** Notes the array, and pushes it, where its elements begin, how many bytes they take, and the buffer. */
    private void elements(int array, Class<?> type) {
        arrays.add(array);
        code.aload(array).loadConstant(RawMemory.firstElement(type));
        code.aload(array)
                .arraylength()
                .i2l()
                .loadConstant((long) RawMemory.elementSize(type))
                .lmul();
        code.aload(BUFFER);
    }

    // Each of these two pushes an object and a raw offset in it.

    private void inRun(long at) {
        code.aload(bytes).lload(start).loadConstant(at).ladd();
    }

    private void inValue(FieldSlot slot) {
        code.aload(VALUE).loadConstant(slot.offset());
    }

    private void get(int width) {
        call(RawMemory.class, "get" + width * Byte.SIZE, long.class, Object.class, long.class);
    }

    private void put(int width) {
        call(RawMemory.class, "put" + width * Byte.SIZE, void.class, Object.class, long.class, long.class);
    }

    private void call(Class<?> owner, String name, Class<?> result, Class<?>... parameters) {
        code.invokestatic(desc(owner), name, type(result, parameters));
    }

    private static ClassDesc desc(Class<?> type) {
        return ClassDesc.ofDescriptor(type.descriptorString());
    }

    private static MethodTypeDesc type(Class<?> result, Class<?>... parameters) {
        return MethodType.methodType(result, parameters).describeConstable().orElseThrow();
    }
}
