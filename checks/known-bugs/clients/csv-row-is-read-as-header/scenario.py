"""A row of a CSV file has the names of the columns as its values, in another order."""

import subprocess

from harness import append_text, run_scenario


def count_rows(environment, is_control):
    environment.start_cluster()
    value = "/b" if is_control else "path"
    append_text(environment.live_log, f"path,referer\n/a,direct\nreferer,{value}\n/a,direct\n")
    command = [environment.launcher, "ship", "--url", environment.site_url, "--state-dir", environment.state_directory]
    subprocess.run([*command, "--format", "csv", "--key-field", "path", environment.live_log], check=True)
    return {"/a": 2, "referer": 1}, environment.get_ranking_counts()


run_scenario(count_rows)
