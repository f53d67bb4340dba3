package io.edgetopk.client.ship;

/**
 * What has been read from a file that was shipped without following.
 *
 * @param checksum the CRC32C of the content before {@code position}
 */
record FileCheckpoint(long inode, long modifiedNs, long checksum, ReadPosition position) {}
