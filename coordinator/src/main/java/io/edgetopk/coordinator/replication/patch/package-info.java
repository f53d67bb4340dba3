/**
 * Corrections of Ratis 3.3.1, and access to its private members. Review each at an upgrade: a class goes when a release has
 * its upstream fix. journal/ratis-guards.md has the analyses.
 *
 * <ul>
 *   <li>{@link AppendGuard}, with {@link SnapshotLoadMonitor}: RATIS-2644, RATIS-2902 and RATIS-2906. The fix of the first
 *       is not sufficient.
 *   <li>{@link TransferGuard}: RATIS-2834.
 *   <li>{@link MetadataFiles}: related to RATIS-2645, whose fix stops the server but does not keep the file.
 *   <li>No known upstream issue: {@link AppendBuffer}, {@link LogSegments}, {@link PeerChannels}, {@link
 *       SnapshotFlowControl} and {@link TornLogTail}.
 * </ul>
 */
package io.edgetopk.coordinator.replication.patch;
