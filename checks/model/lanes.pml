/*
 * The reports of two rankings in one session: two lanes, key names, shared increments, rounding and a deletion.
 *
 * A report is a residual against the ranking's previous value, so both ends must decode each ranking's reports in order
 * and against the same base. Invariants: the leader can decode every frame, and each value that it holds is within its
 * stated error of the site's count at that report's cut. Both rankings count the weights of one key.
 *
 * Each FAULT_ macro plants one mistake. The script `check` requires a counterexample for each.
 */
#define MAX_COUNT 3
#define MAX_IN_FLIGHT 2  /* Frames in each lane. */
#define FIRST 0          /* Its increment predicts that of the other. Only this ranking is deleted. */
#define SECOND 1         /* Its values can be rounded to even numbers. */

/* A frame: whether it has each ranking, their residuals, the second's error, whether the key is named, and the true count (a ghost field). */
chan routineLane = [MAX_IN_FLIGHT] of { bit, bit, short, short, bit, bit, byte };
/* The last field is the number of routine frames in flight that were sent before it. */
chan bulkLane = [MAX_IN_FLIGHT] of { bit, bit, short, short, bit, bit, byte, byte };

/* The site. An acknowledgement of a bulk frame takes no time here: a later one only keeps a ranking in the bulk lane for longer. */
byte count;
short sentValues[2];
byte bulkCounts[2];
bit isNamedInRoutine, isNamedInBulk, knowsDeletion;

/* The leader. */
short values[2];
bit knowsName, isDeleted;

/* Temporaries, which are 0 between steps. */
bit hasFirst, hasSecond, error, hasName;
short firstResidual, secondResidual;
byte cutCount, precedingCount, index;

#define FRAME hasFirst, hasSecond, firstResidual, secondResidual, error, hasName, cutCount
#ifdef FAULT_ROUTINE_OVERTAKES_BULK
#define IS_ROUTINE(ranking) true
#else
#define IS_ROUTINE(ranking) (bulkCounts[ranking] == 0)
#endif
#ifdef FAULT_NAME_FROM_BULK_IN_FLIGHT
#define HAS_BULK_ARRIVED true
#else
#define HAS_BULK_ARRIVED (len(bulkLane) == 0)
#endif
#ifdef FAULT_BULK_OVERTAKES_ROUTINE
#define IS_BULK_DELIVERABLE (len(bulkLane) > 0)
#else
#define IS_BULK_DELIVERABLE (bulkLane ? [FRAME, 0])
#endif

inline clearFrame() {
    hasFirst = 0; hasSecond = 0; firstResidual = 0; secondResidual = 0; error = 0; hasName = 0; cutCount = 0;
    precedingCount = 0; index = 0
}

inline encodeCounts(first, second, rounds) {
    hasFirst = first; hasSecond = second; error = rounds; cutCount = count;
    firstResidual = hasFirst * (count - sentValues[FIRST]);
    sentValues[FIRST] = sentValues[FIRST] + firstResidual;
    if
    :: hasSecond ->
        secondResidual = count - error * (count % 2) - sentValues[SECOND] - firstResidual;
#ifdef FAULT_SITE_KEEPS_UNROUNDED_VALUE
        sentValues[SECOND] = count
#else
        sentValues[SECOND] = count - error * (count % 2)
#endif
    :: else -> skip
    fi;
#ifdef FAULT_ROUNDING_ERROR_NOT_STATED
    error = 0
#endif
}

inline sendRoutine(withFirst, withSecond, withRounding) {
    encodeCounts(withFirst, withSecond, withRounding);
    hasName = !isNamedInRoutine && !(isNamedInBulk && HAS_BULK_ARRIVED);
    isNamedInRoutine = isNamedInRoutine || hasName;
    routineLane ! FRAME;
    clearFrame()
}

inline sendBulk(ranking, withRounding) {
    encodeCounts((ranking == FIRST), (ranking == SECOND), withRounding);
    hasName = !isNamedInRoutine && !isNamedInBulk;
    isNamedInBulk = isNamedInBulk || hasName;
    bulkCounts[ranking]++;
    bulkLane ! FRAME, len(routineLane);
    clearFrame()
}

inline decodeFrame() {
    knowsName = knowsName || hasName;
    assert(knowsName);
#ifdef FAULT_DELETED_PART_NOT_DECODED
    hasFirst = hasFirst && !isDeleted;
    firstResidual = hasFirst * firstResidual;
#endif
#ifdef FAULT_FRAME_WITH_DELETED_PART_DROPPED
    hasSecond = hasSecond && !(hasFirst && isDeleted);
#endif
    values[FIRST] = values[FIRST] + firstResidual;
#ifdef FAULT_INCREMENT_NOT_SHARED
    firstResidual = 0;
#endif
    values[SECOND] = values[SECOND] + hasSecond * (firstResidual + secondResidual);
    assert(!hasFirst || isDeleted || values[FIRST] == cutCount);
    assert(!hasSecond || values[SECOND] - error <= cutCount && cutCount <= values[SECOND] + error)
}

/* One routine frame less precedes each bulk frame in flight. */
inline advanceBulkFrames() {
    for (index : 1 .. len(bulkLane)) {
        bulkLane ? FRAME, precedingCount;
        bulkLane ! FRAME, (precedingCount > 0 -> precedingCount - 1 : 0)
    }
}

#define HAS_FIRST !knowsDeletion
#define ROUTINE_HAS_ROOM (len(routineLane) < MAX_IN_FLIGHT)
#define BULK_HAS_ROOM (len(bulkLane) < MAX_IN_FLIGHT)

active proctype session() {
end:
    do
    :: d_step { count < MAX_COUNT -> count++ }

    /* Any part can be large, and any can miss the frame of the other ranking. */
    :: d_step { ROUTINE_HAS_ROOM && HAS_FIRST && IS_ROUTINE(FIRST) -> sendRoutine(1, 0, 0) }
    :: d_step { ROUTINE_HAS_ROOM && IS_ROUTINE(SECOND) -> sendRoutine(0, 1, 0) }
    :: d_step { ROUTINE_HAS_ROOM && IS_ROUTINE(SECOND) -> sendRoutine(0, 1, 1) }
    :: d_step { ROUTINE_HAS_ROOM && HAS_FIRST && IS_ROUTINE(FIRST) && IS_ROUTINE(SECOND) -> sendRoutine(1, 1, 0) }
    :: d_step { ROUTINE_HAS_ROOM && HAS_FIRST && IS_ROUTINE(FIRST) && IS_ROUTINE(SECOND) -> sendRoutine(1, 1, 1) }
    :: d_step { BULK_HAS_ROOM && HAS_FIRST -> sendBulk(FIRST, 0) }
    :: d_step { BULK_HAS_ROOM -> sendBulk(SECOND, 0) }
    :: d_step { BULK_HAS_ROOM -> sendBulk(SECOND, 1) }

    /* A routine frame never waits for a bulk frame. A bulk frame waits for the routine frames that were sent before it. */
    :: d_step { len(routineLane) > 0 -> routineLane ? FRAME; decodeFrame(); advanceBulkFrames(); clearFrame() }
    :: d_step {
        IS_BULK_DELIVERABLE ->
        bulkLane ? FRAME, precedingCount;
        bulkCounts[hasSecond]--;
        decodeFrame();
        clearFrame()
    }

    /* The leader deletes the first ranking, and the site learns of that later. */
    :: d_step { !isDeleted -> isDeleted = 1 }
    :: d_step { isDeleted && !knowsDeletion -> knowsDeletion = 1 }
    od
}
