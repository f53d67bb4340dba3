package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.coordinator.Answer.SiteState;
import io.edgetopk.protocol.coordinator.Command.Batch;
import io.edgetopk.protocol.coordinator.Command.Certify;
import io.edgetopk.protocol.coordinator.Command.Initialize;
import io.edgetopk.protocol.coordinator.Command.MarkLogLost;
import io.edgetopk.protocol.coordinator.Command.Open;
import io.edgetopk.protocol.coordinator.Command.Reset;
import io.edgetopk.protocol.coordinator.Command.Retire;
import io.edgetopk.protocol.coordinator.Command.SetReachable;
import io.edgetopk.protocol.coordinator.Command.Update;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine: the site registry, each site's latest certificate and the published answers. It
 * depends only on the committed entries and their stamps. The non-private fields are what a snapshot stores.
 */
final class ReplicatedState {
    /** With {@link Certificate#MAX_WATERMARK}, this keeps every sum of counts within a long. */
    static final int MAX_SITES = 8000;

    /** With this unit, the wall clock fits a generation until the year 2650. */
    private static final long MS_PER_GENERATION = 10_000;

    /**
     * What an entry did.
     *
     * @param error why an operator's command was refused
     * @param rejectedSites the sites whose reports were invalid, with the cause
     */
    record Result(@Nullable String error, Map<String, String> rejectedSites) {
        static final Result SUCCESS = new Result(null, Map.of());
    }

    /** 0 until the cluster is initialized. */
    long clusterId;

    long term;
    long monotonicMs;
    long batchNumber;

    CoordinatorSettings settings = new CoordinatorSettings(1, false, 1);
    final SortedMap<String, SiteRecord> sites = new TreeMap<>();
    final RankingState ranking = new RankingState(0);

    long getEntryCount() {
        return ranking.getEntryCount();
    }

    long getNextExpiryMs() {
        return ranking.getNextExpiryMs();
    }

    Result apply(Stamp stamp, Command command) {
        advanceClock(stamp);
        Result result = Result.SUCCESS;
        boolean changed = ranking.needsVerification;
        boolean mayDefer = ranking.needsVerification;
        if (command instanceof Batch batch) {
            if (batch.term() == term && batch.number() > batchNumber) {
                batchNumber = batch.number();
                changed |= !batch.updates().isEmpty()
                        || !batch.settings().equals(settings)
                        || ranking.publication.getAnswer() == null;
                settings = batch.settings();
                int siteCount = sites.size();
                result = applyUpdates(batch.updates());
                // A new site acknowledges events from now on, so the answer must list it.
                mayDefer = batch.defersVerification() && sites.size() == siteCount;
            }
        } else if (!(command instanceof Command.Barrier)) {
            result = new Result(applyOperatorCommand(command, stamp), Map.of());
            mayDefer = false;
            changed |= result.error() == null;
        }
        ranking.needsVerification = changed;
        if (!(changed && mayDefer && monotonicMs < getNextExpiryMs())) {
            ranking.publish(new RankingState.Context(
                    1,
                    settings,
                    monotonicMs,
                    stamp.epochMs(),
                    stamp.epochMs(),
                    clusterId != 0 && batchNumber > 0,
                    sites.values().stream().noneMatch(site -> site.awaited)));
        }
        return result;
    }

    private SiteRecord registerSite(String siteId) {
        SiteRecord site = new SiteRecord(siteId);
        ranking.resetSite(site);
        return site;
    }

    private void advanceClock(Stamp stamp) {
        if (stamp.term() == term) {
            monotonicMs = Math.max(monotonicMs, stamp.monotonicMs());
            return;
        }
        term = stamp.term();
        monotonicMs = stamp.monotonicMs();
        batchNumber = 0;
        ranking.forgetSealTimes();
    }

