"""A revocation that reaches a starting controller crashes it.

Trigger: automation sends POST /v1/hosts/NAME/revoke to controller-1, and repeats it until that controller answers.
Meanwhile controller-1 restarts. The grant is already revoked. The race is likelier on busy CPUs.

Expected: the request succeeds or is refused, and the controller keeps running. With --control the request is a grant.
"""
import http.client
import json
import threading
import time

from clients_support import IS_CONTROL, harness, run_cluster, run_main

TRIAL_COUNT = 60


def repeat_request(port, cluster, headers, stop_event):
    while not stop_event.is_set():
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=15)
        try:
            path = "/v1/hosts/db1/" + ("grant" if IS_CONTROL else "revoke")
            connection.request("POST", path, json.dumps({"volumes": ["data"]}), headers)
            if connection.getresponse().status == 200:
                return
            headers = cluster.make_api_headers(0)
        except (OSError, http.client.HTTPException):
            time.sleep(0.005)
        finally:
            connection.close()


def detect_fault():
    with run_cluster() as cluster:
        cluster.create_volumes("data")
        cluster.run_cli("host", "add", "db1", "--address", "127.0.0.2")
        for trial in range(TRIAL_COUNT):
            cluster.kill_nodes("controller-1")
            stop_event = threading.Event()
            arguments = (cluster.get_node(1)["admin_port"], cluster, cluster.make_api_headers(0), stop_event)
            thread = threading.Thread(target=repeat_request, args=arguments, daemon=True)
            thread.start()
            cluster.start_node("controller-1", check=False)
            thread.join(3)
            stop_event.set()
            time.sleep(0.3)
            if not harness.is_process_running(cluster.get_node(1)["pid"]):
                print(f"controller-1 exited in trial {trial}:\n{cluster.read_log('controller-1')[-500:]}")
                return True
        return False


if __name__ == "__main__":
    run_main(detect_fault)
