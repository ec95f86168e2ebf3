package dev.weft.weave.plain;

/** The things that keep a class from being plain, each with the words that its author is told. */
enum Obstacle {
    UNLOCKED_WRITE("changes %s without the monitor. Make the method synchronized, or change a copy"),
    OTHERS_FIELD("assigns %s from outside its object. Call a synchronized method that does it"),
    OTHERS_PART("reads %s, which can change, from another object. Call a method of that object"),
    ESCAPE("lets a changeable part of the state reach a static, a transient field or outside code. Give it an"
            + " immutable value, such as a record of strings and numbers"),
    STATIC_IN_STATE("keeps a changeable value from a static, a transient field or outside code in the state. Keep its"
            + " key, or make the value immutable"),
    SENDS_CALLBACK("lets a lambda or an inner object leave the call. Pass data, such as a record, or the shared object"
            + " itself"),
    KEEPS_CALLBACK("keeps a lambda that has captured this object or a changeable value. Keep data in its place"),
    TAKES_CODE("gets code from elsewhere, as a %s. Take data, such as an enum or a record, or a shared object to call"),
    INNER_CLASS("keeps or receives a %s, which is an inner class. Make that class static, or a record"),
    HOOKS("keeps or receives a %s, which has a transient field or a serialisation hook. Use the JDK's collections, and"
            + " classes whose fields are all saved"),
    DRAWN_HASH(
            "keeps or receives a %s, whose hashCode stores what another method gives. Work the hash code out each time"),
    OVERRIDES("uses a class that implements %s, which the JDK may call unseen. Keep a collection of the JDK's in a"
            + " field instead"),
    PRIVATE_LOCK(
            "uses a lock, a permit or a signal of its own (%s). Use the object's monitor, with wait and notifyAll"),
    TASK("runs code on another thread (%s). Do the work in this call, or let the caller or a timer start it"),
    REFLECTION("uses reflection or native code (%s). Call methods directly, or do this in the caller"),
    UNKNOWN("calls %s, whose effects are not known. Do this in the caller, and pass the result"),
    MISSING("calls %s, whose class is in none of the jars. Give every library with --app"),
    UNREADABLE("has code that cannot be followed (%s). Compile it with javac"),
    TOO_LARGE("reaches more code than can be followed. Move the work of large libraries to the caller");

    private final String text;

    Obstacle(String text) {
        this.text = text;
    }

    String about(String subject) {
        return text.replace("%s", subject);
    }
}
