package groovy.lang;

/** Stands in for Groovy's class of this name, which keeps a closure's owner in a plain field. */
public abstract class Closure {
    protected final Object owner;

    protected Closure(Object owner) {
        this.owner = owner;
    }

    public abstract void call() throws ReflectiveOperationException;
}
