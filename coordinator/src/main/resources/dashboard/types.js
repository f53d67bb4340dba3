/** @file The JSON of the coordinator's API, as far as the dashboard reads it. */

/** @typedef {{rank: number, key: string, count_min: number, count_max: number}} Entry */

/** @typedef {{min: number, max: number}} RateBounds bounds on a mean rate per second */

/**
 * @typedef {object} Site
 * @property {string} id
 * @property {number} generation
 * @property {number} watermark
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
 * @property {"unreachable_sites" | "resolving" | "state_limit"} [blocked_reason]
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
