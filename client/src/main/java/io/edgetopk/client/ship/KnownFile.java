package io.edgetopk.client.ship;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * A rotated file as it was last listed. Each batch saves one for each rotated file, so the JSON has no field names.
 *
 * @param originalModifiedNs the modification time with which the file was first listed with this content
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
record KnownFile(long inode, long createdNs, long modifiedNs, long originalModifiedNs, ContentIdentity content) {
    boolean isSameFile(FileStatus status) {
        return inode == status.inode() && createdNs == status.createdNs();
    }
}
