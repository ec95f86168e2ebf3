package dev.weft.values.direct;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.Primitive;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.RawMemory;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Makes the {@link Shape} of a class whose objects are nothing but their fields. It is a hidden class with one short call for each field,
 * whose offset, width and type are constants. The logic stays in the methods that it calls, which all classes share, so each class adds
 * little for the compiler to do.
 */
final class ShapeGenerator {

    /** Keeps the generated methods under the size past which the JVM compiles nothing. */
    private static final int MOST_FIELDS = 256;

    private static final ClassDesc SHAPE = desc(Shape.class);
    private static final ClassDesc WRITER = desc(DirectWriter.class);
    private static final ClassDesc READER = desc(DirectReader.class);
    private static final ClassDesc MEMORY = desc(RawMemory.class);
    private static final ClassDesc PRIMITIVE = desc(Primitive.class);

    private final ObjectCodec codec;
    private final Shapes shapes;
    private final int headLength;

    /** The hidden class's data. It cannot name the application's classes, which belong to another loader. */
    private final List<Object> constants = new ArrayList<>();

    private ShapeGenerator(ObjectCodec codec, Shapes shapes) {
        this.codec = codec;
        this.shapes = shapes;
        this.headLength = Arrays.stream(codec.primitives())
                .mapToInt(slot -> slot.primitive().width())
                .sum();
    }

    static boolean suits(ObjectCodec codec) {
        return codec.isOnlyFields()
                && codec.slots().size() <= MOST_FIELDS
                && Arrays.stream(codec.references()).noneMatch(FieldSlot::isLazyVal);
    }

    static Shape generate(ObjectCodec codec, Shapes shapes) {
        ShapeGenerator generator = new ShapeGenerator(codec, shapes);
        byte[] bytes = generator.bytes();
        try {
            return (Shape) MethodHandles.lookup()
                    .defineHiddenClassWithClassData(bytes, List.copyOf(generator.constants), true)
                    .lookupClass()
                    .getDeclaredConstructor(TypeCodec.class)
                    .newInstance(codec);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(
                    "cannot define the codec of " + codec.type().getName(), e);
        }
    }

    private byte[] bytes() {
        MethodTypeDesc constructor = type(void.class, TypeCodec.class);
        return ClassFile.of()
                .build(
                        ClassDesc.of(Shape.class.getPackageName(), "GeneratedShape"),
                        type -> type.withSuperclass(SHAPE)
                                .withMethodBody(
                                        ConstantDescs.INIT_NAME,
                                        constructor,
                                        0,
                                        code -> code.aload(0)
                                                .aload(1)
                                                .invokespecial(SHAPE, ConstantDescs.INIT_NAME, constructor)
                                                .return_())
                                .withMethodBody(
                                        "write", type(void.class, Object.class, DirectWriter.class), 0, this::write)
                                .withMethodBody(
                                        "read", type(Object.class, DirectReader.class, int.class), 0, this::read));
    }

    private void write(CodeBuilder code) {
        int value = code.parameterSlot(0);
        int writer = code.parameterSlot(1);
        int out = code.allocateLocal(TypeKind.REFERENCE);
        code.aload(writer).invokevirtual(WRITER, "out", type(Out.class)).astore(out);
        writeCount(code.aload(out), headLength);
        for (FieldSlot slot : codec.primitives()) {
            int width = slot.primitive().width();
            code.aload(out).aload(value).loadConstant(slot.offset()).loadConstant(width);
            code.invokestatic(MEMORY, "getBits", type(long.class, Object.class, long.class, int.class));
            code.loadConstant(width)
                    .invokestatic(PRIMITIVE, "write", type(void.class, Out.class, long.class, int.class));
        }
        writeCount(code.aload(out), codec.references().length);
        for (FieldSlot slot : codec.references()) {
            code.aload(writer).aload(value).loadConstant(slot.offset());
            code.invokestatic(MEMORY, "getReference", type(Object.class, Object.class, long.class));
            if (loadShapeIfArray(code, slot)) {
                code.invokevirtual(WRITER, "writeArray", type(void.class, Object.class, PrimitiveArrayShape.class));
            } else {
                code.invokevirtual(WRITER, "write", type(void.class, Object.class));
            }
        }
        code.return_();
    }

