/*
 * One site's reports on their way into the replicated log: the leader's bulk queue and its acknowledgements, a ranking
 * that is created inside a session, a stream that the state ends, and sessions that restart on the same link.
 *
 * A frame has no sequence number: the leader counts each ranking's reports. Invariants: a stored report extends the
 * certificate that it was built on; a report is refused only once its session's stream has ended; and when nothing is in
 * flight, the site has a session with every ranking, in which its last report is stored.
 *
 * Each FAULT_ macro plants one mistake. The script `check` requires a counterexample for each.
 */
#define MAX_REPORT_COUNT 5
#define WINDOWED 0  /* The state can end this ranking's stream. */
#define CREATED 1   /* This ranking does not exist at first. */
#define EMPTY 0     /* The id of the empty certificate. Each report gives a new id. */
#define EXPIRED 99

mtype = { REPORT, RESUMED, RESUME, CATALOG, ACKNOWLEDGEMENT, OPEN };

/* Every queue has the fields of MESSAGE. The ids are ghost fields, except that a RESUME names its two bases with them. */
#define MESSAGE kind, number, ranking, baseId, nextId
#define QUEUE [MAX_REPORT_COUNT + 4] of { mtype, byte, bit, byte, byte }
chan routineLane = QUEUE;
chan bulkLane = QUEUE;
chan downlink = QUEUE;
chan bulkQueue = QUEUE;
chan logQueue = QUEUE;

/* The site. */
byte siteSession, reportCount, latestIds[2], unacknowledgedCounts[2];
bit siteHasCreated;

/* The leader. It has no session while an OPEN is in the log's queue. */
byte session = 1, sequences[2];
bit hasSession, isConfirmed, hasRestarted, openHasCreated;

/* The replicated state. */
byte storedIds[2], storedSequences[2];
bit isCreated, hasExpired;

/* A ghost variable: whether the log has refused a report of an ended stream since the last OPEN. */
bit isOutdated;

/* Temporaries, which are 0 between steps. `number` is a session's on the link, and a sequence number behind the leader. */
mtype kind;
byte number, baseId, nextId;
bit ranking;

#ifdef FAULT_BULK_OF_EARLIER_SESSION_ACCEPTED
#define IS_CURRENT_BULK true
#else
#define IS_CURRENT_BULK (number == session)
#endif
#ifdef FAULT_REPORT_ACCEPTED_BEFORE_RESUMED
#define ACCEPTS_REPORTS hasSession
#else
#define ACCEPTS_REPORTS isConfirmed
#endif
#ifdef FAULT_RESUME_HAS_CATALOG_OF_HELLO
#define RESUME_HAS_CREATED openHasCreated
#else
#define RESUME_HAS_CREATED isCreated
#endif
#define GET_BASE(index) (storedSequences[index] > 0 -> storedIds[index] : EMPTY)

inline clearMessage() {
    kind = 0; number = 0; ranking = 0; baseId = 0; nextId = 0
}

inline sendReport(lane, index) {
    reportCount++;
    lane ! REPORT, siteSession, index, latestIds[index], reportCount;
    latestIds[index] = reportCount
}

inline restartSession() {
    hasSession = 0; isConfirmed = 0; session++; openHasCreated = isCreated;
#ifndef FAULT_BULK_QUEUE_OUTLASTS_SESSION
    do
    :: len(bulkQueue) > 0 -> bulkQueue ? _, _, _, _, _
    :: else -> break
    od;
#endif
    logQueue ! OPEN, 0, 0, 0, 0
}

inline handleDownlinkMessage() {
    if
    :: kind == RESUME ->
        siteSession = number; siteHasCreated = ranking;
        latestIds[WINDOWED] = baseId; latestIds[CREATED] = nextId;
        unacknowledgedCounts[WINDOWED] = 0; unacknowledgedCounts[CREATED] = 0;
        routineLane ! RESUMED, number, 0, 0, 0
    :: kind == CATALOG -> siteHasCreated = 1
    :: kind == ACKNOWLEDGEMENT -> assert(unacknowledgedCounts[ranking] > 0); unacknowledgedCounts[ranking]--
    fi
}

