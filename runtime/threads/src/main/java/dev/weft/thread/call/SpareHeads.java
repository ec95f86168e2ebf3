package dev.weft.thread.call;

/**
 * {@link Head}s that are over, to be used again. Used under the loop lock.
 *
 * <p>Invariant: a head has at most one thing due: its turn in the lobby, its job, or the end of its save. Only that gives it back, when it finds
 * the head over. So a head that something else has listed stays untouched until then, or for good.
 */
final class SpareHeads {
    /** A batch's calls all arrive before the first one runs. */
    private static final int MOST = 256;

    private final PassingHeads passing;
    private final Head[] heads = new Head[MOST];
    private int count;

    SpareHeads(PassingHeads passing) {
        this.passing = passing;
    }

    Head take() {
        if (count == 0) {
            return new Head(passing);
        }
        Head head = heads[--count];
        head.makeTailRoom();
        head.isSpare = false;
        return head;
    }

    /** It does nothing while the head is not over, or if it has been given back. */
    void giveBack(Head head) {
        if (head.isOver && !head.isSpare && count < MOST) {
            head.clear();
            head.isSpare = true;
            heads[count++] = head;
        }
    }
}
