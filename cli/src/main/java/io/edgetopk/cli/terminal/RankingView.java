package io.edgetopk.cli.terminal;

import static io.edgetopk.cli.terminal.TerminalText.escape;
import static org.jline.utils.AttributedStyle.BOLD;
import static org.jline.utils.AttributedStyle.DEFAULT;

import io.edgetopk.client.api.TopK;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import org.jline.utils.AttributedString;
import org.jline.utils.AttributedStringBuilder;
import org.jline.utils.AttributedStyle;
import org.jspecify.annotations.Nullable;

/** The state of the full-screen view, and its layout for a given terminal size. It performs no I/O. */
final class RankingView {
    private static final AttributedStyle FAINT = DEFAULT.faint();
    private static final AttributedStyle GREEN = DEFAULT.foreground(AttributedStyle.GREEN);
    private static final AttributedStyle YELLOW = DEFAULT.foreground(AttributedStyle.YELLOW);
    private static final AttributedStyle RED = DEFAULT.foreground(AttributedStyle.RED);
    private static final AttributedStyle CYAN = DEFAULT.foreground(AttributedStyle.CYAN);

    private static final String RATE_FORMAT = "%14s  ";

    private final RankingTrend trend = new RankingTrend();
    private @Nullable TopK answer;
    private @Nullable String connectionError;
    private List<TopK.Entry> ranking = List.of();
    private List<String> notes = List.of();
    private String filter = "";
    private boolean isEditingFilter;
    private int firstRowIndex;
    private int pageRowCount = 1;

    void setAnswer(TopK answer) {
        this.answer = answer;
        connectionError = null;
        ranking = trend.addAnswer(answer);
    }

    void setConnectionError(String message) {
        connectionError = message;
    }

    void setNotes(List<String> notes) {
        this.notes = List.copyOf(notes);
    }

    /** Applies a key press. Returns false if it asks to quit. */
    boolean handleKey(int key) {
        if (key == Keys.CTRL_C) {
            return false;
        } else if (key == Keys.ESCAPE) {
            filter = "";
            isEditingFilter = false;
        } else if (isEditingFilter && key >= 0) {
            editFilter(key);
        } else {
            switch (key) {
                case 'q' -> {
                    return false;
                }
                case '/' -> isEditingFilter = true;
                case 'k', Keys.UP -> firstRowIndex--;
                case 'j', Keys.DOWN -> firstRowIndex++;
                case 'b', Keys.PAGE_UP -> firstRowIndex -= pageRowCount;
                case ' ', Keys.PAGE_DOWN -> firstRowIndex += pageRowCount;
                case 'g', Keys.HOME -> firstRowIndex = 0;
                case 'G', Keys.END -> firstRowIndex = ranking.size();
                default -> {}
            }
        }
        return true;
    }

    private void editFilter(int key) {
        if (key == '\r' || key == '\n') {
            isEditingFilter = false;
        } else if (key == Keys.DELETE || key == '\b') {
            filter = filter.replaceFirst(".$", "");
        } else if (!Character.isISOControl(key)) {
            filter += (char) key;
        }
        firstRowIndex = 0;
    }

    /** Returns {@code height} lines of at most {@code width} columns. */
    List<AttributedString> render(int width, int height) {
        var lines = new ArrayList<AttributedString>();
        renderHeader(lines, width);
        String position = answer == null ? "" : renderTable(lines, width, height - lines.size() - 2);
        while (lines.size() < height) {
            lines.add(AttributedString.EMPTY);
        }
        lines.set(height - 1, renderFooter(position));
        return lines.stream().limit(height).map(line -> truncate(line, width)).toList();
    }

