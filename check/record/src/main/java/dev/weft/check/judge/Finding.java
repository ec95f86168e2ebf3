package dev.weft.check.judge;

/** One violation or doubt. {@code micros} is the time that a late event took. */
record Finding(Kind kind, Rule rule, long micros, String text) {
    /** The gravest comes first. */
    enum Kind {
        WRONG("lost or wrong"),
        UNKNOWN("missing from the record"),
        UNEXPLAINED("hung, or failed or evicted for no fault"),
        LATE("only late"),
        /** Not a violation. It is excused by the fault of a node on which an object may have been, though nobody saw it there. */
        DOUBT("excused without proof");

        final String title;

        Kind(String title) {
            this.title = title;
        }
    }

    @Override
    public String toString() {
        return kind + " " + rule + " " + text;
    }
}
