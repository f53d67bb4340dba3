package io.edgetopk.simulator.faults;

/** The faults, and the operator's actions, that {@link FaultInjector} can draw. Those of a site also hit its mirrors. */
enum FaultKind {
    SITE_CRASH,
    /** Repeated crashes between two disk operations: in a commit, a snapshot, a spill, a copy or a recovery. */
    SITE_CRASH_IN_DISK_OPERATION,
    /** A crash between a write and its sync. */
    SITE_CRASH_IN_SYNC,
    SITE_PAUSE,
    SITE_DISK_FULL,
    /** Reads of a cut take up to seconds, as a scan of cold keys does. */
    SITE_SLOW_READS,
    SITE_DISK_EMPTIED,
    /** The site returns with a copy of its disk from earlier in the run. */
    SITE_DISK_ROLLED_BACK,
    SITE_IDLE,
    /** Until the faults end, the site has the lowest link rate, at which a report of a few new keys takes the bulk lane. */
    SITE_LOW_LINK_RATE,
    /** One or both directions between a site and some replicas, or only the leader. */
    PARTITION,
    CONNECTION_RESET,
    /** A connection loses all packets from now on, and neither end is told. Its datagrams still pass. */
    CONNECTION_BLACK_HOLE,
    /** The same, and the site's datagrams get another source address. */
    NAT_RESTART,
    /** Packet loss, long and variable delays and little bandwidth. */
    SLOW_LINK,
    /** A firewall drops UDP in one or both directions. */
    DATAGRAMS_BLOCKED,
    DATAGRAMS_DUPLICATED_AND_REORDERED,
    /** The link loses all packets of some intervals. */
    LOSS_BURSTS,
    /** A NAT gives the site's datagrams another source address. */
    ADDRESS_CHANGE,
    COORDINATOR_CRASH,
    COORDINATOR_PAUSE,
    /** A replica is cut off from the other replicas, but not from the sites. */
    COORDINATOR_ISOLATION,
    COORDINATOR_LAG,
    COORDINATOR_SNAPSHOT,
    /** Some commits take longer than the timeout of their proposal. */
    COMMIT_STALL,
    /** Proposals reach the log late: after their retries, or after later ones. */
    SUBMISSION_DELAY,
    LEADER_CHANGE,
    WALL_CLOCK_STEP,
    /** Replicas that start from now on have another k, and other limits. */
    SETTINGS_CHANGE,
    POWER_LOSS_EVERYWHERE,
    /** Creates one of a few rankings, changes its k, or deletes it. */
    RANKING_COMMAND,
    RETIRE_COMMAND,
    RESET_COMMAND,
    /** Stops a site for the rest of the run, retires it and merges it into another. */
    MERGE
}
