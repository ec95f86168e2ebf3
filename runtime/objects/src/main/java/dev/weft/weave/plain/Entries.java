package dev.weft.weave.plain;

import dev.weft.OnLoad;
import dev.weft.OnTimer;
import dev.weft.weave.hierarchy.ClassInfo;
import dev.weft.weave.hierarchy.ClassInfo.FieldInfo;
import dev.weft.weave.plain.Rules.Findings;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the methods of a shared class that other code may call. A helper that only the object itself calls is left out,
 * since it may count on its caller's monitor. A call of one from elsewhere is checked when it comes.
 */
final class Entries {
    private final Program program;
    private final String shared;
    private final Findings findings;
    private final Set<String> calledFromOutside = new HashSet<>();
    private final Set<String> called = new HashSet<>();

    private Entries(Program program, String shared, Findings findings) {
        this.program = program;
        this.shared = shared;
        this.findings = findings;
    }

    /** Also reports each line elsewhere that assigns one of the class's fields. */
    static List<Method> of(Program program, String shared, Findings findings) {
        Entries entries = new Entries(program, shared, findings);
        Set<String> users = new LinkedHashSet<>();
        program.supertypes(shared).stream().filter(program::isOwn).forEach(type -> users.addAll(program.usersOf(type)));
        users.forEach(user -> program.methods(user).values().forEach(entries::scan));
        return program.allMethods(shared).stream().filter(entries::isEntry).toList();
    }

    static boolean isTimer(Method method) {
        return ClassInfo.hasAnnotation(method.model, OnTimer.class);
    }

    static boolean isLoadHook(Method method) {
        return ClassInfo.hasAnnotation(method.model, OnLoad.class);
    }

    private boolean isEntry(Method method) {
        if (method.is(ClassFile.ACC_STATIC | ClassFile.ACC_ABSTRACT)
                || method.isConstructor()
                || (method.isOverridable() && program.select(shared, method.name, method.type) != method)) {
            return false;
        }
        return method.is(ClassFile.ACC_PUBLIC)
                || calledFromOutside.contains(method.signature())
                || !(method.is(ClassFile.ACC_PRIVATE) || called.contains(method.signature()) || isTimer(method));
    }

    private void scan(Method user) {
        boolean isInside =
                !user.is(ClassFile.ACC_STATIC) && (program.isSubtype(shared, user.owner) || isInner(user.owner));
        List<Instruction> code = user.code().instructions();
        for (int i = 0; i < code.size(); i++) {
            switch (code.get(i)) {
                case InvokeInstruction call ->
                    note(
                            call.owner().asInternalName(),
                            call.name().stringValue() + call.type().stringValue(),
                            isInside || (call.opcode() == Opcode.INVOKESPECIAL && program.isShared(user.owner)));
                case InvokeDynamicInstruction site -> {
                    Lambda lambda = Lambda.maybeOf(site);
                    if (lambda != null) {
                        Target body = Target.of(lambda.body());
                        note(body.owner(), body.name() + body.type().descriptorString(), isInside);
                    }
                }
                case FieldInstruction access
                when access.opcode() == Opcode.PUTFIELD && !isInside -> noteStore(access, user.line(i), user);
                default -> {}
            }
        }
    }

    /** Whether only the object's own code makes objects of this class, as a rule. */
    private boolean isInner(String type) {
        return program.fields(type).stream()
                .anyMatch(field -> field.is(ClassFile.ACC_SYNTHETIC)
                        && field.name().startsWith("this$")
                        && (program.isSubtype(shared, Types.of(field.type()))
                                || isInner(Types.of(field.type()), type)));
    }

    private boolean isInner(String outer, String type) {
        return type.startsWith(outer + "$") && isInner(outer);
    }

    private void note(String owner, String signature, boolean isInside) {
        if (program.isOwn(owner) && program.mayBeShared(owner, owner)) {
            called.add(signature);
            if (!isInside && program.isSubtype(shared, owner)) {
                calledFromOutside.add(signature);
            }
        }
    }

    private void noteStore(FieldInstruction access, Line line, Method user) {
        String owner = access.owner().asInternalName();
        // A subclass's own methods name their class, unless they write "super.field".
        boolean isOwnField = !user.is(ClassFile.ACC_STATIC) && program.isSubtype(user.owner, owner);
        if (program.isOwn(owner) && program.isSubtype(shared, owner) && !isOwnField) {
            FieldInfo field = program.hierarchy.field(owner, access.name().stringValue());
            if (field != null && !field.is(ClassFile.ACC_TRANSIENT)) {
                findings.add(line, Obstacle.OTHERS_FIELD, Types.simple(owner) + "." + field.name());
            }
        }
    }
}
