package dev.weft.thread.message;

import dev.weft.wire.Writable;

/**
 * Something that the thread runtimes of two members say to each other. Each kind is a record with a constant
 * {@code TAG}, which it writes as its first byte. The part that handles it registers that tag in the {@link Inbox}.
 */
public interface Message extends Writable {}
