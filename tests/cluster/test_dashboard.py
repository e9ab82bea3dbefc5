"""The dashboard in headless Chromium, with the history and the events that it shows."""

import datetime
import re
import time

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from admin_requests import fetch_json
from harness import CONTROLLERS, wait_until
from queued_load import run_queued_load

LONG_NAME = "payments-ledger-production-eu-west-1-primary-writeaheadlog00001"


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
    return (browser.execute_script(script, element_id) or "").replace("\N{NO-BREAK SPACE}", " ")


def wait_for_text(browser, element_id, text):
    wait_until(lambda: text in get_visible_text(browser, element_id), f"#{element_id} shows {text!r}")


def submit_token(browser, token):
    wait_for_text(browser, "login", "Token")
    field = browser.find_element(By.ID, "token")
    field.clear()
    field.send_keys(token + "\n")


def open_dashboard(browser, cluster, token, controller=0):
    browser.get(cluster.get_admin_url(controller))
    submit_token(browser, token)
    wait_for_text(browser, "reporter", "as seen by")


def get_volume_rows(browser):
    return [line.split("\t") for line in get_visible_text(browser, "volumes").splitlines()]


def get_chart_titles(browser, chart_id):
    script = "return [...document.querySelectorAll(arguments[0])].map((title) => title.textContent).join('\\n')"
    return browser.execute_script(script, f"#{chart_id} title")


def open_with_replies(browser, cluster, replies):
    """Answers the page's requests for the paths in replies, to show a state that is slow to produce."""
    browser.get(cluster.get_admin_url(1))
    browser.execute_script(
        """const [replies, realFetch] = [arguments[0], fetch];
        fetch = async (url, options) => {
          const reply = replies[url.split("?")[0]];
          return reply ? Response.json(reply) : realFetch(url, options);
        };""", replies)
    submit_token(browser, cluster.get_token())


def test_stall_and_failures_stay_visible_after_a_controller_is_lost(cluster, browser):
    url = cluster.get_admin_url(0) + "/"
    browser.get(url)
    submit_token(browser, "wrong")
    wait_for_text(browser, "error", "token is wrong")
    token = cluster.run_cli("token", "create", "on-call").stdout.strip()
    submit_token(browser, token)
    wait_for_text(browser, "health", "healthy")
    assert len(browser.find_elements(By.CSS_SELECTOR, ".node.up")) == 16

    cluster.create_volumes("ledger")
    drives = ["drive-00", "drive-01", "drive-02"]
    with run_queued_load(cluster, "ledger", queue_depth=2, controller=1):
        wait_for_text(browser, "writes", "p99")
        cluster.pause_nodes(*drives)
        wait_for_text(browser, "events", "the array is stalled")
        for name in CONTROLLERS:
            assert not fetch_json(cluster, "/v1/events?kind=stall", node=name)["events"][0]["is_stored"]
        wait_for_text(browser, "problems", "Start drive-01")
        wait_for_text(browser, "node-drive-01", "down")
        wait_until(lambda: re.search(r"2 requests\n0 throttled, the oldest for ([2-9]|\d\d)[\d.]* s",
                                     get_visible_text(browser, "waiting")), "the waiting requests are shown")
        assert "none completed" in get_visible_text(browser, "writes")
        wait_until(lambda: re.fullmatch(r"Stalled for ([2-9]|\d\d) s\. Volumes affected: ledger\.",
                                        get_visible_text(browser, "stall")), "the banner has the stall's duration")
        cluster.resume_nodes(*drives)
        wait_for_text(browser, "events", "the stall has ended after")
    cluster.wait_until_healthy()
    cluster.kill_nodes("drive-09")
    cluster.start_node("drive-09", wipe=True)
    wait_for_text(browser, "events", "drive-09 has been replaced, and starts its refill")
    cluster.wait_until_healthy()
    resources = browser.execute_script("return performance.getEntriesByType('resource').map((entry) => entry.name)")
    assert all(resource.startswith(url) for resource in resources)

    cluster.kill_nodes("controller-0")
    wait_for_text(browser, "error", "does not respond")
    assert get_visible_text(browser, "health") == ""
    browser.find_element(By.PARTIAL_LINK_TEXT, "controller-1").click()
    submit_token(browser, token)
    wait_for_text(browser, "events", "takes over the shards of controller-0")
    wait_for_text(browser, "events", "controller-0 is down")

    cluster.start_node("controller-0")
    cluster.wait_until_healthy()
    browser.get(url)
    for text in ("drive-02 is down", "the array is stalled", "controller-0 is down", "controller-0 is up after"):
        wait_for_text(browser, "events", text)
    wait_until(lambda: re.search(r"waiting: [\d.]+\ss", get_chart_titles(browser, "latency-chart")),
               "the restarted controller's chart shows the stall")
    assert "the array is stalled" in get_chart_titles(browser, "rate-chart")
    assert re.search(r"Stall of \d+\ss\n.*volumes affected: ledger", get_chart_titles(browser, "latency-chart"))

    cluster.run_cli("token", "revoke", "on-call")
    wait_for_text(browser, "error", "revoked")
    assert get_visible_text(browser, "array") == ""


