package dev.weft.weave.analysis;

import dev.weft.values.bytecode.Listing;
import java.lang.classfile.instruction.LocalVariable;
import java.util.Optional;

/** Tells the locals that the source or an inliner has named from a compiler's temporaries. */
final class Locals {
    private Locals() {}

    /** The name that the slot has at that instruction. */
    static Optional<String> nameAt(Listing listing, int index, int slot) {
        return listing.elements.stream()
                .filter(LocalVariable.class::isInstance)
                .map(LocalVariable.class::cast)
                .filter(local -> local.slot() == slot
                        && listing.position(local.startScope()) <= index
                        && index < listing.position(local.endScope()))
                .map(local -> local.name().stringValue())
                .findFirst();
    }
}
