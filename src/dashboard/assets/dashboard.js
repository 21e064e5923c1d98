// Renders /status.json and /history.json. Text from the cluster enters the page only as text nodes.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const MAX_CLOCK_COUNT = 6;
const MAX_BLOCKING_UNIT_COUNT = 4;
const MAX_SMALL_FLEET_SIZE = 120;
const WORKER_STATES = ["running", "idle", "slow", "stalled", "excluded", "draining"];
// A chart has a gap where samples are this many times further apart than usual.
const MAX_SAMPLE_INTERVAL_RATIO = 2.5;
const OUTCOMES_BY_PHASE = {
  exported: {label: "succeeded", className: "good", message: "The job succeeded, and its model is exported."},
  paused: {label: "paused", className: "warning",
    message: "The job is paused. Fix the cause, and repeat the command to resume it."},
  cancelled: {label: "cancelled", className: "", message: "The job was cancelled."},
  failed: {label: "failed", className: "bad", message: "The job failed."},
};

let lastStatus = null;
let selectedWorkerName = null;

const getElement = (id) => document.getElementById(id);
const formatInteger = new Intl.NumberFormat("en").format;
const formatCount =
    new Intl.NumberFormat("en", {notation: "compact", maximumSignificantDigits: 3}).format;
const formatBytes = (byteCount) =>
  byteCount < 1e9 ? `${Math.round(byteCount / 1e6)} MB` : `${(byteCount / 1e9).toFixed(1)} GB`;
const formatLoss = (loss) => loss.toPrecision(4);
const formatPercentage = (fraction) => `${Math.round(100 * fraction)}%`;

function formatSeconds(seconds) {
  const total = Math.round(seconds);
  const pad = (value) => String(Math.floor(value)).padStart(2, "0");
  if (total < 60) return `${total}s`;
  if (total < 3600) return `${Math.floor(total / 60)}m${pad(total % 60)}s`;
  return `${Math.floor(total / 3600)}h${pad(total / 60 % 60)}m`;
}

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}

function createSegment(className, fraction) {
  const segment = createElement("i", className);
  segment.style.width = `${100 * fraction}%`;
  return segment;
}

function showList(id, texts) {
  getElement(id).replaceChildren(...texts.map((text) => createElement("li", "", text)));
  getElement(id).hidden = texts.length === 0;
}

function showNotice(text, className = "") {
  Object.assign(getElement("notice"), {textContent: text, hidden: !text, className});
}

function showPhase(text, className) {
  getElement("phase").textContent = text;
  getElement("phase").className = `badge ${className}`;
}

function renderPhase(status) {
  const outcome = OUTCOMES_BY_PHASE[status.phase];
  if (outcome) {
    const hasReason = ["paused", "failed"].includes(status.phase);
    showPhase(outcome.label, outcome.className);
    showNotice(outcome.message + (hasReason ? ` Reason: ${status.failure_reason}` : ""), outcome.className);
    return;
  }
  if (status.phase === "no_job") showPhase("no job", "");
  else if (status.phase === "sealed") showPhase("exporting", "good");
  else if (status.health === "healthy") showPhase("running", "good");
  else showPhase(status.health, "warning");
  showNotice(status.failure_reason || status.wait_reason);
}

function renderProblems(status) {
  const omittedCount = status.excluded_worker_count - status.excluded_workers.length;
  showList("problems", [
    status.worker_limit_reason,
    status.zone_warning,
    ...Object.entries(status.coordinator_disk_errors).map(([address, error]) => `coordinator ${address}: ${error}`),
    ...status.servers.map((server) =>
      server.exhausted_resource && `server ${server.name} is out of ${server.exhausted_resource}`),
    ...status.excluded_workers.map((worker) => `worker ${worker.name} is excluded: ${worker.reason}`),
    omittedCount > 0 && `${omittedCount} more workers are excluded`,
  ].filter(Boolean));
}

function renderBottleneck(status) {
  getElement("diagnosis").hidden = !status.bottleneck;
  getElement("bottleneck").textContent = status.bottleneck;
  getElement("advice").textContent = status.advice;
  const fractions = Object.entries(status.time_fractions);
  getElement("time-bar").replaceChildren(...fractions.map(([name, fraction]) => createSegment(name, fraction)));
  getElement("time-legend").replaceChildren("Workers' time:", ...fractions.map(([name, fraction]) =>
    createElement("span", "", createElement("i", name), `${name} ${formatPercentage(fraction)}`)));
}