def test_volume_table_finds_one_of_400_and_keeps_a_selection_at_phone_width(shared_cluster, browser):
    shared_cluster.create_volumes(*(f"vol{index:03}" for index in range(399)))
    shared_cluster.create_volumes(LONG_NAME, size="300GB")
    shared_cluster.run_cli("snapshot", "create", "nightly", "vol200")
    shared_cluster.run_cli("volume", "limit", "vol317", "--iops", 20)
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": False})
    with run_queued_load(shared_cluster, "vol317", queue_depth=8):
        open_dashboard(browser, shared_cluster, shared_cluster.get_token())
        wait_for_text(browser, "volume-count", "400 volumes")
        wait_until(lambda: get_volume_rows(browser)[0][0] == "vol317", "the slowest volume is first")

        select_row = "getSelection().selectAllChildren(document.querySelector('#volumes tr'))"
        browser.execute_script(select_row)
        selected_text = browser.execute_script("return String(getSelection())")
        wait_until(browser.find_element(By.ID, "pause-notice").is_displayed, "a refresh has skipped the table")
        assert "vol317" in selected_text and browser.execute_script("return String(getSelection())") == selected_text

    for title, first_name in [("Size", LONG_NAME), ("Size", "vol000"), ("Snapshots", "vol200"), ("Volume", LONG_NAME)]:
        browser.find_element(By.XPATH, f"//th/button[text()='{title}']").send_keys("\n")
        assert get_volume_rows(browser)[0][0] == first_name
    assert browser.execute_script("return document.documentElement.scrollWidth") <= 360
    broken_numbers = browser.execute_script(
        """return [...document.querySelectorAll("td.number, span.number")].filter((element) => {
          const range = new Range();
          range.selectNodeContents(element);
          return range.getClientRects().length > 1;
        }).map((element) => element.textContent)""")
    assert broken_numbers == []

    browser.find_element(By.ID, "volume-search").send_keys("VOL398")
    assert [row[:3] for row in get_volume_rows(browser)] == [["vol398", "0", "–"]]


def format_time(unix_time):
    return datetime.datetime.fromtimestamp(unix_time, datetime.timezone.utc).isoformat()


