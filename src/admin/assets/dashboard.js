// Polls the API, and tells whether the page is current.
import { forceChildren, getElement, makeElement, renderChildren } from "./elements.js";
import { renderEvents } from "./event_list.js";
import { formatDateTime } from "./format.js";
import { renderCharts } from "./history_charts.js";
import { renderOverview } from "./overview.js";
import { describeCurrentStall, listStalls } from "./stalls.js";
import { renderVolumes } from "./volume_table.js";

const STATUS_INTERVAL_MS = 1000;
const DETAIL_INTERVAL_MS = 2000;
const STATUS_TIMEOUT_MS = 3000;
const DETAIL_TIMEOUT_MS = 15000;
const ARRAY_EVENT_KINDS = "failure,recovery,takeover,stall,refill";
const MAX_STALL_SECONDS = 86400; // A stall can have begun before the selected period.
const ZOOM_FACTOR = 8;
const MIN_ZOOM_SECONDS = 120;

let lastStall;
let zoomQuery = null; // For /v1/history, in place of the selected period.
let lastStatus = null;
let lastStatusTime = 0;
let isStatusCurrent = false;
const detailErrors = new Map(); // By the title of a section.

class TokenError extends Error {}
class ApiError extends Error {}

async function fetchJson(path, timeoutMs = DETAIL_TIMEOUT_MS) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
    signal: AbortSignal.timeout(timeoutMs),
  });
  if (response.status === 401) throw new TokenError();
  const body = await response.json();
  if (!response.ok) throw new ApiError(body.error);
  return body;
}

function showMessage(id, ...parts) {
  getElement(id).hidden = parts.length === 0;
  forceChildren(id, makeElement("span", "", ...parts));
}

function renderStallBanner() {
  const isStalled = isStatusCurrent && lastStatus.health === "stalled";
  showMessage("stall", ...(isStalled ? [describeCurrentStall(lastStall, lastStatus.stalled_volumes)] : []));
}

function makePeerLink() {
  const peer = lastStatus?.controllers.find(({ name }) => name !== lastStatus.reported_by);
  if (!peer) return "Try the other controller.";
  return Object.assign(makeElement("a", "", `Open ${peer.name}.`), { href: `${peer.admin_url}/` });
}

// A health badge that is not current would mislead, so it is hidden.
function setStatusCurrent(isCurrent) {
  isStatusCurrent = isCurrent;
  getElement("health").hidden = !isCurrent;
  getElement("array").classList.toggle("stale", !isCurrent);
  document.title = isCurrent ? `${lastStatus.array_name}: ${lastStatus.health}` : "vdarray";
  renderStallBanner();
}

function showLogin() {
  if (getElement("login").hidden) getElement("token").value = "";
  getElement("login").hidden = false;
  getElement("array").hidden = getElement("sign-out").hidden = true;
}

function signOut() {
  sessionStorage.removeItem("token");
  showLogin();
}

function renderStatus(status) {
  getElement("login").hidden = true;
  getElement("array").hidden = getElement("sign-out").hidden = false;
  renderChildren("array-name", new Text(status.array_name));
  renderChildren("reporter", new Text(`as seen by ${status.reported_by}, vdarray ${status.version}`));
  // A selection must not keep the badge from changing.
  if (getElement("health").textContent !== status.health) {
    Object.assign(getElement("health"), { textContent: status.health, className: `badge ${status.health}` });
  }
  renderOverview(status);
  const warning = ["This controller does not serve, so its view can be out of date. ", makePeerLink()];
  showMessage("error", ...(status.is_serving ? [] : warning));
}

function showStatusError(error) {
  setStatusCurrent(false);
  if (error instanceof TokenError) {
    signOut();
    return showMessage("error", "The token is wrong, has expired, or has been revoked.");
  }
  const cause = error instanceof ApiError ? `The request failed: ${error.message}.` : "This controller does not respond.";
  // A named token cannot be checked while the catalog is offline, so another must be possible. The polls continue.
  if (error instanceof ApiError && !lastStatus) showLogin();
  const age = lastStatus ? ` The values are from ${formatDateTime(lastStatusTime)} UTC.` : "";
  showMessage("error", `${cause}${age} `, makePeerLink());
}

