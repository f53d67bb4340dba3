package io.edgetopk.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.GoldenFile;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.coordinator.log.Command;
import io.edgetopk.protocol.coordinator.log.Command.Batch;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.log.Command.DeleteRanking;
import io.edgetopk.protocol.coordinator.log.Command.Initialize;
import io.edgetopk.protocol.coordinator.log.Command.MarkForked;
import io.edgetopk.protocol.coordinator.log.Command.MarkLogLost;
import io.edgetopk.protocol.coordinator.log.Command.NextCertificate;
import io.edgetopk.protocol.coordinator.log.Command.Open;
import io.edgetopk.protocol.coordinator.log.Command.PutRanking;
import io.edgetopk.protocol.coordinator.log.Command.SetReachable;
import io.edgetopk.protocol.coordinator.log.Command.SetStatus;
import io.edgetopk.protocol.coordinator.log.Command.Update;
import io.edgetopk.protocol.coordinator.log.CommandCodec;
import io.edgetopk.protocol.coordinator.period.AnswerId;
import io.edgetopk.protocol.coordinator.period.AnswerPart;
import io.edgetopk.protocol.coordinator.period.PeriodUpdate;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.Message.FollowerNotice;
import io.edgetopk.protocol.message.Message.ForkCheck;
import io.edgetopk.protocol.message.Message.ForkFound;
import io.edgetopk.protocol.message.Message.Hello;
import io.edgetopk.protocol.message.Message.PlanUpdate;
import io.edgetopk.protocol.message.Message.Probe;
import io.edgetopk.protocol.message.Message.RankingPlan;
import io.edgetopk.protocol.message.Message.RankingReport;
import io.edgetopk.protocol.message.Message.RateLimit;
import io.edgetopk.protocol.message.Message.Refusal;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.Message.Resume;
import io.edgetopk.protocol.message.Message.Resumed;
import io.edgetopk.protocol.message.Message.Schedule;
import io.edgetopk.protocol.message.Message.SiteStatus;
import io.edgetopk.protocol.message.Message.StreamId;
import io.edgetopk.protocol.message.Message.StreamStart;
import io.edgetopk.protocol.message.MessageCodec;
import io.edgetopk.protocol.ranking.CatalogDelta;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.LogSummary;
import io.edgetopk.protocol.ranking.MergeSource;
import io.edgetopk.protocol.ranking.OmittedSettings;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RegisteredMerge;
import io.edgetopk.protocol.ranking.SiteEntry;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.Registration;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** The bytes of every message and command.  */
class GoldenFormatTest {
    private static final LogSummary MERGED_LOG = new LogSummary(
            88,
            50,
            new TreeMap<>(Map.of(
                    5, new LogSummary.Ranking(new EventCounts(40, 2, 1), new TreeMap<>(Map.of(3_600_000L, 20L))))));
    private static final StreamId STREAM = new StreamId(0x1122334455667788L, 3);
    private static final byte[] PAYLOAD = {1, 2, 3};
    private static final byte[] NO_NAMES = {};
    private static final RankingDefinition DEFINITION = RankingDefinition.fromFields(
            Map.of("key", List.of("host", "path"), "where", List.of("status>=500"), "weight", "bytes", "window", "5m"));
    private static final RankingCatalog CATALOG =
            RankingCatalog.INITIAL.withRanking(1, "errors", DEFINITION, RankingCatalog.UNKNOWN_TIME);
    private static final SortedMap<String, String> LABELS = new TreeMap<>(Map.of("region", "eu"));

    @Test
    void messagesKeepTheirBytes() throws IOException {
        StringBuilder text = new StringBuilder();
        for (Message message : listMessages()) {
            byte[] frame = MessageCodec.encode(message);
            assertThat(MessageCodec.decode(frame)).usingRecursiveComparison().isEqualTo(message);
            text.append(formatLine(message, frame));
        }
        GoldenFile.assertContent(GoldenFile.getPath("golden/messages-6.txt"), text.toString());
    }

