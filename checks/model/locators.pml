/*
 * The join of names and locators, for two names with one locator at two sites, and k = 1.
 *
 * Invariant: the bounds that the verifier derives for a stated name contain its total, the locator's bound covers each name that
 * no site states, and a name that the verifier publishes is the first, with ties by name. A site may state any true mix of
 * entries, offsets and a locator, in any order. How its statements reach the replicated state is left to certificates.pml.
 *
 * Each FAULT_ macro plants one mistake. The script `check` requires a counterexample for each.
 */
#define SITE_COUNT 2
#define NAME_COUNT 2     /* In the order of their ties. */
#define MAX_COUNT 2      /* Of one name at one site. */
#define BORDER 1

#define UNSTATED 0
#define ENTRY 1
#define OFFSET 2

/* An entry and an offset have the exact count. For an unstated name it is a ghost field. */
typedef Certificate { byte count[NAME_COUNT]; byte kind[NAME_COUNT]; bit hasLocator; byte locatorBound }
Certificate sites[SITE_COUNT];

/* Temporaries, which are 0 between steps. */
short lower[NAME_COUNT], upper[NAME_COUNT], locatorUpper;
byte name, site;

#define SUM(f, n) (f(0, n) + f(1, n))
#define COUNT(s, n) sites[s].count[n]
#define HAS_KIND(s, n, k) (sites[s].kind[n] == k)
#define IS_STATED(n) (!HAS_KIND(0, n, UNSTATED) || !HAS_KIND(1, n, UNSTATED))
#define IS_DORMANT(n) (HAS_KIND(0, n, OFFSET) || HAS_KIND(1, n, OFFSET))
#define UNSTATED_COUNT(s, n) (HAS_KIND(s, n, UNSTATED) * COUNT(s, n))
#define MAX(a, b) (a > b -> a : b)

/* The sums are relative: a locator's to the border, and a name's to its locator. */
#define LOCATOR_EXCESS(s, unused) (sites[s].hasLocator * (sites[s].locatorBound - BORDER))

#ifdef FAULT_SITE_OMITS_COLLIDING_NAME
#define MAX_UNSTATED(s) (HAS_KIND(s, 0, UNSTATED) && COUNT(s, 0) > 0 -> COUNT(s, 0) : UNSTATED_COUNT(s, 1))
#else
#define MAX_UNSTATED(s) MAX(UNSTATED_COUNT(s, 0), UNSTATED_COUNT(s, 1))
#endif

#ifdef FAULT_TIE_WON_AGAINST_LOCATOR
#define PRECEDES_LOCATOR(n) (lower[n] >= locatorUpper)
#else
#define PRECEDES_LOCATOR(n) (lower[n] > locatorUpper)
#endif

inline addSite(s, n) {
    if
    :: HAS_KIND(s, n, ENTRY) ->
        lower[n] = lower[n] + COUNT(s, n);
        upper[n] = upper[n] + COUNT(s, n) - BORDER;
#ifndef FAULT_JOIN_AT_SITE_WITH_THE_NAME
        upper[n] = upper[n] - LOCATOR_EXCESS(s, n)
#endif
    :: HAS_KIND(s, n, OFFSET) -> upper[n] = upper[n] + COUNT(s, n) - BORDER
    :: else ->
#ifdef FAULT_LOWER_BOUND_FROM_LOCATOR
        lower[n] = lower[n] + sites[s].hasLocator * sites[s].locatorBound
#elif defined(FAULT_NO_JOIN)
        upper[n] = upper[n] - LOCATOR_EXCESS(s, n)
#else
        skip
#endif
    fi;
#ifndef FAULT_LOCATOR_BOUNDS_DORMANT_NAME
    upper[n] = upper[n] + (IS_DORMANT(n) && LOCATOR_EXCESS(s, n) < 0 -> -LOCATOR_EXCESS(s, n) : 0)
#endif
}

inline verify() {
    locatorUpper = SITE_COUNT * BORDER + SUM(LOCATOR_EXCESS, 0);
    for (name : 0 .. NAME_COUNT - 1) {
        upper[name] = locatorUpper;
        for (site : 0 .. SITE_COUNT - 1) { addSite(site, name) };
        assert(lower[name] <= SUM(COUNT, name) && SUM(COUNT, name) <= (IS_STATED(name) -> upper[name] : locatorUpper))
    };
    /* The verifier knows of an unstated name only through the locator. */
    assert(!(lower[0] > 0 && PRECEDES_LOCATOR(0) && (!IS_STATED(1) || lower[0] >= upper[1])) || SUM(COUNT, 0) >= SUM(COUNT, 1));
    assert(!(lower[1] > 0 && PRECEDES_LOCATOR(1) && (!IS_STATED(0) || lower[1] > upper[0])) || SUM(COUNT, 1) > SUM(COUNT, 0));
    lower[0] = 0; lower[1] = 0; upper[0] = 0; upper[1] = 0; locatorUpper = 0; name = 0; site = 0
}

/* The counts change in any way. Only a name that has an entry becomes dormant. */
inline chooseName(s, n) {
    if :: COUNT(s, n) = 0 :: COUNT(s, n) = 1 :: COUNT(s, n) = MAX_COUNT fi;
    if
    :: sites[s].kind[n] = ENTRY
    :: !HAS_KIND(s, n, UNSTATED) -> sites[s].kind[n] = OFFSET
    :: !HAS_KIND(s, n, OFFSET) -> sites[s].kind[n] = UNSTATED
    fi
}

/* The locator is chosen last: none, the exact bound, or a loose one. */
inline report(s) {
    chooseName(s, 0);
    chooseName(s, 1);
    if
    :: MAX_UNSTATED(s) <= BORDER -> sites[s].hasLocator = 0; sites[s].locatorBound = 0
    :: sites[s].hasLocator = 1; sites[s].locatorBound = MAX_UNSTATED(s)
    :: sites[s].hasLocator = 1; sites[s].locatorBound = MAX_COUNT
    fi;
    d_step { verify() }
}

active proctype reporters() {
end:
    do
    :: atomic { report(0) }
    :: atomic { report(1) }
    od
}