    private Result applyUpdates(List<Update> updates) {
        Map<String, String> rejected = new LinkedHashMap<>();
        for (Update update : updates) {
            SiteRecord site = sites.get(update.siteId());
            if (update instanceof Open open) {
                applyOpen(open, site);
            } else if (site != null && update instanceof Certify certify) {
                try {
                    applyCertify(certify, site);
                } catch (MalformedDataException exception) {
                    rejected.putIfAbsent(site.id, String.valueOf(exception.getMessage()));
                }
            } else if (site != null && update instanceof MarkLogLost lost && lost.generation() == site.generation) {
                markLogLost(site);
            } else if (site != null && update instanceof SetReachable change) {
                site.reachable = change.reachable();
            }
        }
        return new Result(null, rejected);
    }

    private void applyOpen(Open open, @Nullable SiteRecord registered) {
        boolean otherCluster = open.clusterId() != 0 && open.clusterId() != clusterId;
        if (clusterId == 0 || otherCluster || (registered == null && sites.size() == MAX_SITES)) {
            return;
        }
        SiteRecord site = sites.computeIfAbsent(open.siteId(), this::registerSite);
        if (registered == null && open.clusterId() == 0) {
            ranking.getSite(site.id).sealedAtMs = monotonicMs; // A log acknowledges nothing before it is registered.
        }
        // A rebuilt cluster expects the intact log that the site had, and continues its generation.
        if (site.logId == 0 && !(site.awaited && open.generation() == 0)) {
            if (site.awaited || registered == null) {
                site.generation = Math.max(site.generation, open.generation());
            }
            site.logId = open.logId();
        } else if (site.logId != open.logId()) {
            markLogLost(site);
        }
    }

    private static void markLogLost(SiteRecord site) {
        if (site.state == SiteState.ACTIVE) {
            site.state = SiteState.LOG_LOST;
        }
    }

    private void applyCertify(Certify certify, SiteRecord site) {
        MalformedDataException.checkRange("generation", certify.generation(), site.generation, site.generation);
        site.certifiedWatermark = ranking.applyReport(certify, monotonicMs).watermark();
        site.certifiedIncarnationId = certify.streamId().incarnationId();
        site.state = SiteState.ACTIVE;
        site.awaited = false;
    }

    /** Returns why the command was refused, or null. */
    private @Nullable String applyOperatorCommand(Command command, Stamp stamp) {
        if (command instanceof Initialize initialize) {
            return applyInitialize(initialize);
        }
        String siteId = command instanceof Retire retire ? retire.siteId() : ((Reset) command).siteId();
        SiteRecord site = sites.get(siteId);
        if (site == null) {
            return "site " + siteId + " is not registered";
        } else if (command instanceof Reset) {
            site.generation = chooseNextGeneration(site, stamp);
            site.logId = 0;
            site.certifiedIncarnationId = 0;
            site.certifiedWatermark = 0;
            ranking.resetSite(site);
            site.state = SiteState.ACTIVE;
        } else if (site.reachable) {
            return "site " + siteId + " is reporting: stop it before you retire it";
        } else {
            site.state = SiteState.RETIRED;
        }
        site.awaited = false;
        return null;
    }

    /** A rebuilt cluster does not know the generations of a site that has not connected, so it takes one from the clock. */
    private static int chooseNextGeneration(SiteRecord site, Stamp stamp) {
        boolean isUnknown = site.logId == 0 && site.generation == 1;
        return Math.max(site.generation + 1, isUnknown ? (int) (stamp.epochMs() / MS_PER_GENERATION) : 0);
    }

    private @Nullable String applyInitialize(Initialize initialize) {
        if (clusterId != 0) {
            return "the cluster is initialized already";
        } else if (initialize.clusterId() == 0) {
            return "clusterId must not be 0";
        } else if (initialize.roster().size() > MAX_SITES) {
            return "the roster has " + initialize.roster().size() + " sites, and the limit is " + MAX_SITES;
        }
        clusterId = initialize.clusterId();
        initialize.roster().forEach(siteId -> sites.computeIfAbsent(siteId, this::registerSite).awaited = true);
        return null;
    }
}
