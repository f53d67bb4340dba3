package io.edgetopk.benchmarks.wan;

import io.edgetopk.benchmarks.wan.baseline.Lockstep;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Draws the IP bytes of the product and the baselines as an SVG bar chart with a logarithmic axis. */
final class CostChart {
    private static final String PRODUCT = "edgetopk";
    private static final List<String> AXIS_LABELS =
            List.of("10 B", "100 B", "1 kB", "10 kB", "100 kB", "1 MB", "10 MB");
    private static final int WIDTH = 900;
    private static final int PLOT_LEFT = 250;
    private static final int PLOT_TOP = 56;
    private static final int DECADE_WIDTH = 84;
    private static final int ROW_HEIGHT = 16;
    private static final int GROUP_GAP = 14;

    private CostChart() {}

    static String draw(List<RunResult> results) {
        var bars = new StringBuilder();
        int y = PLOT_TOP;
        for (RunResult result : results) {
            bars.append(drawText(12, y + 11, "font-weight='bold'", result.scenario().name));
            Map<String, Double> costs = new LinkedHashMap<>();
            result.baselines().forEach((name, cost) -> costs.put(name, cost.ipBytes()));
            costs.remove(Lockstep.FLOOR);
            costs.put(PRODUCT, result.getSiteRate(Totals.IP_BYTES));
            for (Map.Entry<String, Double> entry : costs.entrySet()) {
                bars.append(drawBar(y, entry.getKey(), entry.getValue()));
                y += ROW_HEIGHT;
            }
            y += GROUP_GAP;
        }
        return "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 " + WIDTH + " " + y + "' width='" + WIDTH
                + "' font-family='sans-serif' font-size='12' fill='#1f2328'>\n"
                + "<rect width='100%' height='100%' fill='white'/>\n"
                + drawText(
                        12,
                        22,
                        "font-size='15' font-weight='bold'",
                        "IP bytes per site per second, both directions (logarithmic axis)")
                + drawAxis(y - GROUP_GAP) + bars + "</svg>\n";
    }

    private static String drawAxis(int bottom) {
        var axis = new StringBuilder();
        for (int i = 0; i < AXIS_LABELS.size(); i++) {
            int x = PLOT_LEFT + i * DECADE_WIDTH;
            axis.append("<path d='M" + x + " " + (PLOT_TOP - 4) + "V" + bottom + "' stroke='#d8dee4'/>\n");
            axis.append(drawText(x, PLOT_TOP - 9, "text-anchor='middle' fill='#57606a'", AXIS_LABELS.get(i)));
        }
        return axis.toString();
    }

    private static String drawBar(int y, String name, double bytes) {
        int width = (int) Math.round(Math.max(0, Math.log10(bytes) - 1) * DECADE_WIDTH);
        boolean product = name.equals(PRODUCT);
        String weight = product ? "font-weight='bold'" : "";
        return drawText(PLOT_LEFT - 8, y + 11, "text-anchor='end' " + weight, name)
                + "<rect x='" + PLOT_LEFT + "' y='" + (y + 1) + "' width='" + width + "' height='" + (ROW_HEIGHT - 3)
                + "' fill='" + (product ? "#0969da" : "#afb8c1") + "'/>\n"
                + drawText(PLOT_LEFT + width + 6, y + 11, weight, String.format(Locale.ROOT, "%,.0f", bytes));
    }

    private static String drawText(int x, int y, String attributes, String text) {
        return "<text x='" + x + "' y='" + y + "' " + attributes + ">" + text + "</text>\n";
    }
}
