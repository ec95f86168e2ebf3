package dev.weft.weave.rewrite;

import static java.lang.constant.ConstantDescs.CD_Double;
import static java.lang.constant.ConstantDescs.CD_Float;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_float;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;

import dev.weft.thread.state.SavedLocals;
import dev.weft.weave.code.Names;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.StackMapFrameInfo.ObjectVerificationTypeInfo;
import java.lang.classfile.attribute.StackMapFrameInfo.SimpleVerificationTypeInfo;
import java.lang.classfile.attribute.StackMapFrameInfo.UninitializedVerificationTypeInfo;
import java.lang.classfile.attribute.StackMapFrameInfo.VerificationTypeInfo;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The live locals and the operands of a method at one call, and the code that moves them into {@link SavedLocals} and back. */
final class SavedValues {
    static final ClassDesc SAVED = Names.desc(SavedLocals.class);

    /** An operand passes through a local of its own. */
    private record Value(VerificationTypeInfo type, int slot) {
        TypeKind kind() {
            return kindOf(type);
        }
    }

    private final List<Value> locals = new ArrayList<>();
    private final List<Value> operands = new ArrayList<>();
    private final List<Value> numbers;
    private final List<Value> objects;

    /** @param freeSlot the first local that the method does not use */
    SavedValues(
            List<VerificationTypeInfo> localTypes,
            IntPredicate isLive,
            List<VerificationTypeInfo> operandTypes,
            int freeSlot) {
        int slot = 0;
        for (VerificationTypeInfo type : localTypes) {
            if (type != SimpleVerificationTypeInfo.TOP && isLive.test(slot)) {
                locals.add(new Value(type, slot));
            }
            slot += kindOf(type).slotSize();
        }
        slot = freeSlot;
        for (VerificationTypeInfo type : operandTypes) {
            operands.add(new Value(type, slot));
            slot += kindOf(type).slotSize();
        }
        numbers = all().filter(value -> value.kind() != TypeKind.REFERENCE).toList();
        objects = all().filter(value -> value.type instanceof ObjectVerificationTypeInfo)
                .toList();
    }

    private Stream<Value> all() {
        return Stream.concat(locals.stream(), operands.stream());
    }

    private static TypeKind kindOf(VerificationTypeInfo type) {
        return switch (type) {
            case SimpleVerificationTypeInfo.INTEGER -> TypeKind.INT;
            case SimpleVerificationTypeInfo.LONG -> TypeKind.LONG;
            case SimpleVerificationTypeInfo.FLOAT -> TypeKind.FLOAT;
            case SimpleVerificationTypeInfo.DOUBLE -> TypeKind.DOUBLE;
            default -> TypeKind.REFERENCE;
        };
    }

    /** No code may store an object whose constructor has yet to run. Every other needs a cast on its way back. */
    boolean canBeSaved(Predicate<ClassDesc> canCastTo) {
        return all().allMatch(value -> switch (value.type) {
            case UninitializedVerificationTypeInfo _ -> false;
            case ObjectVerificationTypeInfo object -> canCastTo.test(object.classSymbol());
            case SimpleVerificationTypeInfo simple -> simple != SimpleVerificationTypeInfo.UNINITIALIZED_THIS;
        });
    }

    /** Whether each object has such a type, unless it is in such a slot. */
    boolean areAllObjects(Predicate<ClassDesc> ofType, IntPredicate orInSlot) {
        return objects.stream()
                .filter(value -> !(locals.contains(value) && orInSlot.test(value.slot)))
                .allMatch(value -> ofType.test(((ObjectVerificationTypeInfo) value.type).classSymbol()));
    }

    /** Which value goes where. */
    String layout() {
        return Stream.concat(numbers.stream(), objects.stream())
                .map(value -> value.slot + ":"
                        + (value.type instanceof ObjectVerificationTypeInfo object
                                ? object.classSymbol().descriptorString()
                                : value.kind()))
                .collect(Collectors.joining(" "));
    }

    int count() {
        return locals.size() + operands.size();
    }

    private int records() {
        return Math.max(1, Math.ceilDiv(Math.max(numbers.size(), objects.size()), SavedLocals.WIDTH));
    }

    /** Takes the operands off the stack, and saves all values in the frame. */
    void save(CodeBuilder code, int frameSlot, int site) {
        operands.reversed().forEach(operand -> code.storeLocal(operand.kind(), operand.slot));
        for (int first = (records() - 1) * SavedLocals.WIDTH; first >= 0; first -= SavedLocals.WIDTH) {
            code.aload(frameSlot).loadConstant(site);
            for (int i = first; i < first + SavedLocals.WIDTH; i++) {
                if (i < numbers.size()) {
                    loadAsLong(code, numbers.get(i));
                } else {
                    code.lconst_0();
                }
            }
            for (int i = first; i < first + SavedLocals.WIDTH; i++) {
                if (i < objects.size()) {
                    code.aload(objects.get(i).slot);
                } else {
                    code.aconst_null();
                }
            }
            Names.hook(code, "saveLocals");
        }
    }

    /** Puts all values back. The first record is in that local already. */
    void restore(CodeBuilder code, int frameSlot, int recordSlot) {
        for (int i = 0; i < records() * SavedLocals.WIDTH; i++) {
            int place = i % SavedLocals.WIDTH;
            if (i > 0 && place == 0) {
                Names.hook(code.aload(frameSlot), "localsIfRewinding");
                code.astore(recordSlot);
            }
            if (i < numbers.size()) {
                code.aload(recordSlot).invokevirtual(SAVED, "number" + place, MethodTypeDesc.of(CD_long));
                storeFromLong(code, numbers.get(i));
            }
            if (i < objects.size()) {
                code.aload(recordSlot)
                        .invokevirtual(SAVED, "object" + place, MethodTypeDesc.of(CD_Object))
                        .checkcast(((ObjectVerificationTypeInfo) objects.get(i).type).classSymbol())
                        .astore(objects.get(i).slot);
            }
        }
        all().filter(value -> value.type == SimpleVerificationTypeInfo.NULL)
                .forEach(value -> code.aconst_null().astore(value.slot));
        operands.forEach(operand -> code.loadLocal(operand.kind(), operand.slot));
    }

    private static void loadAsLong(CodeBuilder code, Value number) {
        code.loadLocal(number.kind(), number.slot);
        switch (number.kind()) {
            case INT -> code.i2l();
            case FLOAT ->
                code.invokestatic(CD_Float, "floatToRawIntBits", MethodTypeDesc.of(CD_int, CD_float))
                        .i2l();
            case DOUBLE -> code.invokestatic(CD_Double, "doubleToRawLongBits", MethodTypeDesc.of(CD_long, CD_double));
            default -> {}
        }
    }

    private static void storeFromLong(CodeBuilder code, Value number) {
        switch (number.kind()) {
            case INT -> code.l2i();
            case FLOAT -> code.l2i().invokestatic(CD_Float, "intBitsToFloat", MethodTypeDesc.of(CD_float, CD_int));
            case DOUBLE -> code.invokestatic(CD_Double, "longBitsToDouble", MethodTypeDesc.of(CD_double, CD_long));
            default -> {}
        }
        code.storeLocal(number.kind(), number.slot);
    }
}
