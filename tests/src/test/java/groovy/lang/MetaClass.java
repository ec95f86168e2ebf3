package groovy.lang;

/** Stands in for Groovy's interface of this name, which finds an object's methods by their names. */
public interface MetaClass {
    Object invokeMethod(Object target, String name) throws ReflectiveOperationException;
}
