package io.edgetopk.benchmarks.wan;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A Markdown table with aligned columns. Rows are given with {@code |} between their cells. */
final class Table {
    private final String title;
    private final List<List<String>> rows = new ArrayList<>();

    Table(String title, String header) {
        this.title = title;
        rows.add(List.of(header.split("\\|", -1)));
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    void addRow(String format, Object... values) {
        rows.add(List.of(String.format(Locale.ROOT, format, values).split("\\|", -1)));
    }

    /** Returns nothing for a table that has only its header. */
    String format() {
        if (rows.size() == 1) {
            return "";
        }
        int[] widths = IntStream.range(0, rows.get(0).size())
                .map(column -> rows.stream()
                        .mapToInt(row -> Math.max(1, row.get(column).length()))
                        .max()
                        .orElseThrow())
                .toArray();
        var lines = new ArrayList<>(rows);
        lines.add(1, IntStream.of(widths).mapToObj("-"::repeat).toList());
        return lines.stream()
                .map(row -> formatRow(row, widths))
                .collect(Collectors.joining("", "\n" + title + "\n\n", ""));
    }

    private static String formatRow(List<String> row, int[] widths) {
        return IntStream.range(0, widths.length)
                .mapToObj(column -> String.format((column == 0 ? "%-" : "%") + widths[column] + "s", row.get(column)))
                .collect(Collectors.joining(" | ", "| ", " |\n"));
    }
}