function renderHeader(status) {
  const hasJob = status.phase !== "no_job";
  getElement("job").textContent = hasJob ?
      `job ${status.job_id} · ${status.model} · staleness bound ${status.staleness_bound}` : "";
  getElement("coordinator").textContent =
      `coordinator ${status.active_coordinator} · term ${status.term} · ` +
      `${status.live_coordinator_count} of ${status.coordinator_count} live`;
  getElement("coordinator").className = status.live_coordinator_count < status.coordinator_count ? "bad" : "";

  const fraction = status.progress_fraction;
  getElement("percentage").textContent = `${Math.floor(100 * fraction)}%`;
  getElement("progress").value = fraction;
  const timeLeft = status.phase !== "running" ? "" :
      status.seconds_left === null ? " · estimating" : ` · ${formatSeconds(status.seconds_left)} left`;
  getElement("position").textContent = status.min_clock < 0 ? "loading the model" :
      `clock ${formatInteger(status.min_clock)} of ${formatInteger(status.clock_count)}${timeLeft}`;
}

function renderFigures(status) {
  const {counters, cost, totals} = status;
  const isFinal = !["no_job", "running"].includes(status.phase);
  const createRateFigure = (name, recentRate, count) => [`${name} per second`,
    formatCount(isFinal ? count / (counters.training_seconds || 1) : recentRate),
    `${formatCount(count)} ${name.toLowerCase()} ${isFinal ? `in ${formatSeconds(counters.training_seconds)}` : "so far"}`];
  const loss = isFinal ? totals.loss_sum / totals.example_count : status.recent_loss;
  const qualities = isFinal ? status.progressive_quality : status.recent_quality;
  const describeQuality = quality => quality?.auc ?
      `AUC ${quality.auc.toFixed(4)} · calibration ${quality.calibration.toFixed(3)}` :
      isFinal ? "of the whole job" : "of recent units";
  const labelNames = status.label_names ?? [];
  const labelFigures = labelNames.map((name, index) => [
    `Log-loss of ${name}`, qualities[index]?.log_loss ? formatLoss(qualities[index].log_loss) : "–",
    describeQuality(qualities[index])]);
  const lossDetail = describeQuality(labelNames.length > 0 ? null : qualities[0]);
  const figures = [
    totals.example_count > 0 ?
        createRateFigure("Examples", status.examples_per_second, totals.example_count) :
        createRateFigure("Units", status.units_per_second, status.committed_unit_count),
    ["Training loss", loss ? formatLoss(loss) : "–", lossDetail],
    ...labelFigures,
    ["Workers", formatInteger(status.worker_count),
      status.useful_worker_count ? `the job can use ${formatInteger(status.useful_worker_count)}` :
        `${formatInteger(status.partition_count)} partitions`],
    ["Revocations", formatInteger(counters.revocation_count),
      `${formatInteger(counters.rejected_push_count)} late pushes rejected`],
    ["Reassignments", formatInteger(counters.reassignment_count),
      `slowest ${counters.max_reassignment_seconds.toFixed(2)}s · ` +
      `${formatInteger(counters.backup_attempt_count)} backups`],
    cost ?
        ["Cost saved", cost.saved.toFixed(2),
          `${cost.spot.toFixed(2)} spot · ${cost.on_demand.toFixed(2)} on demand`] :
        ["Cost saved", "–", "give --spot-price and --on-demand-price"],
  ];
  getElement("figures").replaceChildren(...figures.map(([label, value, details]) => createElement(
      "section", "", createElement("small", "", label), createElement("strong", "", value),
      createElement("small", "", details))));
}

// Returns the sequences of points between outages.
function splitAtGaps(points) {
  const intervals = points.slice(1).map((point, index) => point.seconds - points[index].seconds);
  const medianInterval = [...intervals].sort((left, right) => left - right)[(intervals.length - 1) >> 1];
  const runs = [[points[0]]];
  intervals.forEach((interval, index) => {
    if (interval > MAX_SAMPLE_INTERVAL_RATIO * medianInterval) runs.push([]);
    runs.at(-1).push(points[index + 1]);
  });
  return runs;
}

