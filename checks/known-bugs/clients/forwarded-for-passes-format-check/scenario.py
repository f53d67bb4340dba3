"""A log behind a private load balancer starts with `$http_x_forwarded_for $remote_addr`, and is shipped with --key host-path.

It has no host, except in 1% of its lines, which have an absolute target. The operator then corrects the key.
In the control the first column is a list, which still counts as a mismatch.
"""

from harness import append_text, format_access_lines, run_scenario


def format_lines(first_column, path, line_count):
    return "".join(
        f"{first_column} 10.0.0.2 {line.split(' ', 1)[1]}" for line in format_access_lines(path, line_count).splitlines(True)
    )


def count_lines(environment, is_control):
    environment.start_cluster()
    first_column = "198.51.100.7, 203.0.113.9" if is_control else "198.51.100.7"
    for _ in range(10):
        append_text(environment.live_log, format_lines(first_column, "/a", 100))
        append_text(environment.live_log, format_lines(first_column, "http://scanner.example/b", 1))
    exit_codes = []
    for key in ("host-path", "path"):
        command = [environment.launcher, "ship", "--url", environment.site_url, "--state-dir", environment.state_directory,
                   "--format", "combined", "--key", key, environment.live_log]
        exit_codes.append(environment.start_process(command, "ship.out").wait())
    environment.print_output()
    return ([1, 0], 1000), (exit_codes, environment.get_ranking_counts().get("/a"))


run_scenario(count_lines)
