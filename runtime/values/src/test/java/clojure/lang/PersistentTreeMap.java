package clojure.lang;

/** Stands in for Clojure's, whose initialiser uses {@link RT}. */
public final class PersistentTreeMap {
    public static final PersistentTreeMap EMPTY = new PersistentTreeMap(RT.keyword("empty"));

    private final String name;

    private PersistentTreeMap(String name) {
        this.name = name;
    }

    public String name() {
        return name;
    }
}
