package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.Message.PlanUpdate;
import io.edgetopk.protocol.message.Message.RankingPlan;
import io.edgetopk.protocol.message.Message.RankingReport;
import io.edgetopk.protocol.message.Message.Refusal;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.Message.Resume;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.SiteEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** The commands of the text scenarios. Times are milliseconds, and a process is named after its site unless it is a copy. */
final class ScenarioInterpreter {
    private final Map<String, TestSite> processes = new LinkedHashMap<>();
    private TestCluster cluster;

    List<String> getLogLines() {
        return cluster.logLines;
    }

    /** Returns the command's output. */
    List<String> runCommand(String command) {
        List<String> words = List.of(command.split(" ", -1));
        String subject = words.size() > 1 ? words.get(1) : RankingDefinition.DEFAULT_NAME;
        List<String> arguments = words.subList(Math.min(2, words.size()), words.size());
        TestSite site = processes.get(subject);
        List<String> output = new ArrayList<>();
        switch (words.get(0)) {
            case "sites" -> startCluster(Integer.parseInt(subject));
            case "run" -> cluster.runFor(Long.parseLong(subject));
            case "trace" -> output.addAll(traceMessages(Long.parseLong(subject)));
            case "answer" -> output.addAll(describeAnswer(subject, RankingStatus::answer));
            case "reachable" -> output.addAll(describeAnswer(subject, RankingStatus::reachableAnswer));
            case "current" -> output.addAll(describeAnswer(subject, RankingStatus::currentAnswer));
            case "created" ->
                output.add(cluster.coordinator.getRankings().get(subject).createdAtMs() - TestCluster.START_EPOCH_MS
                        + " ms");
            case "labels" -> site.labels = parseLabels(arguments);
            case "lagging" -> site.laggingSenderCount = Integer.parseInt(arguments.get(0));
            case "ingest" -> output.add(site.protocol.getIngestRefusal().orElse("accepted"));
            case "add" -> parseOptions(arguments).forEach((key, count) -> addEvents(site, key, (Integer) count));
            case "copy" -> copyDirectory(site, arguments.get(0));
            case "empty" -> startEmptyDirectory(subject);
            case "start" -> cluster.start(site);
            case "restart" -> cluster.restart(site);
            case "connect" -> cluster.connect(site);
            case "disconnect" -> cluster.disconnect(site);
            case "partition" -> cluster.dropLinks(site);
            case "slow-reads" -> {
                site.slowRanking = arguments.get(0);
                site.readDelayMs = Long.parseLong(arguments.get(1));
            }
            case "clock" -> setClock(site, Long.parseLong(arguments.get(0)));
            case "disk" -> site.isDiskFull = arguments.get(0).equals("full");
            case "total-limit" -> site.isAtTotalLimit = arguments.get(0).equals("reached");
            case "failover" -> cluster.failOver();
            case "rebuild" ->
                rebuildCluster(words.size() > 1 ? words.subList(1, words.size()) : List.copyOf(processes.keySet()));
            case "initialize" -> initializeEmptyCluster(Long.parseLong(subject));
            case "merge" -> processes.get(arguments.get(0)).mergedSites.add(site);
            case "retirements" ->
                new TreeMap<>(cluster.coordinator.getRetirementTimesMs(subject))
                        .forEach((id, timeMs) ->
                                output.add(id + " at " + (timeMs - TestCluster.START_EPOCH_MS) / 1000 + " s"));
            case "skip-merges" -> site.unmergedRankingNames.addAll(arguments);
            case "ignore-receivers" -> site.ignoresReceivers = arguments.get(0).equals("on");
            case "lose-merges" -> site.mergedSites.clear();
            case "register-merge", "confirm-merge" -> {
                Message.MergeReply reply = cluster.askForMerge(
                        processes.get(arguments.get(0)),
                        site.createMergeSource(),
                        words.get(0).equals("confirm-merge"));
                output.add((reply.outcome() + " " + reply.cause()).strip());
            }
            case "counted" ->
                output.add(Long.toString(cluster.coordinator
                        .getRankings()
                        .get(subject)
                        .eventCounts()
                        .counted()));
            case "retire" -> cluster.commit(Commands.retire(subject)).ifPresent(output::add);
            case "reset" ->
                cluster.commit(
                                arguments.contains("--discard")
                                        ? Commands.resetAndDiscard(subject)
                                        : Commands.reset(subject))
                        .ifPresent(output::add);
            case "revoke" ->
                cluster.commit(Commands.revoke(
                                subject,
                                TestCluster.START_EPOCH_MS + cluster.getNowMs(),
                                arguments.contains("--discard")))
                        .ifPresent(output::add);
            case "issue" -> site.issuedAtMs = TestCluster.START_EPOCH_MS + cluster.getNowMs();
            case "kept-watermarks" -> output.add(new TreeMap<>(site.registration.getKeptWatermarks()).toString());
            case "create" ->
                cluster.commit(Commands.putRanking(subject, RankingDefinition.fromFields(parseOptions(arguments))))
                        .ifPresent(output::add);
            case "delete" -> cluster.commit(Commands.deleteRanking(subject)).ifPresent(output::add);
            default -> throw new IllegalArgumentException("unknown command: " + command);
        }
        return output;
    }

    private static Map<String, Object> parseOptions(List<String> arguments) {
        Map<String, Object> options = new LinkedHashMap<>();
        for (String argument : arguments) {
            String[] parts = argument.split("=", 2);
            if (parts[0].equals("sites")) {
                options.put(parts[0], parseLabels(List.of(parts[1].split(",", -1))));
            } else if (parts[0].equals("exact_counts")) {
                options.put(parts[0], Boolean.valueOf(parts[1]));
            } else {
                options.put(parts[0], parts[1].matches("[0-9]+") ? Integer.valueOf(parts[1]) : parts[1]);
            }
        }
        return options;
    }