    @Test
    void commandsAndRegistrationKeepTheirBytes() throws IOException {
        Payload payload = new Payload(PAYLOAD, List.of(Key.of("/a"), Key.of("/b")));
        List<NextCertificate> certificates = List.of(
                new NextCertificate(5, STREAM, 18, 5000, List.of(payload)),
                new NextCertificate(9, STREAM, 3, 4000, List.of()));
        List<Update> updates = new ArrayList<>(List.of(
                new Open(
                        "s1",
                        77,
                        2,
                        99,
                        1,
                        createCatalog(),
                        LABELS,
                        Set.of(5, 9),
                        1_798_761_600_000L,
                        true,
                        1_798_000_000_000L),
                new Certify("s1", 2, certificates, payload),
                new MarkLogLost("s1", 2),
                new SetReachable("s1", true),
                new MarkForked("s1", 2),
                new SetStatus("s1", createStatus())));
        updates.add(new Command.ConfirmProcess("s1", 2, STREAM.incarnationId(), 3));
        StringBuilder text = new StringBuilder();
        for (Command command : List.of(
                new Command.CreateToken(new NamedToken(
                        "acme", "00ff", NamedToken.Scope.READ, new TreeSet<>(List.of("a", "b")), 1_750_000_000_000L)),
                new Command.RevokeToken("acme"),
                new Command.Revoke("s1", 1_750_000_000_000L, true),
                new Batch(4, 9, new CoordinatorSettings(100, true, 4000), List.of(5), updates),
                new Initialize(77, 32, List.of("s1")),
                new PutRanking("errors", DEFINITION, new OmittedSettings(true, false, false, true, false)),
                new DeleteRanking("errors"))) {
            byte[] bytes = CommandCodec.encode(command);
            assertThat(CommandCodec.decode(bytes)).usingRecursiveComparison().isEqualTo(command);
            text.append(formatLine(command, bytes));
        }
        Registration registration = new Registration(77, 2, true, 1, createCatalog(), LABELS, Set.of(5, 9));
        assertThat(Registration.fromBytes(registration.toBytes())).isEqualTo(registration);
        text.append(formatLine(registration, registration.toBytes()));
        GoldenFile.assertContent(GoldenFile.getPath("golden/commands-6.txt"), text.toString());
    }

    private static RankingCatalog createCatalog() {
        return CATALOG.withRanking(2, "eu", RankingDefinition.fromFields(Map.of("sites", LABELS)), 1_800_000_000_000L)
                .withSites(List.of(new SiteEntry(
                        1,
                        "s3",
                        2,
                        1_700_000_000_000L,
                        1_800_000_000_000L,
                        true,
                        MERGED_LOG.logId(),
                        MERGED_LOG.watermark(),
                        LABELS,
                        new RegisteredMerge(11, LABELS, MERGED_LOG),
                        1_750_000_000_000L)));
    }

    private static SiteStatus createStatus() {
        return new SiteStatus(-3000, 2, new TreeMap<>(Map.of(5, new EventCounts(900, 2, 1))), LABELS);
    }

    @Test
    void closingPeriodsKeepTheirBytes() throws IOException {
        var calendar = new Window.Calendar(Window.Period.DAY, ZoneId.of("Asia/Tokyo"), 5000);
        var command = new Command.UpdatePeriods(new PeriodUpdate(
                7,
                true,
                new TreeMap<>(Map.of("daily", new Window.Closing(calendar, 9, 1_800_025_200_000L, true))),
                List.of(AnswerPart.ofWhole(new AnswerId(5, 1_800_025_199_999L), new byte[] {1, 2, 3})),
                List.of(new AnswerId(6, 1)),
                List.of(new AnswerId(7, 2))));
        byte[] bytes = CommandCodec.encode(command);
        assertThat(CommandCodec.decode(bytes)).usingRecursiveComparison().isEqualTo(command);
        GoldenFile.assertContent(GoldenFile.getPath("golden/closings-6.txt"), formatLine(command, bytes));
    }

    private static String formatLine(Object value, byte[] bytes) {
        return value.getClass().getSimpleName() + " " + HexFormat.of().formatHex(bytes) + "\n";
    }

