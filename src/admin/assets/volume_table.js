// The searchable and sortable table of /v1/volume-statistics.
import { getElement, makeElement, renderChildren } from "./elements.js";
import { NO_VALUE, formatCount, formatLatency, formatNoun, formatSize } from "./format.js";

const MAX_ROW_COUNT = 100;
const MAX_SHOWN_HOST_COUNT = 3;

// A stalled volume completes nothing, and has only the last of these.
function getWorstLatency({ traffic }) {
  return Math.max(traffic.write_p99_seconds, traffic.read_p99_seconds, traffic.oldest_waiting_seconds);
}

function formatHosts(hosts) {
  const otherCount = hosts.length - MAX_SHOWN_HOST_COUNT;
  return hosts.slice(0, MAX_SHOWN_HOST_COUNT).join(", ") + (otherCount > 0 ? ` and ${otherCount} more` : "");
}

// A column with a `format` is numeric.
const COLUMNS = [
  { title: "Volume", getValue: (volume) => volume.name },
  { title: "Writes/s", getValue: ({ traffic }) => traffic.writes_per_second, format: formatCount },
  { title: "Write p99", getValue: ({ traffic }) => traffic.write_p99_seconds, format: formatLatency },
  { title: "Reads/s", getValue: ({ traffic }) => traffic.reads_per_second, format: formatCount },
  { title: "Read p99", getValue: ({ traffic }) => traffic.read_p99_seconds, format: formatLatency },
  {
    title: "Bandwidth",
    getValue: ({ traffic }) => traffic.read_bytes_per_second + traffic.write_bytes_per_second,
    format: (bytes) => `${formatSize(bytes)}/s`,
  },
  { title: "Waiting", getValue: ({ traffic }) => traffic.waiting_request_count, format: formatCount },
  { title: "Throttled", getValue: ({ traffic }) => traffic.throttled_request_count, format: formatCount },
  { title: "Oldest", getValue: ({ traffic }) => traffic.oldest_waiting_seconds, format: formatLatency },
  { title: "Allocated", getValue: (volume) => volume.allocated_bytes, format: formatSize },
  { title: "Size", getValue: (volume) => volume.size_bytes, format: formatSize },
  { title: "Snapshots", getValue: (volume) => volume.snapshot_count, format: formatCount },
  { title: "Paths", getValue: (volume) => volume.path_count, format: formatCount },
  { title: "Hosts", getValue: (volume) => formatHosts(volume.hosts) || null },
];

let volumes = [];
let order = { column: { getValue: getWorstLatency, format: formatLatency }, isDescending: true };

const compareText = new Intl.Collator("en", { numeric: true }).compare;

// Volumes without a value come last in both directions.
function compareVolumes(first, second) {
  const [left, right] = [first, second].map(order.column.getValue);
  if (left !== right && (left === null || right === null)) return left === null ? 1 : -1;
  const difference = order.column.format ? left - right : compareText(left, right);
  return (order.isDescending ? -difference : difference) || compareText(first.name, second.name);
}

function makeRow(volume) {
  const cells = COLUMNS.map(({ getValue, format }) =>
    makeElement("td", format ? "number" : "name", format ? format(getValue(volume)) : (getValue(volume) ?? NO_VALUE)),
  );
  return makeElement("tr", "", ...cells);
}

export function renderVolumes(newVolumes = volumes) {
  volumes = newVolumes;
  const query = getElement("volume-search").value.trim().toLowerCase();
  const matches = volumes
    .filter(({ name, group, hosts }) => [name, group, ...hosts].some((text) => text.toLowerCase().includes(query)))
    .sort(compareVolumes);
  // A volume whose name is a part of many others must not fall below the last row.
  const rows = matches.filter(({ name }, index) => index < MAX_ROW_COUNT || name.toLowerCase() === query);
  renderChildren("volumes", ...rows.map(makeRow));
  const count = `${query ? `${formatCount(matches.length)} of ` : ""}${formatNoun(volumes.length, "volume")}`;
  renderChildren("volume-count", new Text(rows.length < matches.length ? `${count}, ${rows.length} shown` : count));
  [...getElement("volume-columns").children].forEach((heading, index) => {
    const direction = order.isDescending ? "descending" : "ascending";
    heading.setAttribute("aria-sort", COLUMNS[index] === order.column ? direction : "none");
  });
}

function makeHeading(column) {
  const button = makeElement("button", "", column.title);
  button.addEventListener("click", () => {
    order = { column, isDescending: column === order.column ? !order.isDescending : Boolean(column.format) };
    getSelection().removeAllRanges();
    renderVolumes();
  });
  return makeElement("th", column.format ? "number" : "name", button);
}

getElement("volume-columns").append(...COLUMNS.map(makeHeading));
getElement("volume-search").addEventListener("input", () => renderVolumes());
