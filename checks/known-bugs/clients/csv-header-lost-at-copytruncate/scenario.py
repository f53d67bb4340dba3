"""A server writes a CSV header when it opens its log, and logrotate rotates the log with `copytruncate`."""

import time

from harness import append_text, run_scenario

HEADER = "sequence,key,status\n"


def format_rows(key, row_count):
    return "".join(f"{number},{key},200\n" for number in range(row_count))


def run_copytruncate_of_csv(environment, is_control):
    environment.start_cluster()
    command = [environment.launcher, "ship", "--url", environment.site_url, "--state-dir", environment.state_directory,
               "--format", "csv", "--follow", environment.live_log]
    append_text(environment.live_log, HEADER + format_rows("/before-rotation", 2000))
    follower = environment.start_process(command, "ship.out")
    environment.wait_for_watermark(2000)
    if not is_control:
        environment.run_logrotate("rotate 4", "copytruncate")
    time.sleep(1)
    append_text(environment.live_log, format_rows("/after-rotation", 1000))
    environment.wait_for_stable_watermark()
    environment.print_output()
    print("follower exit code:", follower.poll())
    return {"/before-rotation": 2000, "/after-rotation": 1000}, environment.get_ranking_counts()


run_scenario(run_copytruncate_of_csv)
