package dev.weft.weave.rewrite;

import dev.weft.values.bytecode.Listing;
import dev.weft.weave.analysis.Polls;
import dev.weft.weave.analysis.Purity;
import dev.weft.weave.analysis.SharedRules;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What is known of the class being woven. */
final class WovenClass {
    final Hierarchy hierarchy;
    final Purity purity;
    final ClassModel model;
    final ClassInfo info;
    final ClassDesc desc;
    final boolean shared;
    final boolean shareable;

    /** Whether this is the topmost class of a shareable line, which gets the field for the {@link Identity}. */
    final boolean root;

    /** Empty unless this is an inner class of a shareable class. */
    final OuterPath pathToOuter;

    final Map<MethodModel, Listing> listings = new LinkedHashMap<>();
    final Set<String> recursive;

    /** See {@link PathSites#helpersOf}. */
    final Set<String> helpers;

    final LambdaSites lambdas = new LambdaSites(this);

    /** Whether a method that has been woven has work for {@link UnwindSites}. */
    boolean mayUnwind;

    /** Why this shared class must not be used, if so. */
    final @Nullable String refusal;

    /** See {@link MergeSites}. */
    final boolean castsAtMerges;

    WovenClass(Hierarchy hierarchy, ClassModel model, boolean castsAtMerges) {
        this.castsAtMerges = castsAtMerges;
        this.hierarchy = hierarchy;
        this.purity = new Purity(hierarchy);
        this.model = model;
        this.info = hierarchy.info(model.thisClass().asInternalName());
        this.desc = model.thisClass().asSymbol();
        this.shared = hierarchy.isShared(info.name());
        this.shareable = hierarchy.isShareable(info.name());
        if (shareable && info.isInterface()) {
            // It may have had no class file when the shared class was woven, so that its own parents were unknown.
            hierarchy.addAncestors(info.name());
        }
        this.root = shareable && !info.isInterface() && !hierarchy.isWoven(superclass());
        this.pathToOuter = shareable || model.majorVersion() < ClassFile.JAVA_7_VERSION
                ? OuterPath.NONE
                : OuterPath.of(hierarchy, info, info.name());
        for (MethodModel method : model.methods()) {
            method.code().ifPresent(code -> listings.put(method, new Listing(code)));
        }
        this.recursive = Polls.recursive(listings);
        this.helpers = PathSites.helpersOf(this);
        this.refusal = shared ? SharedRules.refusal(hierarchy, model, listings) : null;
    }

    Listing listingOf(MethodModel method) {
        return Objects.requireNonNull(listings.get(method));
    }

    String superclass() {
        return Objects.requireNonNullElse(info.superclass(), Names.OBJECT);
    }
}
