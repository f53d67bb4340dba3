package io.edgetopk.benchmarks.load;

import io.edgetopk.cli.Main;
import java.util.List;
import picocli.CommandLine;

/** The program that {@code benchmarks/load/run} starts. It has the option syntax of {@code edgetopk}. */
public final class LoadTools {
    private LoadTools() {}

    public static void main(String[] args) {
        System.exit(createCommandLine().execute(args));
    }

    static CommandLine createCommandLine() {
        List<Class<?>> commands = List.of(FeedCommand.class, ReadCommand.class, CheckCommand.class, QueryCommand.class);
        CommandLine commandLine =
                Main.createCommandLine(commands, System.getenv()).setCommandName("benchmarks/load/run");
        commandLine.getCommandSpec().usageMessage().description("Load tests on several machines, and read load.");
        return commandLine;
    }
}
