package org.example.mail;

import java.util.AbstractQueue;
import java.util.Iterator;
import java.util.function.Consumer;

/** Stands for a library's queue that has no lock and none of the JDK's classes. One thread fills it, and one empties it. */
public final class Ring<T> extends AbstractQueue<T> {
    private final Object[] slots = new Object[16];
    private volatile int head;
    private volatile int tail;

    @Override
    public boolean offer(T item) {
        int at = tail;
        slots[at % slots.length] = item;
        tail = at + 1;
        return true;
    }

    @Override
    public T poll() {
        return isEmpty() ? null : next();
    }

    /** Waits for an item, as a broker's client does. */
    public T receive() {
        return next();
    }

    /** A worker that gives the next item to the handler. */
    public Runnable processor(Consumer<T> handler) {
        return () -> handler.accept(next());
    }

    @SuppressWarnings("unchecked")
    private T next() {
        while (isEmpty()) {
            Thread.yield();
        }
        int at = head;
        T item = (T) slots[at % slots.length];
        head = at + 1;
        return item;
    }

    @Override
    public int size() {
        return tail - head;
    }

    @Override
    public T peek() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Iterator<T> iterator() {
        throw new UnsupportedOperationException();
    }
}
