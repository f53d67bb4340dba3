package io.edgetopk.cli.terminal;

import io.edgetopk.client.api.TopK;

/**
 * One table of a display.
 *
 * @param title is shown if there are several tables, and identifies this one from one update to the next
 */
public record Section(String title, TopK answer) {}
