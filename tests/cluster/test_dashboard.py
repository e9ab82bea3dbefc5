"""The dashboard, in headless Chromium."""

import os

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness import KIB, wait_until


def start_browser():
    options = webdriver.ChromeOptions()
    # Chromium's sandbox cannot run as root, and the browser has no use for any other host.
    for argument in ["--headless", "--no-sandbox", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]:
        options.add_argument(argument)
    options.ignore_local_proxy_environment_variables()
    return webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options)


@pytest.fixture
def browser():
    with start_browser() as driver:
        yield driver


def get_visible_text(browser, element_id):
    script = "const element = document.getElementById(arguments[0]); return element?.offsetParent && element.innerText"
    return browser.execute_script(script, element_id) or ""


def wait_for_text(browser, element_id, text):
    wait_until(lambda: text in get_visible_text(browser, element_id), f"#{element_id} shows {text!r}")


def submit_token(browser, token):
    field = browser.find_element(By.ID, "token")
    field.clear()
    field.send_keys(token + "\n")


def test_dashboard_follows_the_array(cluster, browser):
    url = cluster.get_admin_url(0) + "/"
    browser.get(url)
    submit_token(browser, "wrong")
    wait_for_text(browser, "error", "token is wrong")
    submit_token(browser, cluster.get_token())
    wait_for_text(browser, "health", "healthy")
    assert len(browser.find_elements(By.CSS_SELECTOR, ".node.up")) == 16

    cluster.create_volumes("ledger")
    with cluster.open_volume("ledger", controller=1) as handle:

        def write_and_check():
            handle.pwrite(os.urandom(4 * KIB), 0)
            return "ledger" in get_visible_text(browser, "volumes")

        wait_until(write_and_check, "the busy volume is shown")

    cluster.kill_nodes("drive-03")
    wait_for_text(browser, "node-drive-03", "down")
    wait_for_text(browser, "problems", "Start drive-03")
    resources = browser.execute_script("return performance.getEntriesByType('resource').map((entry) => entry.name)")
    assert all(resource.startswith(url) for resource in resources)

    cluster.kill_nodes("controller-0")
    wait_for_text(browser, "error", "does not respond")
    assert get_visible_text(browser, "health") == ""


def test_dashboard_shows_refill_progress_and_keeps_names_as_text(shared_cluster, browser):
    status = shared_cluster.get_status()
    status["array_name"] = "<i>array</i>"
    status["traffic"]["busiest_volumes"] = [{"name": "<i>volume</i>", "requests_per_second": 1}]
    status["drives"][2].update(activity="refilling", refill_remaining_bytes=2**30, refill_remaining_seconds=600)
    browser.get(shared_cluster.get_admin_url(1))
    browser.execute_script("const body = JSON.stringify(arguments[0]); fetch = async () => new Response(body)", status)
    submit_token(browser, "any")
    wait_for_text(browser, "volumes", "<i>volume</i>")
    assert get_visible_text(browser, "array-name") == "<i>array</i>"
    assert "1.0 GiB left\n10 min" in get_visible_text(browser, "node-drive-02")
    assert browser.find_elements(By.TAG_NAME, "i") == []