    private static SortedMap<String, String> parseLabels(List<String> arguments) {
        SortedMap<String, String> labels = new TreeMap<>();
        parseOptions(arguments).forEach((name, value) -> labels.put(name, value.toString()));
        return labels;
    }

    private void startCluster(int siteCount) {
        cluster = new TestCluster(siteCount, new CoordinatorSettings(2, false, 100_000));
        cluster.sites.forEach(site -> processes.put(site.id, site));
    }

    private static void addEvents(TestSite site, String key, int count) {
        assertThat(site.protocol.getIngestRefusal()).isEmpty();
        site.add(key, count);
    }

    /** The copy's name is its site's id, and any suffix after a hyphen. */
    private void copyDirectory(TestSite original, String name) {
        TestSite copy = original.copyDirectory(name.split("-", -1)[0]);
        processes.put(name, copy);
        cluster.sites.add(copy);
        cluster.start(copy);
    }

    /** Starts the site {@code siteId} with a new log, in place of any process that it has. */
    private void startEmptyDirectory(String siteId) {
        var site = new TestSite(
                siteId, 1000L + cluster.sites.size(), () -> TestCluster.START_EPOCH_MS + cluster.getNowMs());
        processes.put(siteId, site);
        cluster.sites.add(site);
        cluster.restart(site);
    }

    /** Sets the error of a site's wall clock, or of the leader's if {@code site} is null. */
    private void setClock(TestSite site, long offsetMs) {
        if (site == null) {
            cluster.leaderEpochOffsetMs = offsetMs;
        } else {
            site.epochOffsetMs = offsetMs;
        }
    }

    /** Loses every coordinator disk. The sites are disconnected afterwards. */
    private void rebuildCluster(List<String> roster) {
        cluster.startEmptyCoordinator();
        cluster.commit(Commands.initialize(TestCluster.CLUSTER_ID, roster));
    }

    /** Like {@link #rebuildCluster}, with any cluster id and without a roster. */
    private void initializeEmptyCluster(long clusterId) {
        cluster.startEmptyCoordinator();
        cluster.commit(Commands.initialize(clusterId, List.of()));
    }

    private List<String> traceMessages(long durationMs) {
        cluster.sent.clear();
        cluster.runFor(durationMs);
        List<String> lines = new ArrayList<>();
        for (TestCluster.Sent sent : cluster.sent) {
            processes.forEach((name, site) -> {
                if (site == sent.site()) {
                    lines.add(name
                            + (sent.isFromSite() ? " -> leader " : " <- leader ")
                            + describeMessage(sent.message()));
                }
            });
        }
        return lines;
    }

    private static String describeMessage(Message message) {
        if (message instanceof Report report) {
            return (report.isTick() ? "Report tick" : "Report reply") + " rankings="
                    + report.rankings().stream()
                            .map(RankingReport::rankingIndex)
                            .toList();
        } else if (message instanceof PlanUpdate update) {
            return "PlanUpdate rankings="
                    + update.plans().stream().map(RankingPlan::rankingIndex).toList();
        } else if (message instanceof Resume resume) {
            return "Resume continues="
                    + resume.streams().stream()
                            .map(stream -> stream.baseSequence() > 0)
                            .toList();
        }
        return message.getClass().getSimpleName() + (message instanceof Refusal refusal ? " " + refusal.reason() : "");
    }

    private List<String> describeAnswer(String name, Function<RankingStatus, Answer> resource) {
        cluster.commit(Commands.createBarrier());
        RankingStatus ranking = cluster.coordinator.getRankings().get(name);
        if (ranking == null || resource.apply(ranking) == null) {
            return List.of(ranking == null ? "no such ranking" : cluster.coordinator.getUnavailableReason());
        }
        Answer answer = resource.apply(ranking);
        List<String> lines = new ArrayList<>();
        lines.add(answer.status() + " "
                + answer.ranking().stream().map(Answer.RankedKey::key).toList()
                + (answer.scope() == null ? "" : " scope=" + answer.scope() + " total=" + answer.total()));
        answer.sites().forEach(site -> lines.add(describeSite(site)));
        if (answer.scope() != null && !answer.excludedSites().isEmpty()) {
            lines.add("without " + answer.excludedSites());
        }
        return lines;
    }

    private static String describeSite(Answer.Site site) {
        return site.id() + " " + site.first() + ".." + site.watermark()
                + (site.windowStartMs() == Coverage.NO_WINDOW
                        ? ""
                        : " from " + (site.windowStartMs() - TestCluster.START_EPOCH_MS) / 1000 + " s")
                + (site.generation() > 1 ? " generation=" + site.generation() : "")
                + (site.state() == Answer.SiteState.ACTIVE ? "" : " " + site.state())
                + (site.stale() ? " stale" : "")
                + (site.reachable() ? "" : " unreachable")
                + (site.forked() ? " forked" : "")
                + (site.lostBeforeMs() == SiteEntry.NO_LOSS
                        ? ""
                        : " lost before " + (site.lostBeforeMs() - TestCluster.START_EPOCH_MS) / 1000 + " s")
                + (site.laggingSenders() == 0 ? "" : " lagging_senders=" + site.laggingSenders())
                + (site.clockOffsetMs() == 0 ? "" : " clock_offset_ms=" + site.clockOffsetMs());
    }
}
