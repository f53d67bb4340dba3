/** @file The JSON of the coordinator's API, as far as the dashboard reads it. */

/** @typedef {{count_min: bigint, count_max: bigint}} Bounds */
/** @typedef {Bounds & {rank: number, key: string}} Entry */
/** @typedef {Bounds & {sites: (Bounds & {id: string, labels?: Record<string, string>})[]}} KeyTotal */
/** @typedef {Partial<Bounds> & {time: string, rank?: number}} HistoryPoint */

/** @typedef {{key?: string[], where?: string[], weight?: string, window?: string, time_zone?: string}} Definition */
/** @typedef {{name: string, definition: Definition, skipped: number, too_old: number}} RankingSummary */

/** @typedef {{min: number, max: number}} RateBounds bounds on a mean rate per second */

/**
 * @typedef {object} Site
 * @property {string} id
 * @property {number} generation
 * @property {number} first
 * @property {string} [window_start]
 * @property {number} watermark
 * @property {boolean} [forked]
 * @property {number} [clock_offset_ms]
 * @property {boolean} stale
 * @property {boolean} reachable
 * @property {"active" | "log_lost" | "retired"} state
 * @property {number} lag_ms -1 if unknown
 */

/**
 * @typedef {object} Answer
 * @property {number} version
 * @property {number} k
 * @property {"live" | "degraded" | "blocked"} status
 * @property {string} as_of
 * @property {string[]} blocked_by
 * @property {"unreachable_sites" | "resolving" | "state_limit" | "link_limit" | "total_limit" | "merge_conflict"} [blocked_reason]
 * @property {Entry[]} ranking
 * @property {Site[]} sites
 * @property {string[]} excluded_sites
 */

/**
 * @typedef {object} Replica
 * @property {string} id
 * @property {string} address HOST:PORT of its Raft listener
 * @property {"leader" | "follower" | "recovering" | "unreachable"} role
 * @property {number} [http_port]
 * @property {{bytes_sent: number, bytes_received: number}} [wan]
 */

/** @typedef {{id: string, replicas: Replica[]}} CoordinatorStatus */

export {};
