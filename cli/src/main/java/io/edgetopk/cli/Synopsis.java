package io.edgetopk.cli;

import java.util.ArrayList;
import java.util.concurrent.Callable;
import picocli.CommandLine.Help;
import picocli.CommandLine.IHelpSectionRenderer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** A usage line with only what a command needs. Picocli's own lists either every option or none. */
final class Synopsis implements IHelpSectionRenderer {
    @Override
    public String render(Help help) {
        CommandSpec command = help.commandSpec();
        var words = new ArrayList<String>();
        words.add(command.qualifiedName());
        command.options().stream()
                .filter(OptionSpec::required)
                .forEach(option -> words.add(option.longestName() + " " + option.paramLabel()));
        words.add("[OPTIONS]");
        command.positionalParameters()
                .forEach(parameter -> words.add(parameter.paramLabel() + (parameter.isMultiValue() ? "..." : "")));
        if (!command.subcommands().isEmpty()) {
            Object handler = command.userObject();
            boolean runsAlone = handler instanceof Callable || handler instanceof Runnable;
            words.add(runsAlone ? "[COMMAND]" : "COMMAND");
        }
        return String.join(" ", words) + System.lineSeparator();
    }
}
