package dev.weft.weave.rewrite;

import dev.weft.weave.hierarchy.Ancestors;
import dev.weft.weave.hierarchy.Hierarchy;
import dev.weft.weave.hierarchy.WovenCache;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.util.HashMap;
import java.util.Map;

/**
 * Takes woven classes from a {@link WovenCache}, for a loader whose class files the cache's name covers. Apart from those files,
 * weaving depends only on which classes are known so far to be shared or their ancestors. So an entry lists the classes that
 * were taken for no ancestors, and is used only if that can be decided again. A class that has met an ancestor is not kept.
 */
public final class CachingWeaver {
    private final Hierarchy hierarchy;
    private final Weaver weaver;
    private final WovenCache cache;
    private final String loaderName;

    /** @param loaderName tells this loader from the others that use the cache, in every JVM */
    public CachingWeaver(Weaver weaver, Hierarchy hierarchy, WovenCache cache, String loaderName) {
        this.hierarchy = hierarchy;
        this.weaver = weaver;
        this.cache = cache;
        this.loaderName = loaderName;
    }

    /** As {@link Weaver#weave}. */
    public byte[] weave(String name, byte[] original) {
        String key = String.join(" ", loaderName, name, WovenCache.checksum(original));
        byte[] entry = cache.get(key);
        try {
            return entry == null ? weaveAndKeep(key, name, original) : reuse(entry, name, original);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private byte[] weaveAndKeep(String key, String name, byte[] original) throws IOException {
        // A generated class may have another name in each JVM, and weaving a shared one declares its ancestors.
        if (!hierarchy.isWoven(name) || hierarchy.isShared(name)) {
            return weaver.weave(original);
        }
        Map<String, Boolean> answers = new HashMap<>();
        boolean isBesideShared = hierarchy.isBesideShared(name);
        byte[] woven = Ancestors.recording(answers, () -> weaver.weave(original));
        if (!answers.containsValue(true)
                && !weaver.hasFailedOn(name)
                && isBesideShared == hierarchy.isBesideShared(name)) {
            ByteArrayOutputStream entry = new ByteArrayOutputStream();
            DataOutputStream out = new DataOutputStream(entry);
            out.writeBoolean(isBesideShared);
            out.writeInt(answers.size());
            for (String asked : answers.keySet()) {
                out.writeUTF(asked);
            }
            out.writeBoolean(weaver.hasFixedHashesFor(name));
            out.write(woven);
            cache.put(key, entry.toByteArray());
        }
        return woven;
    }

    private byte[] reuse(byte[] entry, String name, byte[] original) throws IOException {
        DataInputStream in = new DataInputStream(new ByteArrayInputStream(entry));
        boolean holds = in.readBoolean() == hierarchy.isInHome(name);
        for (int left = in.readInt(); holds && left > 0; left--) {
            holds = !hierarchy.isAncestor(in.readUTF());
        }
        if (!holds) {
            return weaver.weave(original);
        }
        if (in.readBoolean()) {
            IdentitySites.prepare(ClassFile.of().parse(original));
        }
        return in.readAllBytes();
    }
}
