package dev.weft.store.disk;

import java.io.IOException;
import java.util.List;

/**
 * A folder of files, real or simulated. Any call may block or fail, so none is made under the loop lock. What has not
 * been synced may be lost in a power cut, in any part.
 */
public interface Disk {
    List<String> list() throws IOException;

    long size(String name) throws IOException;

    /** Fills that range of the array from the position on. After a failure the range holds anything. */
    void read(String name, long position, byte[] into, int offset, int length) throws IOException;

    default byte[] read(String name) throws IOException {
        byte[] bytes = new byte[Math.toIntExact(size(name))];
        read(name, 0, bytes, 0, bytes.length);
        return bytes;
    }

    /** Opens the file for many reads. An interrupt does not end them. */
    default Reader reader(String name) throws IOException {
        return (position, into) -> read(name, position, into, 0, into.length);
    }

    /** About how much more the folder's files may take. */
    long freeBytes() throws IOException;

    /** Opens the file for writing, and makes it if there is none. */
    File open(String name) throws IOException;

    /** Replaces any file of the new name. */
    void rename(String from, String to) throws IOException;

    /** Does nothing if there is no such file. */
    void delete(String name) throws IOException;

    /** Makes the files' names durable. */
    void syncFolder() throws IOException;

    /** A file open for reading. */
    interface Reader extends java.io.Closeable {
        /** Fills the array from the position on. */
        void read(long position, byte[] into) throws IOException;

        @Override
        default void close() throws IOException {}
    }

    /** A file open for writing. */
    interface File extends java.io.Closeable {
        void write(long position, byte[] bytes, int offset, int length) throws IOException;

        /** After a failure, what was written may never reach the disk, even if a later sync succeeds. */
        void sync() throws IOException;
    }
}