    private void renderHeader(List<AttributedString> lines, int width) {
        var title = new AttributedStringBuilder().append("edgetopk ", BOLD);
        if (connectionError != null) {
            title.append(" DISCONNECTED ", RED.inverse().bold());
        } else if (answer == null) {
            title.append(" CONNECTING ", DEFAULT.inverse());
        } else {
            title.append(
                    " " + answer.status() + " ",
                    getStatusStyle(answer).inverse().bold());
        }
        if (answer != null) {
            title.append("  " + RankingText.formatTotals(answer));
            if (connectionError == null) {
                trend.findEventRate().ifPresent(rate -> title.append(", " + rate.format() + " a second"));
            }
        }
        lines.add(title.toAttributedString());
        if (answer != null) {
            lines.add(new AttributedString(RankingText.formatVersion(answer), FAINT));
            for (String warning : RankingText.formatWarnings(answer)) {
                lines.addAll(
                        new AttributedString(warning, getStatusStyle(answer).bold()).columnSplitLength(width));
            }
        }
        if (connectionError != null) {
            lines.addAll(new AttributedString(escape(connectionError), RED).columnSplitLength(width));
        }
        notes.forEach(note -> lines.add(new AttributedString(escape(note))));
        lines.add(AttributedString.EMPTY);
    }

    /** Adds a header and at most {@code rowLimit} rows. Returns a description of the visible range. */
    private String renderTable(List<AttributedString> lines, int width, int rowLimit) {
        String lowerCaseFilter = filter.toLowerCase(Locale.ROOT);
        List<TopK.Entry> entries = ranking.stream()
                .filter(entry -> entry.key().toLowerCase(Locale.ROOT).contains(lowerCaseFilter))
                .toList();
        if (entries.isEmpty()) {
            lines.add(new AttributedString(filter.isEmpty() ? "No events yet." : "No key matches.", FAINT));
            return "";
        }
        pageRowCount = Math.max(1, rowLimit);
        firstRowIndex = Math.max(0, Math.min(firstRowIndex, entries.size() - pageRowCount));
        int endRowIndex = Math.min(entries.size(), firstRowIndex + pageRowCount);
        var counts = new CountColumn(entries);
        String header = " RANK  MOVE  " + counts.formatHeader() + RATE_FORMAT.formatted("RATE/S") + "KEY";
        lines.add(new AttributedString(header + " ".repeat(Math.max(0, width - header.length())), DEFAULT.inverse()));
        for (TopK.Entry entry : entries.subList(firstRowIndex, endRowIndex)) {
            Optional<RateBounds> rate = connectionError == null ? trend.findKeyRate(entry.key()) : Optional.empty();
            lines.add(new AttributedStringBuilder()
                    .append(String.format(Locale.ROOT, "%5d ", entry.rank()))
                    .append(renderMovement(trend.findRankGain(entry)))
                    .append("  " + counts.format(entry))
                    .append(RATE_FORMAT.formatted(rate.map(RateBounds::format).orElse("")), CYAN)
                    .append(escape(entry.key()))
                    .toAttributedString());
        }
        return (firstRowIndex + 1) + "-" + endRowIndex + " of " + entries.size() + "   ";
    }

    private AttributedString renderFooter(String position) {
        var footer = new AttributedStringBuilder().append(position);
        if (isEditingFilter || !filter.isEmpty()) {
            footer.append("search: " + escape(filter) + (isEditingFilter ? "_" : ""), BOLD)
                    .append("   Esc clear   ", FAINT);
        }
        return footer.append(isEditingFilter ? "Enter done" : "q quit   / search   ↑↓ PgUp PgDn scroll", FAINT)
                .toAttributedString();
    }

    private static AttributedString renderMovement(OptionalInt rankGain) {
        if (rankGain.isEmpty()) {
            return new AttributedString("  new", GREEN.bold());
        }
        int gain = rankGain.getAsInt();
        String text = gain == 0 ? "" : (gain > 0 ? "↑" : "↓") + Math.abs(gain);
        return new AttributedString("%5s".formatted(text), gain > 0 ? GREEN : RED);
    }

    private static AttributedStyle getStatusStyle(TopK shown) {
        return switch (shown.status()) {
            case LIVE -> GREEN;
            case DEGRADED -> YELLOW;
            case BLOCKED -> RED;
        };
    }

    private static AttributedString truncate(AttributedString line, int width) {
        return line.columnLength() <= width
                ? line
                : new AttributedStringBuilder()
                        .append(line.columnSubSequence(0, width - 1))
                        .append("…")
                        .toAttributedString();
    }
}
