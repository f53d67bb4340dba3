/**
 * Corrections of Ratis 3.3.1, and access to its private members. Review each at an upgrade: a class goes when a release has
 * its upstream fix. journal/ratis-guards.md has the analyses.
 *
 * <ul>
 *   <li>{@link AppendGuard}, with {@link SnapshotLoadMonitor}: RATIS-2644, RATIS-2902 and RATIS-2906. The fix of the first
 *       is not sufficient.
 *   <li>{@link TransferGuard}: RATIS-2834.
 *   <li>{@link ElectionSwitch}: RATIS-2645 for its stalled candidate. Its other methods have no public equivalent.
 *   <li>{@link MetadataFiles}: related to RATIS-2645, whose fix stops the server.
 *   <li>{@link EmptyLogVoter} lifts a guard of Ratis where the restart gate replaces it.
 *   <li>No known upstream issue: {@link AppendBuffer}, {@link LogSegments}, {@link NonMemberVoter}, {@link
 *       PeerChannels}, {@link SnapshotFlowControl} and {@link TornLogTail}.
 * </ul>
 */
package io.edgetopk.coordinator.replication.patch;
