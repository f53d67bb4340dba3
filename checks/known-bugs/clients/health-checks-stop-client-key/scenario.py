"""A log has `$host $remote_addr`, its key is the client, and ship restarts while most new lines are health checks of an address.

In the control the health checks have a host name.
"""

from harness import append_text, format_access_lines, run_scenario, stop_process


def format_lines(addresses, path, line_count):
    return "".join(
        f"{addresses} {line.split(' ', 1)[1]}" for line in format_access_lines(path, line_count).splitlines(True)
    )


def count_lines(environment, is_control):
    environment.start_cluster()
    command = [environment.launcher, "ship", "--url", environment.site_url, "--state-dir", environment.state_directory,
               "--format", "combined", "--key-field", "client", "--follow", environment.live_log]
    append_text(environment.live_log, format_lines("cdn.example 198.51.100.7", "/a", 2000))
    follower = environment.start_process(command, "ship.out")
    environment.wait_for_watermark(2000)
    stop_process(follower)
    append_text(environment.live_log, format_lines(("cdn.example" if is_control else "10.0.0.5") + " 10.0.0.2", "/health", 3))
    append_text(environment.live_log, format_lines("cdn.example 198.51.100.7", "/b", 2))
    for _ in range(2):
        follower = environment.start_process(command, "ship.out")
        environment.wait_for_stable_watermark(8)
        if follower.poll() is None:
            break
    environment.print_output()
    return (None, 2002), (follower.poll(), environment.get_ranking_counts().get("198.51.100.7"))


run_scenario(count_lines)
