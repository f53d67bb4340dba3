/*
 * Certificates, dormant offsets, failover, site restart, reset and merge, for one key at two sites.
 *
 * Invariant: for every set of sites, the bounds that the verifier derives from the replicated state contain the key's
 * true total at the certified cuts. While the coordinator keeps the sites' single offsets, their total is also exact, so
 * a site that has left cannot block a ranking. Keys do not interact in any of these steps, and the verifier's order follows from
 * such bounds alone, so one key stands for all. Order rules and tie borders are left to the verifier's property tests.
 *
 * Each FAULT_ macro plants one mistake. The script `check` requires a counterexample for each.
 */
#define SITE_COUNT 2
#define MAX_COUNT 2      /* Of the key at one site. */
#define BORDER 1         /* A key with neither an entry nor an offset has at most this count. */
#define GUARD 1          /* An entry states value <= count <= value + GUARD. */
#define MAX_PENDING 2    /* Reports of one site that are sent and not committed. */
#define RECEIVER 0       /* Only this site is reset, and it receives the merge. */
#define RETIRED 1

#define UNTRACKED 0
#define ENTRY 1
#define OFFSET 2

/* What a site states about the key. Equality of two stands for equality of their digests. */
typedef Certificate { byte kind; byte value; bit includesRetired }
/* The diff from the previous certificate: next.includesRetired is 1 if that changes. cutCount is a ghost field: the site's own events at the cut. */
typedef Report { Certificate next; bit startsStream; bit wakes; byte oldOffset; byte cutCount }

typedef Site {
    byte count;          /* Durable: the site's own events. */
    bit hasMerged;       /* Durable: the retired site's events are included. */
    Certificate current;
    bit hasHistory;      /* The certificates of this stream are in memory. */
    bit hasSession;
    bit startsStream;
    byte pendingCount;
    Report pending[MAX_PENDING]
}
Site sites[SITE_COUNT];
bit isRetired;

/* The replicated state. Of a committed offset the verifier may read isHolder and total, and the value only while hasSiteOffsets. */
Certificate committed[SITE_COUNT];
bit isHolder[SITE_COUNT];
byte total;
bit hasSiteOffsets;
byte cutCounts[SITE_COUNT]; /* Ghost. */

Certificate EMPTY;
Report NO_REPORT;
/* Temporaries, which are 0 between steps. */
byte lower, upper, truth, member, siteSet, hasHolder, tailIndex, newKind, newValue, wasMerged;

#define COUNT(s) (sites[s].count + (sites[s].hasMerged -> sites[RETIRED].count : 0))
#define CAN_REPORT(s) (sites[s].hasSession && sites[s].pendingCount < MAX_PENDING)
#define HEAD(s) sites[s].pending[0]
#define TAIL(s) sites[s].pending[tailIndex]
#define IS_TRUE(c, count) (c.kind == UNTRACKED && count <= BORDER || c.kind == OFFSET && count <= c.value \
    || c.kind == ENTRY && c.value <= count && count <= c.value + GUARD)
#ifdef FAULT_RELOAD_WITHOUT_DIGEST
#define IS_SAME(a, b) true
#elif defined(FAULT_DIGEST_OMITS_COVERAGE)
#define IS_SAME(a, b) (a.kind == b.kind && a.value == b.value)
#else
#define IS_SAME(a, b) (a.kind == b.kind && a.value == b.value && a.includesRetired == b.includesRetired)
#endif
#define KNOWN_OFFSET(s) (hasSiteOffsets * isHolder[s] * committed[s].value)

inline copyCertificate(to, from) {
    to.kind = from.kind; to.value = from.value; to.includesRetired = from.includesRetired
}

inline copyReport(to, from) {
    copyCertificate(to.next, from.next);
    to.startsStream = from.startsStream; to.wakes = from.wakes; to.oldOffset = from.oldOffset; to.cutCount = from.cutCount
}

inline checkBounds() {
    assert(!hasSiteOffsets || total == KNOWN_OFFSET(0) + KNOWN_OFFSET(1));
    for (siteSet : 1 .. 3) {
        lower = 0; upper = 0; truth = 0; hasHolder = 0;
        for (member : 0 .. SITE_COUNT - 1) {
            if
            :: !(siteSet >> member & 1) -> skip
            :: siteSet >> member & 1 && member == RETIRED && committed[RECEIVER].includesRetired ->
#ifdef FAULT_COUNT_MERGED_SITE_TWICE
                lower = lower + (committed[member].kind == ENTRY -> committed[member].value : 0)
#else
                skip
#endif
            :: else ->
                truth = truth + cutCounts[member] + (committed[member].includesRetired -> sites[RETIRED].count : 0);
                if
                :: committed[member].kind == ENTRY ->
                    lower = lower + committed[member].value;
                    upper = upper + committed[member].value + GUARD
                :: committed[member].kind != ENTRY && isHolder[member] -> hasHolder = 1
                :: else -> upper = upper + BORDER
                fi
            fi
        }
        upper = upper + hasHolder * (total - !(siteSet & 1) * KNOWN_OFFSET(0) - !(siteSet & 2) * KNOWN_OFFSET(1));
#ifdef FAULT_TOTAL_AS_LOWER_BOUND
        lower = lower + hasHolder * total;
#endif
        assert(lower <= truth && truth <= upper)
    };
    lower = 0; upper = 0; truth = 0; hasHolder = 0; member = 0; siteSet = 0
}

