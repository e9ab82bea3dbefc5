// The parts of the page that come from /v1/status.
import { makeElement, makeSvgElement, renderChildren } from "./elements.js";
import { formatCount, formatLatency, formatNoun, formatSeconds, formatSize } from "./format.js";

function makeRow(label, value) {
  return makeElement("div", "row muted", makeElement("span", "", label), makeElement("span", "number", value));
}

function makeMeter(label, text, value, maximum) {
  const fill = makeSvgElement("rect", { width: `${Math.min(100, (100 * value) / (maximum || 1))}%`, height: "100%" });
  return makeElement("div", "", makeRow(label, text), makeSvgElement("svg", { class: "bar" }, fill));
}

function renderCard(id, value, detail) {
  renderChildren(id, makeElement("div", "value", value), makeElement("div", "muted", detail));
}

function renderTraffic(traffic) {
  for (const operation of ["write", "read"]) {
    const p99 = traffic[`${operation}_p99_seconds`];
    const bandwidth = formatSize(traffic[`${operation}_bytes_per_second`]);
    renderCard(
      `${operation}s`,
      `${formatCount(traffic[`${operation}s_per_second`])} per second`,
      p99 === null ? "none completed" : `${bandwidth}/s, p99 ${formatLatency(p99)}`,
    );
  }
  const { waiting_request_count: count, throttled_request_count: throttledCount } = traffic;
  const age = formatLatency(traffic.oldest_waiting_seconds);
  const detail = count ? `${formatCount(throttledCount)} throttled, the oldest for ${age}` : "none throttled";
  renderCard("waiting", formatNoun(count, "request"), detail);
}

function renderSummary(status) {
  const { tolerable_failures: tolerable, capacity, object_store: objectStore, has_catalog: hasCatalog, replica } = status;
  const secondsUntilStall = objectStore.seconds_until_stall;
  renderCard("tolerable", formatNoun(tolerable.drives, "drive"), `and ${tolerable.controllers || "no"} controller`);
  renderCard(
    "capacity",
    `${Math.round((100 * capacity.used_bytes) / (capacity.total_bytes || 1))}% of ${formatSize(capacity.total_bytes)}`,
    `${formatSize(capacity.used_bytes)} used, ${formatSize(capacity.live_bytes)} live, ` +
      `${formatSize(capacity.provisioned_bytes)} provisioned in ${formatNoun(capacity.volume_count, "volume")}`,
  );
  if (!capacity.is_usage_known) renderCard("capacity", "unknown", "a shard has no owner");
  if (!hasCatalog) renderCard("capacity", "unknown", "volumes are not listed until the catalog is back");
  renderCard(
    "restore-point",
    objectStore.is_restore_point_known ? formatSeconds(objectStore.lag_seconds) : "unknown",
    secondsUntilStall === null ? "no writes" : `buffers would last ${formatSeconds(secondsUntilStall)} without flush`,
  );
  renderReplica(replica);
}

function renderReplica(replica) {
  if (!replica) return renderCard("replica", "none", "no second bucket is configured");
  if (replica.lag_seconds === null) return renderCard("replica", "unknown", "no controller leads the array");
  const copying = replica.remaining_bytes ? `${formatSize(replica.remaining_bytes)} to copy` : "nothing is being copied";
  const lag = replica.restore_point ? formatSeconds(replica.lag_seconds) : "no restore point";
  renderCard("replica", lag, replica.error ? "copying fails" : copying);
}

function makeNode(name, state, ...details) {
  const heading = makeElement("div", "row", makeElement("b", "name", name), makeElement("span", "state", state));
  return Object.assign(makeElement("div", `node ${state}`, heading, ...details), { id: `node-${name}` });
}

function makeVersionRow(node) {
  return makeRow("version", node.version ?? "unknown");
}

function makeController(controller) {
  if (controller.state === "down") return makeNode(controller.name, "down", makeRow(controller.host, ""));
  const details = `${controller.host}, ${controller.shard_count} shards${controller.is_leader ? ", leader" : ""}`;
  const backlog = `${formatSize(controller.unflushed_bytes)} unflushed`;
  return makeNode(controller.name, controller.state, makeRow(details, backlog), makeVersionRow(controller));
}

function makeDrive(drive) {
  if (drive.state === "down") return makeNode(drive.name, "down");
  const { log_used_bytes: logBytes, disk_used_bytes: diskBytes, refill_remaining_bytes: refillBytes } = drive;
  const timeLeft = drive.refill_remaining_seconds === null ? "" : formatSeconds(drive.refill_remaining_seconds);
  return makeNode(
    drive.name,
    drive.activity === "none" ? "up" : drive.activity,
    makeMeter("log", formatSize(logBytes), logBytes, drive.log_capacity_bytes),
    refillBytes > 0
      ? makeMeter(`${formatSize(refillBytes)} left`, timeLeft, diskBytes, diskBytes + refillBytes)
      : makeMeter("disk", formatSize(diskBytes), diskBytes, drive.disk_capacity_bytes),
    makeVersionRow(drive),
  );
}

function makeSpareSection({ spares, available_spare_count: availableCount }) {
  if (spares.length === 0) return [];
  return [
    makeElement("h2", "", `Spares: ${availableCount} available`),
    makeElement("div", "nodes", ...spares.map((spare) => makeNode(spare.name, spare.state))),
  ];
}

export function renderOverview(status) {
  renderChildren(
    "problems",
    ...status.problems.map(({ severity, description, action }) =>
      makeElement("div", `problem ${severity}`, makeElement("b", "", description), ". ", action),
    ),
  );
  renderTraffic(status.traffic);
  renderSummary(status);
  renderChildren("controllers", ...status.controllers.map(makeController));
  renderChildren(
    "groups",
    ...[...new Set(status.drives.map((drive) => drive.group))].flatMap((group) => [
      makeElement("h2", "", `Drive group ${group}`),
      makeElement("div", "nodes", ...status.drives.filter((drive) => drive.group === group).map(makeDrive)),
    ]),
    ...makeSpareSection(status),
  );
}
