"""The end of a scenario in which s2 acknowledges events of the ranking `hourly` before it learns of it."""
import time

from cluster import send_request, sleep_until, wait_until


def check_late_events(cluster, proxy, created_s, boundary_s):
    cluster.send_records("s2", [{"key": "/hot"}] * 1000)
    acknowledged_after_s = time.monotonic() - created_s
    proxy.is_open.set()
    cluster.send_records("s1", [{"key": "/cold"}] * 10)

    sleep_until(boundary_s)

    def read_final_answer():
        status, body = send_request(cluster.base_port, "GET", "/v1/rankings/hourly/history?period=last")
        return body if status == 200 and body["final"] else None

    answer = wait_until(read_final_answer, "the final answer")
    counts = {entry["key"]: entry["count_min"] for entry in answer["ranking"]}
    return (counts == {"/hot": 1000, "/cold": 10} or answer["status"] != "live",
            f"expected /hot=1000 (acknowledged {acknowledged_after_s:.1f} s after the creation returned) and /cold=10, or a flag;"
            f" actual {counts} with final=true status={answer['status']}")