    private static List<Message> listMessages() {
        RankingCatalog catalog = createCatalog();
        Schedule schedule = new Schedule(5000, 5700, 1000, 40, 1_800_000_000_000L);
        List<StreamStart> streams = Collections.nCopies(
                catalog.entries().size(), new StreamStart(STREAM, 17, 0xCAFEF00D, Coverage.NO_WINDOW));
        SortedMap<Integer, Integer> streamNumbers = new TreeMap<>();
        catalog.entries().forEach(entry -> streamNumbers.put(entry.id(), STREAM.number()));
        List<Message> messages = new ArrayList<>(List.of(
                new Hello(
                        FormatVersion.LATEST,
                        FormatVersion.LATEST,
                        77,
                        2,
                        99,
                        STREAM.incarnationId(),
                        streamNumbers,
                        32_000,
                        3,
                        catalog,
                        LABELS,
                        Set.of(5, 9),
                        1_798_761_600_000L,
                        true),
                new Resume(
                        4,
                        9,
                        77,
                        2,
                        STREAM.incarnationId(),
                        1234,
                        3,
                        catalog,
                        streams,
                        schedule,
                        1_798_761_600_001L,
                        true),
                new Resumed(4, 9, true),
                new Refusal(Refusal.Reason.OTHER_CLUSTER, 4),
                schedule,
                new RateLimit(8192),
                new Message.Published(1_798_761_600_000L),
                new PlanUpdate(List.of(new RankingPlan(0, 0, PAYLOAD)), NO_NAMES),
                new Report(true, -7, List.of(new RankingReport(0, 0, 1)), null, NO_NAMES, List.of(PAYLOAD)),
                new Report(
                        false,
                        0,
                        List.of(new RankingReport(0, RankingReport.SAME_CUT, 1)),
                        null,
                        NO_NAMES,
                        List.of(PAYLOAD)),
                new Report(
                        true,
                        0,
                        List.of(new RankingReport(0, RankingReport.SAME_CUT, 0)),
                        null,
                        NO_NAMES,
                        List.of(PAYLOAD)),
                new FollowerNotice(4, "c2"),
                new Probe()));

        var added = new EventCounts(900, 2, -1);
        var status = new Message.StatusChange(
                -3000, 2, new TreeMap<>(Map.of(1, added, 3, EventCounts.ZERO, 4, added)), 3 << 20);
        List<RankingReport> reports = List.of(
                new RankingReport(3, 1500, 0),
                new RankingReport(4, 1500, 0),
                new RankingReport(1, RankingReport.MISALIGNED_CUT, 2));
        messages.addAll(List.of(
                new Report(true, 0, List.of(new RankingReport(0, 0, 0)), null, NO_NAMES, List.of(PAYLOAD)),
                new Report(true, 0, reports, status, NO_NAMES, List.of(PAYLOAD)),
                new PlanUpdate(List.of(new RankingPlan(2, 0, PAYLOAD), new RankingPlan(0, 0, PAYLOAD)), NO_NAMES),
                new ForkCheck(STREAM.incarnationId(), 1234),
                new ForkFound(),
                new Message.CountQuery(7, 5, Key.of("/a")),
                new Message.CountReply(7, 300, 9000, 1, 8000)));
        messages.addAll(List.of(new Message.ConfirmationRequest(3), new Message.Confirmation(3)));
        messages.addAll(List.of(
                new Message.CatalogUpdate(
                        CatalogDelta.compute(RankingCatalog.INITIAL, catalog), streams, Message.CatalogUpdate.NO_TICK),
                new Message.Bulk(
                        9,
                        5000,
                        new Report(false, 0, List.of(new RankingReport(200, 0, 0)), null, PAYLOAD, List.of(PAYLOAD))),
                new Message.Bulk(9, 0, new PlanUpdate(List.of(new RankingPlan(1, 2, PAYLOAD)), PAYLOAD)),
                new Message.BulkReceived(2)));
        messages.add(new Message.MergeRequest(
                3,
                new MergeSource(
                        MERGED_LOG, new TreeMap<>(Map.of(9L, 50L)), new TreeMap<>(Map.of(0, List.of(11L))), "s1"),
                true));
        messages.add(new Message.MergeReply(3, Message.MergeReply.Outcome.PENDING, "cause"));
        return messages;
    }
}
