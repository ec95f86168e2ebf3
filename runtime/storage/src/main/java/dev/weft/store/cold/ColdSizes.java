package dev.weft.store.cold;

/**
 * In bytes.
 *
 * @param file a file takes no more batches once it has this size
 * @param batch values are written and synced in batches of about this size at most
 * @param step about what one hold of the loop lock copies, and one job reads
 * @param cache what the values that have been read may take
 */
public record ColdSizes(int file, int batch, int step, int cache) {}