    private static void writeCount(CodeBuilder code, long count) {
        code.loadConstant(count)
                .invokevirtual(desc(Out.class), "varint", type(Out.class, long.class))
                .pop();
    }

    private void read(CodeBuilder code) {
        int reader = code.parameterSlot(0);
        int in = code.allocateLocal(TypeKind.REFERENCE);
        int value = code.allocateLocal(TypeKind.REFERENCE);
        code.aload(reader).invokevirtual(READER, "in", type(In.class)).astore(in);
        if (codec.layout().form() == TypeLayout.Form.BODY) {
            load(code.aload(reader), codec.type()).invokevirtual(READER, "body", type(Object.class, Class.class));
        } else {
            load(code, codec.type()).invokestatic(MEMORY, "blank", type(Object.class, Class.class));
        }
        code.astore(value).aload(reader).aload(value).iload(code.parameterSlot(1));
        code.invokevirtual(READER, "add", type(void.class, Object.class, int.class));
        expectCount(code.aload(reader), headLength);
        for (FieldSlot slot : codec.primitives()) {
            int width = slot.primitive().width();
            code.aload(value).loadConstant(slot.offset()).loadConstant(width);
            code.aload(in).loadConstant(width).invokestatic(PRIMITIVE, "read", type(long.class, In.class, int.class));
            if (slot.primitive() == Primitive.BOOLEAN) {
                code.lconst_1().land();
            }
            code.invokestatic(MEMORY, "putBits", type(void.class, Object.class, long.class, int.class, long.class));
        }
        expectCount(code.aload(reader), codec.references().length);
        for (FieldSlot slot : codec.references()) {
            // The store checks no type, so the cast must.
            load(code.aload(value).loadConstant(slot.offset()), slot.field().getType())
                    .aload(reader);
            if (loadShapeIfArray(code, slot)) {
                code.invokevirtual(READER, "readArray", type(Object.class, PrimitiveArrayShape.class));
            } else {
                code.invokevirtual(READER, "read", type(Object.class));
            }
            code.invokevirtual(ConstantDescs.CD_Class, "cast", type(Object.class, Object.class));
            code.invokestatic(MEMORY, "putReference", type(void.class, Object.class, long.class, Object.class));
        }
        code.aload(value).areturn();
    }

    private static void expectCount(CodeBuilder code, int count) {
        code.loadConstant(count).invokevirtual(READER, "expect", type(void.class, int.class));
    }

    /** A field for an array of numbers can hold no other class, so it needs no look-up. */
    private boolean loadShapeIfArray(CodeBuilder code, FieldSlot slot) {
        Class<?> declared = slot.field().getType();
        boolean isArray = declared.isArray() && declared.componentType().isPrimitive();
        if (isArray) {
            load(code, Objects.requireNonNull(shapes.of(declared).shape()));
        }
        return isArray;
    }

    private CodeBuilder load(CodeBuilder code, Object constant) {
        if (!constants.contains(constant)) {
            constants.add(constant);
        }
        return code.ldc(DynamicConstantDesc.ofNamed(
                ConstantDescs.BSM_CLASS_DATA_AT,
                ConstantDescs.DEFAULT_NAME,
                desc(constant.getClass()),
                constants.indexOf(constant)));
    }

    private static ClassDesc desc(Class<?> type) {
        return ClassDesc.ofDescriptor(type.descriptorString());
    }

    private static MethodTypeDesc type(Class<?> result, Class<?>... parameters) {
        return MethodType.methodType(result, parameters).describeConstable().orElseThrow();
    }
}
