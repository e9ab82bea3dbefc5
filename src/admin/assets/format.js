// Text forms of figures. A figure without samples is a dash, never a zero.
export const NO_VALUE = "–";

export const formatCount = (count) => count.toLocaleString("en-US");
export const formatNoun = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

export function formatCompact(value) {
  return value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });
}

// The space does not break.
const appendUnit = (number, unit) => `${number}\u00a0${unit}`;

export function formatSize(bytes) {
  const exponent = Math.min(5, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  const number = (bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0);
  return appendUnit(number, ["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]);
}

export function formatSeconds(seconds) {
  if (seconds < 120) return appendUnit(Math.round(seconds), "s");
  return seconds < 7200 ? appendUnit(Math.round(seconds / 60), "min") : appendUnit((seconds / 3600).toFixed(1), "h");
}

export function formatLatency(seconds) {
  if (seconds === null) return NO_VALUE;
  const rounded = Number(seconds.toPrecision(3));
  return rounded < 1 ? appendUnit(formatCount(1000 * rounded), "ms") : appendUnit(formatCount(rounded), "s");
}

// In UTC, like the nodes' logs.
export const formatDateTime = (time) => new Date(time).toISOString().slice(0, 19).replace("T", " ");
export const formatMinute = (time) => formatDateTime(time).slice(11, 16);
