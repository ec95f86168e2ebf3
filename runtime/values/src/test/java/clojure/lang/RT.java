package clojure.lang;

/** Stands in for Clojure's, whose initialiser uses the constants of its collections. */
public final class RT {
    static final String SORTED = PersistentTreeMap.EMPTY.name();

    private RT() {}

    static String keyword(String name) {
        return ":" + name;
    }
}