// points and markerSeconds are in ascending order of time.
function renderChart(id, points, {formatValue, startsAtZero, markerSeconds = []}) {
  const chart = getElement(id);
  chart.replaceChildren();
  if (points.length < 2) return;
  const [left, right, top, bottom] = [46, chart.clientWidth, 6, chart.clientHeight - 18];
  const values = points.map((point) => point.value);
  const minValue = startsAtZero ? 0 : Math.min(...values);
  const valueRange = Math.max(...values) - minValue || 1;
  const maxSeconds = points.at(-1).seconds;
  const getX = (seconds) => left + (right - left) * seconds / maxSeconds;
  const getY = (value) => bottom - (bottom - top) * (value - minValue) / valueRange;
  for (const [fraction, anchor] of [[0, "start"], [0.5, "middle"], [1, "end"]]) {
    const value = minValue + fraction * valueRange;
    const seconds = fraction * maxSeconds;
    const y = getY(value);
    chart.append(
        createShape("line", {class: "grid", x1: left, x2: right, y1: y, y2: y}),
        createShape("text", {"x": left - 6, "y": y + 4, "text-anchor": "end"}, formatValue(value)),
        createShape("text", {"x": getX(seconds), "y": bottom + 16, "text-anchor": anchor},
            formatSeconds(seconds)));
  }
  for (const run of splitAtGaps(points)) {
    const line = run.map((point) => `${getX(point.seconds)},${getY(point.value)}`).join(" ");
    if (startsAtZero) {
      const outline = `${getX(run[0].seconds)},${bottom} ${line} ${getX(run.at(-1).seconds)},${bottom}`;
      chart.append(createShape("polygon", {class: "area", points: outline}));
    }
    chart.append(createShape("polyline", {class: "series", points: line}));
  }
  for (const x of markerSeconds.map(getX)) {
    chart.append(createShape("line", {class: "revocation", x1: x, x2: x, y1: bottom - 10, y2: bottom}));
  }
}

function renderCharts(status, history) {
  const getPoints = (name) =>
    history.seconds.map((seconds, index) => ({seconds, value: history[name][index]}));
  const hasExamples = status.totals.example_count > 0;
  getElement("throughput-title").textContent = `${hasExamples ? "Examples" : "Units"} per second`;
  renderChart("throughput-chart", getPoints(hasExamples ? "examples_per_second" : "units_per_second"),
      {formatValue: formatCount, startsAtZero: true});
  renderChart("loss-chart", getPoints("loss").filter((point) => point.value),
      {formatValue: formatLoss, startsAtZero: false});
  const counts = history.revocation_count;
  renderChart("worker-chart", getPoints("worker_count"), {
    formatValue: formatCount, startsAtZero: true,
    markerSeconds: history.seconds.filter((_, index) => counts[index] > counts[index - 1]),
  });
}

function renderFleet(workers) {
  getElement("fleet-legend").replaceChildren(...WORKER_STATES.map((state) => {
    const count = workers.filter((worker) => worker.state === state).length;
    return createElement("span", "", createElement("i", state), `${count} ${state}`);
  }));
  getElement("fleet").className = workers.length <= MAX_SMALL_FLEET_SIZE ? "small" : "";
  // Cells are reused, so that a refresh keeps the keyboard focus.
  const fleet = getElement("fleet");
  const unusedCells = new Map([...fleet.children].map((cell) => [cell.dataset.key, cell]));
  for (const worker of workers) {
    const key = `${worker.worker_id} ${worker.name}`;
    const cell = unusedCells.get(key) ?? fleet.appendChild(createElement("i", ""));
    unusedCells.delete(key);
    Object.assign(cell.dataset, {key, name: worker.name});
    Object.assign(cell, {className: worker.state, title: describeWorker(worker), tabIndex: 0});
  }
  for (const cell of unusedCells.values()) cell.remove();
  renderSelectedWorker(workers);
}

function describeWorker(worker) {
  return `${worker.name}: ${worker.state} · clock ${worker.clock} · ` +
      `${worker.partition_count} partitions · ${worker.committed_unit_count} units committed · ` +
      `${worker.unit_seconds.toFixed(3)}s per unit${worker.failure_reason && ` · ${worker.failure_reason}`}`;
}

function renderSelectedWorker(workers) {
  if (selectedWorkerName === null) return;
  const worker = workers.find(({name}) => name === selectedWorkerName);
  getElement("worker-details").textContent = worker ? describeWorker(worker) : `${selectedWorkerName}: disconnected`;
}