#define SEND_REPORT(s, k, v) newKind = k; newValue = v; appendReport(s)
inline appendReport(s) {
    tailIndex = sites[s].pendingCount;
    TAIL(s).wakes = sites[s].current.kind == OFFSET && newKind != OFFSET;
#ifdef FAULT_SUBTRACT_NEW_COUNT
    TAIL(s).oldOffset = TAIL(s).wakes * newValue;
#else
    TAIL(s).oldOffset = TAIL(s).wakes * sites[s].current.value;
#endif
    sites[s].current.value = newValue;
    sites[s].current.kind = newKind;
    copyCertificate(TAIL(s).next, sites[s].current);
#ifndef FAULT_MERGE_NOT_STATED
    TAIL(s).next.includesRetired = sites[s].current.includesRetired != sites[s].hasMerged;
    sites[s].current.includesRetired = sites[s].hasMerged;
#endif
    TAIL(s).startsStream = sites[s].startsStream;
    TAIL(s).cutCount = sites[s].count;
    sites[s].startsStream = 0;
    sites[s].pendingCount++;
    tailIndex = 0; newKind = 0; newValue = 0
}

inline clearHolder(s) {
    isHolder[s] = 0;
    total = (isHolder[0] || isHolder[1] -> total : 0);
    hasSiteOffsets = hasSiteOffsets && (isHolder[0] || isHolder[1])
}

/* Without the single offsets, the total stays too large until its last holder leaves. */
inline removeHolder(s) {
#ifndef FAULT_REMOVED_SITE_KEEPS_OFFSET
    total = total - KNOWN_OFFSET(s);
#endif
    clearHolder(s)
}

/* A merged site loses its offset, so its certificate must not count again if the receiver loses the merge. */
inline applyMergeChange() {
    if
    :: committed[RECEIVER].includesRetired -> removeHolder(RETIRED)
#ifndef FAULT_MERGED_CERTIFICATE_COUNTS_AGAIN
    :: wasMerged && !committed[RECEIVER].includesRetired ->
        copyCertificate(committed[RETIRED], EMPTY);
        cutCounts[RETIRED] = 0
#endif
    :: else -> skip
    fi;
    wasMerged = 0
}

inline applyReport(s) {
    wasMerged = committed[RECEIVER].includesRetired;
    HEAD(s).next.includesRetired = HEAD(s).next.includesRetired != (!HEAD(s).startsStream && committed[s].includesRetired);
    if
#ifndef FAULT_NEW_STREAM_KEEPS_HOLDER
    :: HEAD(s).startsStream -> removeHolder(s)
#endif
    :: HEAD(s).wakes ->
        total = (total > HEAD(s).oldOffset -> total - HEAD(s).oldOffset : 0);
        clearHolder(s)
    :: HEAD(s).next.kind == OFFSET && committed[s].kind == ENTRY ->
        hasSiteOffsets = hasSiteOffsets || !(isHolder[0] || isHolder[1]);
        total = total + HEAD(s).next.value;
        /* Saturation only bounds the model. A smaller total can only break the invariant sooner. */
        total = (total > SITE_COUNT * MAX_COUNT + 1 -> SITE_COUNT * MAX_COUNT + 1 : total);
        isHolder[s] = 1
    :: else -> skip
    fi;
    copyCertificate(committed[s], HEAD(s).next);
    cutCounts[s] = HEAD(s).cutCount;
    applyMergeChange();
    checkBounds()
}

inline removeHead(s) {
    copyReport(sites[s].pending[0], sites[s].pending[1]);
    copyReport(sites[s].pending[1], NO_REPORT);
    sites[s].pendingCount--
}

inline dropPending(s) {
    copyReport(sites[s].pending[0], NO_REPORT);
    copyReport(sites[s].pending[1], NO_REPORT);
    sites[s].pendingCount = 0
}

/* The leader names the committed certificate only when no earlier report of the site can still be committed. */
inline openSession(s) {
#ifndef FAULT_RESUME_BEFORE_PENDING_REPORTS
    dropPending(s);
#endif
    sites[s].hasSession = 1;
    sites[s].hasHistory = 1;
    sites[s].startsStream = 0
}

inline stopSite(s) {
    sites[s].hasSession = 0; sites[s].hasHistory = 0; sites[s].startsStream = 0;
    copyCertificate(sites[s].current, EMPTY)
}

