package dev.weft.check.workload;

import dev.weft.Shared;
import dev.weft.check.record.Ids;

/**
 * A cell that is not plain, since it may call code that is not woven. So each of its calls has a thread.
 *
 * <p>Such a call makes an object's threads wait for their saves. Only some cells make it, so that the others put overlapping saves to the test.
 */
@Shared
public class GeneralCell extends Cell {
    @Override
    long takeIn(int cell, long digest, long write) {
        return cell % 8 == 3 ? Ids.digest(digest, write) : super.takeIn(cell, digest, write);
    }
}