function renderClockWindow(status) {
  getElement("clocks").replaceChildren(...status.open_clocks.slice(0, MAX_CLOCK_COUNT).flatMap((clock) => [
    createElement("span", "", formatInteger(clock.clock)),
    createElement("div", "bar", createSegment("running", clock.committed_unit_count / status.partition_count),
        createSegment("leased", clock.leased_unit_count / status.partition_count)),
    createElement("small", "", `${clock.committed_unit_count}/${status.partition_count}`),
  ]));
  getElement("blocking-units").replaceChildren(
      ...status.blocking_units.slice(0, MAX_BLOCKING_UNIT_COUNT).map((unit) => {
        const holder = unit.worker_name ?
            `on ${unit.worker_name} for ${unit.leased_seconds.toFixed(1)}s` : "not leased";
        return createElement("li", "", `Clock ${unit.clock} waits for partition ${unit.partition}, ${holder}`);
      }));
}

function renderServers(status) {
  const unhealthyCount = status.under_replicated_shard_count;
  const health = getElement("replica-health");
  health.className = unhealthyCount > 0 ? "bad" : "good";
  health.textContent = unhealthyCount > 0 ?
      `${unhealthyCount} of ${status.shard_count} shards are under-replicated` :
      status.moving_shard_count > 0 ? `rebalancing ${status.moving_shard_count} of ${status.shard_count} shards` :
      status.servers.some((server) => server.replica_count > 0) ?
      `all ${status.shard_count} shards have two synced replicas` : "";
  status.servers.sort((left, right) => left.name.localeCompare(right.name, "en", {numeric: true}));
  getElement("servers").replaceChildren(...status.servers.map((server) => {
    const isHealthy = server.state === "live" &&
        (unhealthyCount === 0 || server.synced_replica_count === server.replica_count);
    const isDown = ["lost", "evicted"].includes(server.state);
    const card = createElement("div", `server ${isDown ? "down" : isHealthy ? "" : "degraded"}`,
        createElement("strong", "", server.name), ` ${server.state}`,
        server.name === status.slowest_server ? " · slowest" : "",
        createElement("small", "", `${server.synced_replica_count}/${server.replica_count} synced · ` +
            `${formatCount(server.row_count)} rows`),
        createElement("small", "", `${(1000 * server.push_latency_seconds).toFixed(1)} ms per push · share ${formatPercentage(server.share)}`),
        // Servers measure their free space only during a job.
        createElement("small", "", server.free_memory_bytes + server.free_disk_bytes > 0 ?
            `free: ${formatBytes(server.free_memory_bytes)} memory, ${formatBytes(server.free_disk_bytes)} disk` : ""),
        createElement("small", "bad", isHealthy ? "" : server.last_error));
    card.title = `${server.address} on ${server.machine} · ${formatBytes(server.table_bytes)} of tables · ` +
        `${formatBytes(server.staged_bytes)} staged · log index ${server.applied_index}` +
        (server.last_error && ` · last error: ${server.last_error}`);
    return card;
  }));
}

async function fetchJson(path) {
  const response = await fetch(path, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

async function refreshPage() {
  const main = document.querySelector("main");
  try {
    const [status, history] = await Promise.all(["status.json", "history.json"].map(fetchJson));
    lastStatus = status;
    renderPhase(status);
    renderHeader(status);
    renderProblems(status);
    renderBottleneck(status);
    renderFigures(status);
    renderCharts(status, history);
    renderFleet(status.workers);
    renderClockWindow(status);
    renderServers(status);
    showList("events",
        status.events.map((event) => `${formatSeconds(event.age_seconds)} ago: ${event.description}`).reverse());
    main.className = "";
  } catch (error) {
    if (OUTCOMES_BY_PHASE[lastStatus?.phase]) {
      // `train` stops serving once its job has an outcome.
      getElement("coordinator").textContent = "no longer connected";
    } else {
      showPhase("disconnected", "bad");
      showNotice(`The coordinators cannot be reached (${error.message}). These figures are the last ones received.`);
      main.className = "stale";
    }
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

for (const eventName of ["pointerover", "focusin"]) {
  getElement("fleet").addEventListener(eventName, ({target}) => {
    selectedWorkerName = target.dataset.name ?? selectedWorkerName;
    renderSelectedWorker(lastStatus?.workers);
  });
}
refreshPage();
