package dev.weft.thread.state;

import java.lang.invoke.ConstantBootstraps;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** Gives a class the handles of its own fields, with no checked exception. */
final class OwnFields {
    private OwnFields() {}

    static VarHandle handle(MethodHandles.Lookup owner, String name, Class<?> type) {
        return ConstantBootstraps.fieldVarHandle(owner, name, VarHandle.class, owner.lookupClass(), type);
    }
}
