"""Between two polls of the follower, its log gets more lines, and is copied to an xz archive and truncated."""

import lzma
import os
import signal

from harness import append_text, format_access_lines, run_scenario


def count_lines(environment, _):
    environment.start_cluster()
    append_text(environment.live_log, format_access_lines("/before", 10))
    follower = environment.start_follower()
    environment.wait_for_watermark(10)
    environment.wait_for_stable_watermark()
    os.killpg(follower.pid, signal.SIGSTOP)
    append_text(environment.live_log, format_access_lines("/unshipped", 5))
    with open(environment.live_log, "rb") as log, lzma.open(environment.live_log + ".1.xz", "wb") as archive:
        archive.write(log.read())
    os.truncate(environment.live_log, 0)
    append_text(environment.live_log, format_access_lines("/after", 3))
    os.killpg(follower.pid, signal.SIGCONT)
    environment.wait_for_watermark(13)
    environment.wait_for_stable_watermark()
    environment.print_output()
    return {"/before": 10, "/unshipped": 5, "/after": 3}, environment.get_ranking_counts()


run_scenario(count_lines)
