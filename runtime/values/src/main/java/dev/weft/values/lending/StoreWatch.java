package dev.weft.values.lending;

import java.util.List;

/** What the write barrier has seen of the stores into one call's borrowed copies. */
public interface StoreWatch {
    /** Starts one. */
    interface Source {
        /** {@code arguments} are those of the copies that the call has also got as its ordinary arguments. */
        StoreWatch watch(List<Object> copies, List<Object> arguments, List<Object> callbacks);
    }

    boolean isStoredInto(Object copy);

    /** Whether it is one of the arguments, and has been stored into, but by no callback. */
    boolean isChangedOnlyByCallee(Object copy);

    /** Whether any copy has been stored into since {@link #forgetNewStores}. */
    boolean hasNewStores();

    void forgetNewStores();

    /** These copies are as their originals again. Some may be new to the loan. */
    void settled(List<Object> copies);

    /** The last comparison begins, so a store from now on may never reach an original. */
    void end();

    /** Of the new objects that have been stored into copies, those that stay behind as a shared object's parts. */
    List<Object> stayingBehind(List<Object> attached);
}
