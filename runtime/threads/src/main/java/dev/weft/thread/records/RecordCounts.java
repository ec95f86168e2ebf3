package dev.weft.thread.records;

/** What one incarnation has done with records so far, for the metrics. It is used under the loop lock. */
public final class RecordCounts {
    long ownBytes;
    long guestBytes;
    long carriedBytes;
    long saveWaits;
    long keepRequests;

    RecordCounts() {}

    /** Of the records that it has written. */
    public long ownBytes() {
        return ownBytes;
    }

    /** Of the guests that it has appended to the logs that it leads. */
    public long guestBytes() {
        return guestBytes;
    }

    /** Of the sets that have arrived in messages. */
    public long carriedBytes() {
        return carriedBytes;
    }

    /** How often something has waited for a set to be saved. */
    public long saveWaits() {
        return saveWaits;
    }

    /** How often it has asked a primary to save a set: for a rescue, or because no log of its own would. */
    public long keepRequests() {
        return keepRequests;
    }
}
