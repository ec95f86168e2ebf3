package dev.weft;

/** This process's use of Weft. Closing it ends that; a process has one session at a time. */
public interface Session extends AutoCloseable {
    @Override
    void close();
}