inline applyUpdate() {
    if
    :: kind == OPEN ->
        hasSession = 1; isOutdated = 0;
        sequences[WINDOWED] = storedSequences[WINDOWED]; sequences[CREATED] = storedSequences[CREATED];
        downlink ! RESUME, session, RESUME_HAS_CREATED, GET_BASE(WINDOWED), GET_BASE(CREATED)
    :: kind == REPORT && (number == 1 || number == storedSequences[ranking] + 1) ->
        assert(baseId == (number == 1 -> EMPTY : storedIds[ranking]));
        storedIds[ranking] = nextId; storedSequences[ranking] = number
    :: else ->
        isOutdated = isOutdated || (hasExpired && ranking == WINDOWED && storedSequences[ranking] == 0);
        assert(isOutdated);
#ifndef FAULT_OUTDATED_SESSION_CONTINUES
        if
        :: hasSession -> restartSession()
        :: else -> skip
        fi
#endif
    fi
}

#define CAN_REPORT(index) (siteSession > 0 && reportCount < MAX_REPORT_COUNT && (index == WINDOWED || siteHasCreated))
#define IS_IDLE (len(routineLane) + len(bulkLane) + len(downlink) + len(bulkQueue) + len(logQueue) == 0)
#define IS_STORED(index) \
    (latestIds[index] == storedIds[index] || (storedIds[index] == EXPIRED && (latestIds[index] == EMPTY || !isOutdated)))

active proctype cluster() {
    logQueue ! OPEN, 0, 0, 0, 0;
end:
    do
    /* The site. A ranking stays in the bulk lane until its bulk reports are acknowledged. */
    :: d_step { CAN_REPORT(WINDOWED) && unacknowledgedCounts[WINDOWED] == 0 -> sendReport(routineLane, WINDOWED) }
    :: d_step { CAN_REPORT(CREATED) && unacknowledgedCounts[CREATED] == 0 -> sendReport(routineLane, CREATED) }
    :: d_step { CAN_REPORT(WINDOWED) -> unacknowledgedCounts[WINDOWED]++; sendReport(bulkLane, WINDOWED) }
    :: d_step { CAN_REPORT(CREATED) -> unacknowledgedCounts[CREATED]++; sendReport(bulkLane, CREATED) }
    :: d_step { len(downlink) > 0 -> downlink ? MESSAGE; handleDownlinkMessage(); clearMessage() }

    /* The leader receives frames. Here a bulk frame waits for all routine frames; lanes.pml has the exact rule. */
    :: d_step {
        len(routineLane) > 0 ->
        routineLane ? MESSAGE;
        if
        :: kind == RESUMED && hasSession && number == session -> isConfirmed = 1
        :: kind == REPORT && ACCEPTS_REPORTS ->
            sequences[ranking]++;
            logQueue ! REPORT, sequences[ranking], ranking, baseId, nextId
        :: else -> skip
        fi;
        clearMessage()
    }
    :: d_step {
        len(bulkLane) > 0 && len(routineLane) == 0 ->
        bulkLane ? MESSAGE;
        if
        :: isConfirmed && IS_CURRENT_BULK ->
            sequences[ranking]++;
#ifdef FAULT_BULK_ACKNOWLEDGED_ON_ARRIVAL
            downlink ! ACKNOWLEDGEMENT, 0, ranking, 0, 0;
#endif
            bulkQueue ! REPORT, sequences[ranking], ranking, baseId, nextId
        :: else -> skip
        fi;
        clearMessage()
    }

    /* A bulk report enters a batch, and only then is acknowledged. */
    :: d_step {
        len(bulkQueue) > 0 ->
        bulkQueue ? MESSAGE;
        logQueue ! MESSAGE;
#ifndef FAULT_BULK_ACKNOWLEDGED_ON_ARRIVAL
        downlink ! ACKNOWLEDGEMENT, 0, ranking, 0, 0;
#endif
        clearMessage()
    }
    :: d_step { len(logQueue) > 0 -> logQueue ? MESSAGE; applyUpdate(); clearMessage() }

    /* Each of these happens once: a new hello, the creation of a ranking, and the expiry of the site's window. */
    :: d_step { hasSession && !hasRestarted -> hasRestarted = 1; restartSession() }
    :: d_step {
        !isCreated ->
        isCreated = 1;
        if
        :: hasSession -> downlink ! CATALOG, 0, 0, 0, 0
        :: else -> skip
        fi
    }
    :: d_step {
        !hasExpired && storedSequences[WINDOWED] > 0 ->
        hasExpired = 1; storedIds[WINDOWED] = EXPIRED;
#ifndef FAULT_EXPIRED_STREAM_CONTINUES
        storedSequences[WINDOWED] = 0
#endif
    }

    :: d_step { IS_IDLE -> assert(isConfirmed && siteHasCreated == isCreated && IS_STORED(WINDOWED) && IS_STORED(CREATED)) }
    od
}