active proctype receiver() {
#define S RECEIVER
end:
    do
    /* An event arrives, or leaves a window. */
    :: d_step { COUNT(S) < MAX_COUNT -> sites[S].count++ }
    :: d_step { sites[S].count > 0 -> sites[S].count-- }

    /* A keepalive; an exact or a rounded count, which also wakes an offset; an entry that goes dormant; an evicted entry. */
#ifdef FAULT_NO_WAKE
    :: d_step { CAN_REPORT(S) && sites[S].current.kind == OFFSET -> SEND_REPORT(S, OFFSET, sites[S].current.value) }
#endif
    :: d_step {
        CAN_REPORT(S) && IS_TRUE(sites[S].current, COUNT(S)) ->
        SEND_REPORT(S, sites[S].current.kind, sites[S].current.value)
    }
    :: d_step { CAN_REPORT(S) -> SEND_REPORT(S, ENTRY, COUNT(S)) }
#ifdef FAULT_ROUND_OUT_OF_BOUNDS
    :: d_step { CAN_REPORT(S) && COUNT(S) < MAX_COUNT -> SEND_REPORT(S, ENTRY, COUNT(S) + 1) }
#else
    :: d_step { CAN_REPORT(S) && COUNT(S) >= GUARD -> SEND_REPORT(S, ENTRY, COUNT(S) - GUARD) }
#endif
    :: d_step { CAN_REPORT(S) && sites[S].current.kind == ENTRY -> SEND_REPORT(S, OFFSET, COUNT(S)) }
    :: d_step { CAN_REPORT(S) && sites[S].current.kind == ENTRY && COUNT(S) <= BORDER -> SEND_REPORT(S, UNTRACKED, 0) }

    /* Sequence numbers make the state machine apply a session's reports once each, in order. */
    :: d_step { sites[S].pendingCount > 0 -> applyReport(S); removeHead(S) }

    /* The coordinator drops the single offsets to save memory. */
    :: d_step { hasSiteOffsets -> hasSiteOffsets = 0; checkBounds() }

    /* Failover or a lost link; a crash. Any prefix of the pending reports is still committed. */
    :: d_step { sites[S].hasSession -> sites[S].hasSession = 0 }
    :: d_step { stopSite(S) }

    /* A session continues from memory, or from the journal, or starts a new stream without offsets. */
    :: d_step {
        !sites[S].hasSession && sites[S].hasHistory ->
        openSession(S);
#ifdef FAULT_OFFSET_NOT_REWOUND
        if
        :: sites[S].current.kind == OFFSET -> skip
        :: else -> copyCertificate(sites[S].current, committed[S])
        fi
#else
        copyCertificate(sites[S].current, committed[S])
#endif
    }
    :: atomic {
        /* The journal lags, and may be of a rewound branch, so it may hold any certificate. */
        !sites[S].hasSession && !sites[S].hasHistory ->
        if :: sites[S].current.kind = ENTRY :: sites[S].current.kind = OFFSET fi;
        if :: sites[S].current.value = 0 :: sites[S].current.value = 1 :: sites[S].current.value = MAX_COUNT fi;
        if :: sites[S].current.includesRetired = 0 :: sites[S].current.includesRetired = 1 fi;
        if
        :: IS_SAME(sites[S].current, committed[S]) -> d_step { openSession(S) }
        :: else -> d_step { stopSite(S) }
        fi
    }
    :: d_step {
        !sites[S].hasSession ->
        openSession(S);
        copyCertificate(sites[S].current, EMPTY);
        sites[S].startsStream = 1
    }

    /* The operator merges the retired site into this one, and resets this one's log. */
    :: d_step { isRetired && sites[S].count + sites[RETIRED].count <= MAX_COUNT -> sites[S].hasMerged = 1 }
    :: d_step { stopSite(S); sites[S].count = 0; sites[S].hasMerged = 0 }
    od
}

/*
 * Sessions of different sites share no state, so the second site needs none: its reports are committed at once. It
 * shares the key's total with the first, and is retired with or without an event that it never reported.
 */
#define COMMIT_REPORT(isFirst, k, v) sites[RETIRED].startsStream = isFirst; SEND_REPORT(RETIRED, k, v); commitAtOnce()
inline commitAtOnce() {
    applyReport(RETIRED);
    dropPending(RETIRED)
}

active proctype retiring() {
#define R RETIRED
    do
    :: d_step { sites[R].count < MAX_COUNT -> sites[R].count++; COMMIT_REPORT(0, ENTRY, sites[R].count) }
    :: d_step { sites[R].current.kind == ENTRY -> COMMIT_REPORT(0, OFFSET, sites[R].count) }
    :: d_step { copyCertificate(sites[R].current, EMPTY); COMMIT_REPORT(1, ENTRY, sites[R].count) }
    :: atomic { isRetired = 1; break }
    :: atomic { sites[R].count < MAX_COUNT -> sites[R].count++; isRetired = 1; break }
    od
}
