"""A follower with --from-end is down while a deployment moves the links `current` and `previous`."""

import os

from harness import append_text, format_access_lines, get_json, run_scenario, stop_process, wait_until


def run_deployment(environment, is_control):
    environment.start_cluster()
    current, previous = (os.path.join(environment.directory, name) for name in ("current", "previous"))
    releases = [environment.create_directory(f"release-{number}") for number in range(3)]
    for release in releases:
        append_text(release + "/access.log", "")
    os.symlink(releases[0], previous)
    os.symlink(releases[1], current)
    environment.live_log = current + "/access.log"
    other_logs = [] if is_control else [previous + "/access.log"]
    follower = environment.start_follower("--from-end", *other_logs)
    wait_until(lambda: len(get_json(environment.site_url + "/v1/senders")["senders"]) > len(other_logs), 30, "the follower")
    append_text(environment.live_log, format_access_lines("/before", 100))
    environment.wait_for_watermark(100)
    stop_process(follower)
    for link, release in ((previous, releases[1]), (current, releases[2])):
        os.symlink(release, link + ".new")
        os.replace(link + ".new", link)
    append_text(environment.live_log, format_access_lines("/while-down", 100))
    environment.start_follower("--from-end", *other_logs)
    wait_until(lambda: "release-2" in str(get_json(environment.site_url + "/v1/senders")), 30, "the second run")
    append_text(environment.live_log, format_access_lines("/later", 100))
    environment.wait_for_stable_watermark()
    environment.print_output()
    return {"/before": 100, "/while-down": 100, "/later": 100}, environment.get_ranking_counts()


run_scenario(run_deployment)