async function refreshStatus() {
  if (!sessionStorage.getItem("token")) return;
  try {
    lastStatus = await fetchJson("v1/status", STATUS_TIMEOUT_MS);
  } catch (error) {
    return showStatusError(error);
  }
  if (!sessionStorage.getItem("token")) return; // Signed out meanwhile.
  lastStatusTime = Date.now();
  const wasCurrent = isStatusCurrent;
  setStatusCurrent(true);
  renderStatus(lastStatus);
  if (!wasCurrent) for (const refresh of [refreshHistory, refreshVolumes]) refresh();
}

async function refreshDetail(title, fetchAndRender) {
  if (!isStatusCurrent) return;
  try {
    await fetchAndRender();
    detailErrors.delete(title);
  } catch (error) {
    detailErrors.set(title, `${title} are out of date: ${error instanceof ApiError ? error.message : "no reply"}. `);
  }
  showMessage("detail-error", ...detailErrors.values());
}

const refreshVolumes = () => refreshDetail("Volumes", async () => renderVolumes(await fetchJson("v1/volume-statistics")));

function setZoom(query) {
  zoomQuery = query;
  getElement("zoom-out").hidden = query === null;
  getElement("zoom-in").hidden = true;
  getSelection().removeAllRanges();
  refreshHistory();
}

function showChartDetail(history, time, description) {
  const shownSeconds = (Date.parse(history.end_time) - Date.parse(history.start_time)) / 1000;
  const seconds = Math.max(MIN_ZOOM_SECONDS, Math.round(shownSeconds / ZOOM_FACTOR));
  const query = `seconds=${seconds}&end_time_ms=${Math.round(time + (1000 * seconds) / 2)}`;
  getElement("chart-detail").textContent = description.replaceAll("\n", ", ");
  Object.assign(getElement("zoom-in"), { hidden: false, onclick: () => setZoom(query) });
}

function refreshHistory() {
  const getSettings = () => [getElement("period").value, getElement("show-requests").checked, zoomQuery];
  const settings = getSettings();
  const [seconds, shouldShowRequests] = settings;
  const eventPath = `v1/events?count=200&seconds=${seconds}`;
  return refreshDetail("History and events", async () => {
    const [history, zoomedHistory, arrayEvents, stallEvents, allEvents] = await Promise.all([
      fetchJson(`v1/history?seconds=${seconds}`),
      zoomQuery && fetchJson(`v1/history?${zoomQuery}`),
      fetchJson(`${eventPath}&kind=${ARRAY_EVENT_KINDS}`),
      fetchJson(`v1/events?count=200&kind=stall&seconds=${Number(seconds) + MAX_STALL_SECONDS}`),
      shouldShowRequests ? fetchJson(eventPath) : null,
    ]);
    if (String(getSettings()) !== String(settings)) return;
    const stalls = listStalls(stallEvents.events, Date.parse(history.end_time));
    lastStall = stalls[0];
    renderStallBanner();
    const shownHistory = zoomedHistory ?? history;
    renderCharts(shownHistory, arrayEvents.events, stalls, showChartDetail.bind(null, shownHistory));
    renderEvents(allEvents ?? arrayEvents);
  });
}

async function startPolling(refresh, intervalMs) {
  try {
    await refresh();
  } finally {
    setTimeout(startPolling, intervalMs, refresh, intervalMs);
  }
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  getElement("login").hidden = true;
  refreshStatus();
});
getElement("sign-out").addEventListener("click", () => {
  setStatusCurrent(false);
  signOut();
});
getElement("period").addEventListener("change", () => setZoom(null));
getElement("zoom-out").addEventListener("click", () => setZoom(null));
getElement("show-requests").addEventListener("change", () => setZoom(zoomQuery));

if (!sessionStorage.getItem("token")) showLogin();
startPolling(refreshStatus, STATUS_INTERVAL_MS);
startPolling(refreshHistory, DETAIL_INTERVAL_MS);
startPolling(refreshVolumes, DETAIL_INTERVAL_MS);
