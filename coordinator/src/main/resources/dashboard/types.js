/** @file The JSON of the coordinator's API, as far as the dashboard reads it. */

/** @typedef {{count_min: bigint, count_max: bigint}} Bounds */
/** @typedef {{min: number, max: number}} RateBounds bounds on a mean rate per second */
/** @typedef {Bounds & {rank: number, key: string, rate?: RateBounds}} Entry */
/** @typedef {Bounds & {id: string, total?: bigint, stale?: boolean, labels?: Record<string, string>}} SiteCount */
/** @typedef {Bounds & {total?: bigint, sites: SiteCount[]}} KeyTotal */
/** @typedef {{scope?: "reachable" | "prefix", status?: "degraded" | "blocked", incomplete_sites?: number}} Coverage */
/** @typedef {Partial<Bounds> & Coverage & {time: string, rank?: number}} HistoryPoint */

/**
 * @typedef {object} Definition
 * @property {string[]} [key]
 * @property {string} [separator]
 * @property {string[]} [where]
 * @property {string} [weight]
 * @property {string} [window]
 * @property {string} [time_zone]
 * @property {Record<string, string>} [sites]
 * @property {boolean} [exact_counts]
 */

/**
 * @typedef {object} RankingSummary
 * @property {string} name
 * @property {string} [created_at]
 * @property {{counted_from: string, progress: number, running_sites: number}} [backfill]
 * @property {Definition} definition
 * @property {BlockedReason} [blocked_reason] of the complete ranking
 * @property {number} counted
 * @property {number} skipped
 * @property {number} too_old
 */

/** @typedef {{retention: string, fields: string[]}} Retention */

/**
 * @typedef {object} QueryAnswer
 * @property {boolean} complete
 * @property {number} progress
 * @property {{from: string, to: string}} query
 * @property {BlockedReason} [blocked_reason]
 * @property {{key: string, count_min: bigint}[]} ranking
 * @property {bigint} [total]
 * @property {{id: string, gaps: unknown[], forked?: boolean, lost_before?: string, lagging_senders: number, clock_offset_ms?: number}[]} sites
 * @property {string[]} excluded_sites
 */

/** @typedef {"unreachable_sites" | "resolving" | "state_limit" | "link_limit" | "total_limit" | "merge_conflict"} BlockedReason */

/**
 * @typedef {object} Site
 * @property {string} id
 * @property {number} generation
 * @property {number} first
 * @property {string} [window_start]
 * @property {number} watermark
 * @property {boolean} [forked]
 * @property {number} [clock_offset_ms]
 * @property {number} [gap_first]
 * @property {number} [lagging_senders]
 * @property {string} [lost_before]
 * @property {boolean} stale
 * @property {boolean} reachable
 * @property {"active" | "log_lost" | "retired"} state
 * @property {number} lag_ms -1 if unknown
 */

/**
 * @typedef {"blocking" | "excluded" | "stale" | "retired" | "lagging_senders" | "forked" | "gap_first" | "clock_offset_ms"
 *   | "lost_before"} SiteCondition
 */

/**
 * @typedef {object} SiteSummary
 * @property {number} watermark_sum
 * @property {number} max_first
 * @property {string} [window_start]
 * @property {Partial<Record<SiteCondition, number>>} counts
 * @property {number} omitted_count the sites with a condition that the answer does not list
 */

/**
 * @typedef {object} Answer
 * @property {number} version
 * @property {number} k
 * @property {"live" | "degraded" | "blocked"} status
 * @property {"all" | "reachable" | "prefix"} [scope] absent means "all"
 * @property {string} as_of
 * @property {string} [created_at] absent if release 0.2 created the ranking
 * @property {string} [counted_from] absent if the ranking counts from its creation
 * @property {bigint} [total]
 * @property {RateBounds} [event_rate]
 * @property {string[]} blocked_by
 * @property {BlockedReason} [blocked_reason]
 * @property {string} [remedy]
 * @property {Entry[]} ranking
 * @property {Site[]} sites in a summary only those with a condition, the excluded ones among them
 * @property {string[]} excluded_sites
 * @property {number} [site_count] only in a summary
 * @property {SiteSummary} [site_summary]
 * @property {number} [storedAtMs] added by the page: the whole minute at which a stored answer was current
 * @property {boolean} [final] this and the following are only in the answer of a calendar period
 * @property {string[]} [awaited_sites]
 * @property {string} [period_start]
 * @property {string} [period_end]
 */

/**
 * @typedef {object} Replica
 * @property {string} id
 * @property {string} address HOST:PORT of its Raft listener
 * @property {"leader" | "follower" | "recovering" | "unreachable"} role
 * @property {number} [http_port]
 * @property {number} [site_links]
 * @property {{bytes_sent: number, bytes_received: number}} [wan]
 */

/** @typedef {{id: string, replicas: Replica[]}} CoordinatorStatus */

export {};
