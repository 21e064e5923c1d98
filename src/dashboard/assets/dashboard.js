// Renders /status.json and /history.json. Text from the cluster enters the page only as text nodes.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const MAX_CLOCK_COUNT = 6;
const MAX_BLOCKING_UNIT_COUNT = 4;
const MAX_SMALL_FLEET_SIZE = 120;
const WORKER_STATES = ["running", "idle", "slow", "stalled", "excluded", "draining"];

const getElement = (id) => document.getElementById(id);
const formatInteger = new Intl.NumberFormat("en").format;
const formatCount =
    new Intl.NumberFormat("en", {notation: "compact", maximumSignificantDigits: 3}).format;
const formatBytes = (byteCount) => `${formatInteger(Math.round(byteCount / 1e6))} MB`;
const formatLoss = (loss) => loss.toPrecision(4);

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

function showNotice(text) {
  getElement("notice").textContent = text;
  getElement("notice").hidden = !text;
}

function showPhase(text, className) {
  getElement("phase").textContent = text;
  getElement("phase").className = `badge ${className}`;
}

function renderHeader(status) {
  const hasJob = status.phase !== "no_job";
  const hasStopped = ["failed", "paused", "cancelled"].includes(status.phase);
  showPhase(status.phase.replace("_", " "), hasStopped ? "bad" : hasJob ? "good" : "");
  getElement("job").textContent = hasJob ?
      `job ${status.job_id} · ${status.model} · staleness bound ${status.staleness_bound}` : "";
  getElement("coordinator").textContent =
      `coordinator ${status.active_coordinator} · term ${status.term}`;
  showNotice(status.failure_reason || status.wait_reason);

  const fraction = status.progress_fraction;
  getElement("percentage").textContent = `${Math.floor(100 * fraction)}%`;
  getElement("progress").value = fraction;
  const timeLeft = status.seconds_left === null ? "" : ` · ${formatSeconds(status.seconds_left)} left`;
  getElement("position").textContent = status.min_clock < 0 ? "loading the warm-start model" :
      `clock ${formatInteger(status.min_clock)} of ${formatInteger(status.clock_count)}${timeLeft}`;
}

function renderFigures(status) {
  const {counters, cost, totals} = status;
  const figures = [
    totals.example_count > 0 ?
        ["Examples per second", formatCount(status.examples_per_second),
          `${formatCount(totals.example_count)} examples so far`] :
        ["Units per second", formatCount(status.units_per_second),
          `${formatCount(status.committed_unit_count)} units so far`],
    ["Training loss", status.recent_loss ? formatLoss(status.recent_loss) : "–", "of recent units"],
    ["Workers", formatInteger(status.worker_count),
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
  const line = points.map((point) => `${getX(point.seconds)},${getY(point.value)}`).join(" ");
  if (startsAtZero) {
    const outline = `${getX(points[0].seconds)},${bottom} ${line} ${right},${bottom}`;
    chart.append(createShape("polygon", {class: "area", points: outline}));
  }
  chart.append(createShape("polyline", {class: "series", points: line}));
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
  getElement("fleet").replaceChildren(...workers.map((worker) => {
    const cell = createElement("i", worker.state);
    cell.title = `${worker.name}: ${worker.state} · clock ${worker.clock} · ` +
        `${worker.partition_count} partitions · ${worker.committed_unit_count} units committed · ` +
        `${worker.unit_seconds.toFixed(3)}s per unit`;
    return cell;
  }));
}

function renderClockWindow(status) {
  const createSegment = (className, unitCount) => {
    const segment = createElement("i", className);
    segment.style.width = `${100 * unitCount / status.partition_count}%`;
    return segment;
  };
  getElement("clocks").replaceChildren(...status.open_clocks.slice(0, MAX_CLOCK_COUNT).flatMap((clock) => [
    createElement("span", "", formatInteger(clock.clock)),
    createElement("div", "bar", createSegment("running", clock.committed_unit_count),
        createSegment("leased", clock.leased_unit_count)),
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
      status.servers.some((server) => server.replica_count > 0) ?
      `all ${status.shard_count} shards have two synced replicas` : "";
  status.servers.sort((left, right) => left.name.localeCompare(right.name, "en", {numeric: true}));
  getElement("servers").replaceChildren(...status.servers.map((server) => {
    const isHealthy = server.state === "live" && server.synced_replica_count === server.replica_count;
    const isDown = ["lost", "evicted"].includes(server.state);
    const card = createElement("div", `server ${isDown ? "down" : isHealthy ? "" : "degraded"}`,
        createElement("strong", "", server.name), ` ${server.state}`,
        createElement("small", "", `${server.synced_replica_count}/${server.replica_count} synced · ` +
            `${formatCount(server.row_count)} rows`));
    card.title = `${server.address} on ${server.machine} · ${formatBytes(server.table_bytes)} of tables · ` +
        `${formatBytes(server.staged_bytes)} staged · log index ${server.applied_index}`;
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
    renderHeader(status);
    renderFigures(status);
    renderCharts(status, history);
    renderFleet(status.workers);
    renderClockWindow(status);
    renderServers(status);
    main.className = "";
  } catch (error) {
    showPhase("disconnected", "bad");
    showNotice(`The job has ended or its coordinators cannot be reached (${error.message}). ` +
        "These figures are the last ones received.");
    main.className = "stale";
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

getElement("fleet").addEventListener("pointerover", ({target}) => {
  if (target.title) getElement("worker-details").textContent = target.title;
});
refreshPage();