def test_day_of_history_has_a_time_axis_and_a_visible_gap(shared_cluster, browser):
    history = fetch_json(shared_cluster, "/v1/history")
    assert history["gaps"][0]["start_time"] == history["start_time"]
    interval = history["interval_seconds"]
    times = [format_time((int(time.time()) // interval - age) * interval) for age in range(86400 // interval, 0, -1)]
    traffic = history["points"][-1]["traffic"] | {"writes_per_second": 250_000}
    history["points"] = [{"time": start_time, "traffic": traffic} for start_time in times[:100] + times[110:]]
    history["gaps"] = [{"start_time": times[100], "end_time": times[110]}]
    open_with_replies(browser, shared_cluster, {"v1/history": history})
    wait_for_text(browser, "events", "has started")
    Select(browser.find_element(By.ID, "period")).select_by_visible_text("Last 24 hours")
    assert browser.find_element(By.CSS_SELECTOR, "#rate-chart path.write").get_attribute("d").count("M") == 2
    assert get_chart_titles(browser, "rate-chart").count("No data from") == 1
    assert {"00:00", "12:00"} <= {label.text for label in browser.find_elements(By.CSS_SELECTOR, "#rate-chart .time")}


def test_dashboard_shows_refill_and_standby_and_keeps_names_as_text(shared_cluster, browser):
    status = shared_cluster.get_status() | {"array_name": "<i>array</i>", "is_serving": False}
    status["drives"][2].update(activity="refilling", refill_remaining_bytes=2**30, refill_remaining_seconds=600)
    events = fetch_json(shared_cluster, "/v1/events")
    events["events"][0]["description"] = "<i>request</i>"
    open_with_replies(browser, shared_cluster, {"v1/status": status, "v1/events": events})
    wait_for_text(browser, "events", "<i>request</i>")
    assert get_visible_text(browser, "array-name") == "<i>array</i>"
    assert re.search(r"does not serve.* Open controller-\d", get_visible_text(browser, "error"))
    assert "1.0 GiB left\n10 min" in get_visible_text(browser, "node-drive-02")
    assert browser.find_elements(By.TAG_NAME, "i") == []


def test_dashboard_shows_unknown_figures_as_unknown(shared_cluster, browser):
    status = shared_cluster.get_status()
    status["replica"] = {"lag_seconds": None, "restore_point": None, "remaining_bytes": 0, "error": None}
    status["capacity"]["is_usage_known"] = False
    open_with_replies(browser, shared_cluster, {"v1/status": status})
    wait_for_text(browser, "replica", "unknown")
    wait_for_text(browser, "capacity", "unknown")


def test_sign_in_that_cannot_be_checked_shows_the_cause_and_the_form(shared_cluster, browser):
    browser.get(shared_cluster.get_admin_url(0))
    browser.execute_script("""window.originalFetch = fetch;
        fetch = async () => Response.json({error: "the catalog is offline"}, {status: 503})""")
    submit_token(browser, shared_cluster.get_token())
    wait_for_text(browser, "error", "the catalog is offline")
    wait_for_text(browser, "login", "Token")
    # The token is kept, so the page recovers without another sign-in.
    browser.execute_script("fetch = window.originalFetch")
    wait_for_text(browser, "reporter", "as seen by")
    assert browser.execute_script("return document.getElementById('login').hidden")


def test_stale_warning_is_visible_with_a_selection_and_after_scrolling(shared_cluster, browser):
    browser.set_window_size(360, 600)
    open_dashboard(browser, shared_cluster, shared_cluster.get_token())
    browser.execute_script("""getSelection().selectAllChildren(document.body);
        scrollTo(0, document.body.scrollHeight);
        fetch = () => Promise.reject(new TypeError());""")
    wait_for_text(browser, "error", "does not respond")
    script = "return [scrollY, document.getElementById('error').getBoundingClientRect().top]"
    scroll_offset, warning_offset = browser.execute_script(script)
    assert scroll_offset > 600 and 0 <= warning_offset < 50


def test_charts_of_a_stale_page_follow_the_window_width(shared_cluster, browser):
    browser.set_window_size(800, 360)
    open_dashboard(browser, shared_cluster, shared_cluster.get_token())
    wait_until(lambda: get_chart_titles(browser, "rate-chart"), "the chart is drawn")
    browser.execute_script("fetch = () => Promise.reject(new TypeError());")
    wait_for_text(browser, "error", "does not respond")
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 360, "height": 800, "deviceScaleFactor": 1, "mobile": False})
    script = "return document.getElementById('rate-chart').getBBox().width"
    wait_until(lambda: browser.execute_script(script) <= 360, "the chart's newest values are visible", timeout=20)


def test_click_on_an_incident_shows_its_details_and_zooms_in(shared_cluster, browser):
    events = fetch_json(shared_cluster, "/v1/events")
    events["events"] = [events["events"][0] | {"kind": "stall", "time": format_time(time.time() - age),
                                               "description": description}
                        for age, description in [(1800, "the stall has ended"), (1925, "the array is stalled: cause")]]
    open_with_replies(browser, shared_cluster, {"v1/events": events})
    bands = wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#rate-chart .stall-band"), "it is drawn")
    bands[0].click()
    wait_for_text(browser, "chart-detail", "Stall of 2 min, the array is stalled: cause")
    script = "return document.querySelector('#rate-chart .stall-band').getBBox().width"
    initial_width = browser.execute_script(script)
    browser.find_element(By.ID, "zoom-in").click()
    wait_until(lambda: browser.execute_script(script) > 7 * initial_width, "the chart is zoomed")
    assert re.match(r"\d+% of ", get_visible_text(browser, "capacity"))

    browser.find_element(By.ID, "sign-out").click()
    browser.refresh()
    wait_for_text(browser, "login", "Token")
    assert get_visible_text(browser, "array") == ""
