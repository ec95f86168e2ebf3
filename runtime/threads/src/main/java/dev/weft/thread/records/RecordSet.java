package dev.weft.thread.records;

/** Some open records, with all their open ancestors. */
public final class RecordSet {
    public static final RecordSet NONE = new RecordSet();

    private RecordSet() {}

    /**
     * True is final, and means that all its records are saved. False may be out of date; {@link RecordSets#isSaved} looks
     * harder. It reads one field, and needs no lock.
     */
    public boolean isEmpty() {
        return this == NONE;
    }
}
