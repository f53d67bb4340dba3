"""After a rotation, a CSV header lacks the key's column and has one named 2xx. In the control that is named ok, and ship stops."""

import os

from harness import append_text, run_scenario


def count_rows(environment, is_control):
    environment.start_cluster()
    append_text(environment.live_log, "path,bytes\n/a,512\n")
    command = [environment.launcher, "ship", "--url", environment.site_url, "--state-dir", environment.state_directory]
    environment.start_process([*command, "--format", "csv", "--key-field", "path", "--follow", environment.live_log], "ship.out")
    environment.wait_for_watermark(1)
    os.rename(environment.live_log, environment.live_log + ".1")
    append_text(environment.live_log, f"{'ok' if is_control else '2xx'},bytes\n17,512\n")
    environment.wait_for_stable_watermark()
    environment.print_output()
    return {"/a": 1}, environment.get_ranking_counts()


run_scenario(count_rows)
