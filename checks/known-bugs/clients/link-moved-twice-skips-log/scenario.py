"""A deployment moves the link `current`, and is rolled back within --rotation-wait."""

import os
import time

from harness import append_text, format_access_lines, run_scenario


def run_deployment_and_rollback(environment, is_control):
    environment.start_cluster()
    link = os.path.join(environment.directory, "current")
    environment.live_log = os.path.join(link, "access.log")

    def deploy_release(name, path):
        os.symlink(environment.create_directory(name), link + ".new")
        os.replace(link + ".new", link)
        append_text(environment.live_log, format_access_lines(path, 100))

    deploy_release("release-1", "/before")
    environment.start_follower("--rotation-wait", "6s")
    environment.wait_for_watermark(100)
    deploy_release("release-2", "/deployed")
    time.sleep(10 if is_control else 3)
    deploy_release("release-1", "/rolled-back")
    environment.wait_for_stable_watermark(10)
    environment.print_output()
    return {"/before": 100, "/deployed": 100, "/rolled-back": 100}, environment.get_ranking_counts()


run_scenario(run_deployment_and_rollback)
