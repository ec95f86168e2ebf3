package dev.weft.values.bytecode;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Stands for the bytes that a class was made from, as the weaver got them. The file that its loader shows can differ: a build may have
 * replaced it, a parent may have another version, or an earlier agent may have added code.
 */
public final class LoadedFile {
    private static final Map<ClassLoader, Map<String, LoadedFile>> BY_LOADER = new WeakHashMap<>();

    private final long checksum;
    private volatile boolean isReplaced;

    private LoadedFile(long checksum) {
        this.checksum = checksum;
    }

    /** The loader is about to define the class of that internal name from these bytes, or a debugger to define it anew. */
    public static void note(ClassLoader loader, String name, byte[] bytes) {
        LoadedFile file = new LoadedFile(checksumOf(bytes));
        LoadedFile first = filesOf(loader).putIfAbsent(name, file);
        if (first != null && first.checksum != file.checksum) {
            first.isReplaced = true;
        }
    }

    /** Null if no weaver has seen the class. */
    public static @Nullable LoadedFile maybeOf(Class<?> type) {
        ClassLoader loader = type.getClassLoader();
        return loader == null ? null : filesOf(loader).get(ClassFiles.internalName(type));
    }

    /** The class's file, or null unless that still has these bytes. */
    public @Nullable ClassModel maybeRead(Class<?> type) {
        byte[] bytes = ClassFiles.maybeBytes(type);
        return bytes != null && checksumOf(bytes) == checksum ? ClassFile.of().parse(bytes) : null;
    }

    /** Whether the class may have other code by now. */
    public boolean isReplaced() {
        return isReplaced;
    }

    private static Map<String, LoadedFile> filesOf(ClassLoader loader) {
        synchronized (BY_LOADER) {
            Map<String, LoadedFile> files = BY_LOADER.get(loader);
            if (files == null) {
                files = new ConcurrentHashMap<>();
                BY_LOADER.put(loader, files);
            }
            return files;
        }
    }

    private static long checksumOf(byte[] bytes) {
        CRC32 crc = new CRC32();
        crc.update(bytes);
        return (long) bytes.length << Integer.SIZE | crc.getValue();
    }
}
