"""The followed path is a symbolic link to a log in another directory, which is rotated there during a site outage."""

import os
import time

from harness import append_text, format_access_lines, run_scenario


def run_rotations_behind_link(environment, is_control):
    environment.start_cluster()
    # The layout of a Kubernetes node: /var/log/containers/NAME.log -> /var/log/pods/POD/CONTAINER/0.log
    target = os.path.join(environment.create_directory("pods/edge/nginx"), "0.log")
    link = os.path.join(environment.create_directory("containers"), "edge_nginx.log")
    os.symlink(target, link)
    environment.live_log = target if is_control else link

    append_text(target, format_access_lines("/generation-0", 1000))
    follower = environment.start_follower()
    environment.wait_for_watermark(1000)
    environment.kill_site()
    append_text(target, format_access_lines("/generation-0", 100, 1000))
    time.sleep(1)
    for generation in (1, 2, 3):
        os.rename(target, f"{target}.20270109-12000{generation}")
        append_text(target, format_access_lines(f"/generation-{generation}", 1000))
        time.sleep(0.5)
    environment.start_site()
    environment.wait_for_watermark(2100)
    environment.wait_for_stable_watermark()
    environment.print_output()
    print("follower exit code:", follower.poll())
    expected = {"/generation-0": 1100, "/generation-1": 1000, "/generation-2": 1000, "/generation-3": 1000}
    return expected, environment.get_ranking_counts()


run_scenario(run_rotations_behind_link)
