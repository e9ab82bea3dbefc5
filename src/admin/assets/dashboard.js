// Polls /v1/status. Every value from the array becomes a text node, never markup.
const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
const HISTORY_LENGTH = 60;
const SHOWN_VOLUME_COUNT = 6;
const trafficHistory = [];

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count.toLocaleString("en-US");
const formatCompact = (value) => value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });

function formatSize(bytes) {
  const exponent = Math.min(5, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

function formatSeconds(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

function makeElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

function makeSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function makeRow(className, label, value) {
  return makeElement("div", `row ${className}`, makeElement("span", "", label), makeElement("span", "", value));
}

function makeMeter(className, label, text, value, maximum) {
  const fill = makeElement("div", "");
  fill.style.width = `${Math.min(100, (100 * value) / (maximum || 1))}%`;
  return makeElement("div", "", makeRow(className, label, text), makeElement("div", "bar", fill));
}

function makeSummaryCard(title, value, detail) {
  const parts = [makeElement("h2", "", title), makeElement("div", "value", value), makeElement("div", "muted", detail)];
  return makeElement("section", "card", ...parts);
}

function renderSummary({ tolerable_failures: tolerable, traffic, capacity, object_store: objectStore }) {
  const secondsUntilStall = objectStore.seconds_until_stall;
  getElement("summary").replaceChildren(
    makeSummaryCard(
      "Further failures tolerable",
      `${tolerable.drives} drive${tolerable.drives === 1 ? "" : "s"}`,
      tolerable.controllers ? "and 1 controller" : "and no controller",
    ),
    makeSummaryCard(
      "Writes",
      `${formatCount(traffic.writes_per_second)} per second`,
      `${formatSize(traffic.write_bytes_per_second)}/s, ` +
        (traffic.write_p99_seconds ? `p99 ${(1000 * traffic.write_p99_seconds).toFixed(2)} ms` : "none completed"),
    ),
    makeSummaryCard(
      "Capacity used",
      `${formatSize(capacity.used_bytes)} of ${formatSize(capacity.total_bytes)}`,
      `${formatSize(capacity.provisioned_bytes)} provisioned in ${formatCount(capacity.volume_count)} volumes`,
    ),
    makeSummaryCard(
      "Restore point age",
      objectStore.is_restore_point_known ? formatSeconds(objectStore.lag_seconds) : "unknown",
      secondsUntilStall === null ? "no writes" : `buffers would last ${formatSeconds(secondsUntilStall)} without flush`,
    ),
  );
}

function renderChart(id, getValue) {
  const [left, right, top, bottom] = [44, 396, 10, 150];
  const series = ["read", "write"].map((name) => [name, trafficHistory.map((traffic) => getValue(traffic, name))]);
  const peak = Math.max(...series.flatMap(([, values]) => values)) || 1;
  const unit = 10 ** Math.floor(Math.log10(peak));
  const maximum = Math.ceil(peak / unit) * unit;
  const getX = (index) => right - ((right - left) * (trafficHistory.length - 1 - index)) / (HISTORY_LENGTH - 1);
  const getY = (value) => bottom - ((bottom - top) * value) / maximum;
  // A null value leaves a gap in the line.
  const formatPoint = (value, index, values) =>
    value === null ? "" : `${index > 0 && values[index - 1] !== null ? "L" : "M"}${getX(index)},${getY(value)}`;
  getElement(id).replaceChildren(
    ...[0, maximum / 2, maximum].flatMap((value) => [
      makeSvgElement("line", { x1: left, x2: right, y1: getY(value), y2: getY(value) }),
      makeSvgElement("text", { x: left - 6, y: getY(value) + 4 }, formatCompact(value)),
    ]),
    makeSvgElement("text", { x: right, y: bottom + 16 }, "last minute"),
    ...series.map(([name, values]) => makeSvgElement("path", { class: name, d: values.map(formatPoint).join("") })),
  );
}

function renderTraffic(traffic) {
  trafficHistory.push(traffic);
  if (trafficHistory.length > HISTORY_LENGTH) trafficHistory.shift();
  renderChart("rate-chart", (sample, operation) => sample[`${operation}s_per_second`]);
  renderChart("latency-chart", (sample, operation) => 1000 * sample[`${operation}_p99_seconds`] || null);

  const volumes = traffic.busiest_volumes.slice(0, SHOWN_VOLUME_COUNT);
  const meters = volumes.map(({ name, requests_per_second: rate }) =>
    makeMeter("", name, formatCount(rate), rate, volumes[0].requests_per_second),
  );
  getElement("volumes").replaceChildren(...(meters.length ? meters : [makeElement("div", "muted", "No requests.")]));
}

function makeNode(name, state, ...details) {
  const heading = makeElement("div", "row", makeElement("b", "", name), makeElement("span", "state", state));
  return Object.assign(makeElement("div", `node ${state}`, heading, ...details), { id: `node-${name}` });
}

function makeController(controller) {
  const details = `${controller.host}, ${controller.shard_count} shards${controller.is_leader ? ", leader" : ""}`;
  const backlog = `${formatSize(controller.unflushed_bytes)} unflushed`;
  return makeNode(controller.name, controller.state, makeRow("muted", details, backlog));
}

function makeDrive(drive) {
  if (drive.state === "down") return makeNode(drive.name, "down");
  const { log_used_bytes: logBytes, disk_used_bytes: diskBytes, refill_remaining_bytes: refillBytes } = drive;
  const timeLeft = drive.refill_remaining_seconds === null ? "" : formatSeconds(drive.refill_remaining_seconds);
  return makeNode(
    drive.name,
    drive.activity === "none" ? "up" : drive.activity,
    makeMeter("muted", "log", formatSize(logBytes), logBytes, drive.log_capacity_bytes),
    refillBytes > 0
      ? makeMeter("muted", `${formatSize(refillBytes)} left`, timeLeft, diskBytes, diskBytes + refillBytes)
      : makeMeter("muted", "disk", formatSize(diskBytes), diskBytes, drive.disk_capacity_bytes),
  );
}

function renderTopology({ controllers, drives }) {
  getElement("controllers").replaceChildren(...controllers.map(makeController));
  getElement("groups").replaceChildren(
    ...[...new Set(drives.map((drive) => drive.group))].flatMap((group) => [
      makeElement("h2", "", `Group ${group}`),
      makeElement("div", "nodes", ...drives.filter((drive) => drive.group === group).map(makeDrive)),
    ]),
  );
}

function renderStatus(status) {
  document.title = `${status.array_name}: ${status.health}`;
  getElement("array-name").textContent = status.array_name;
  Object.assign(getElement("health"), { textContent: status.health, className: `badge ${status.health}` });
  getElement("reporter").textContent = `as seen by ${status.reported_by}, vdarray ${status.version}`;
  getElement("problems").replaceChildren(
    ...status.problems.map(({ severity, description, action }) =>
      makeElement("div", `problem ${severity}`, makeElement("b", "", description), ". ", action),
    ),
  );
  renderSummary(status);
  renderTraffic(status.traffic);
  renderTopology(status);
}

// A health badge that is not current would mislead, so an error hides it.
function showError(message) {
  Object.assign(getElement("error"), { textContent: message, hidden: !message });
  getElement("health").hidden = Boolean(message);
  getElement("array").classList.toggle("stale", Boolean(message));
  if (message) document.title = "vdarray";
}

function showLogin(isShown) {
  getElement("login").hidden = !isShown;
  getElement("array").hidden = isShown;
}

async function pollStatus() {
  try {
    const response = await fetch("v1/status", {
      headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    showLogin(response.status === 401);
    if (response.status === 401) {
      sessionStorage.removeItem("token");
      return showError("The token is wrong.");
    }
    renderStatus(await response.json());
    showError("");
  } catch {
    showError("This controller does not respond, so the values are out of date. Try the other controller.");
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  getElement("login").hidden = true;
  pollStatus();
});

if (sessionStorage.getItem("token")) pollStatus();
else showLogin(true);
