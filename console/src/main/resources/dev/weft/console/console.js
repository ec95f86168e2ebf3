// Polls the console's API and draws the answers. Users' text only ever becomes text nodes.

const POLL_MILLIS = 2000;
const SCAN_MILLIS = 7500;
const HISTORY = 60;
const THREAD_ID = /^\d+-\d+$/;

const $ = id => document.getElementById(id);
const samples = [];
let previous;
let chosen;
let nextScan = 0;
let missingFromScan = [];

function make(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children.filter(child => child != null));
  return element;
}

const pill = (text, tone = text) => make('span', `pill ${tone}`, text);
const count = number => number == null ? '–' : Math.round(number).toLocaleString('en');

function time(millis) {
  if (millis == null) return '–';
  if (millis < 10) return `${millis.toPrecision(2)} ms`;
  if (millis < 1000) return `${Math.round(millis)} ms`;
  if (millis < 120_000) return `${(millis / 1000).toFixed(1)} s`;
  return millis < 7_200_000 ? `${Math.floor(millis / 60_000)} min` : `${Math.floor(millis / 3_600_000)} h`;
}

// The package is left to the tooltip.
function brief(className, name) {
  const element = make('span', className, name?.replace(/^(?:[a-z_]\w*\.)+/, '') ?? '–');
  element.title = name ?? '';
  return element;
}

function threadLink(id) {
  if (!id) return '–';
  const link = make('button', id === chosen ? 'link chosen' : 'link', id);
  link.addEventListener('click', () => choose(id));
  return link;
}

// A heading that starts with # is that of a column of numbers.
function table(id, headings, rows, whenEmpty) {
  const row = (tag, cells) =>
    make('tr', '', ...cells.map((cell, i) => make(tag, headings[i].startsWith('#') ? 'number' : '', cell)));
  $(id).replaceChildren(rows.length === 0
    ? make('p', 'muted', whenEmpty)
    : make('table', '', row('th', headings.map(heading => heading.replace('#', ''))), ...rows.map(cells => row('td', cells))));
}

async function api(path, method = 'GET') {
  const response = await fetch(`v1/${path}`, {method, headers: {Authorization: `Bearer ${sessionStorage.token}`}});
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.error), {status: response.status});
  return body;
}

// Interpolates inside the bucket, in milliseconds, over what was counted between two overviews.
function quantile(now, histogram, fraction) {
  const counts = now[histogram].map((total, i) => total - previous[histogram][i]);
  let rank = fraction * counts.reduce((a, b) => a + b);
  for (let i = 0; rank > 0; rank -= counts[i++]) {
    if (counts[i] >= rank) {
      const low = now.bucketSeconds[i - 1] ?? 0;
      return 1000 * (low + ((now.bucketSeconds[i] ?? low) - low) * rank / counts[i]);
    }
  }
  return null;
}

function rate(now, member, metric) {
  const before = previous?.members.find(other => other.incarnation === member.incarnation)?.metrics;
  return before && member.metrics ? (member.metrics[metric] - before[metric]) * 1000 / (now.at - previous.at) : null;
}

function sample(now) {
  const sum = value => now.members.reduce((total, member) => total + (value(member) ?? 0), 0);
  const answering = overview => overview.members.filter(member => member.metrics).map(member => member.incarnation).join();
  const figures = {live: sum(({metrics}) => metrics && metrics.weft_threads_started_total - metrics.weft_threads_ended_total)};
  if (previous) {
    figures.calls = sum(member => rate(now, member, 'weft_calls_total'));
    figures.ended = sum(member => rate(now, member, 'weft_threads_ended_total'));
    figures.failed = sum(member => rate(now, member, 'weft_threads_failed_total'));
  }
  // The histograms are sums over the members, so two compare only if the same members answered.
  if (previous && answering(previous) === answering(now)) {
    figures.call = quantile(now, 'callTimes', 0.5);
    figures.callTail = quantile(now, 'callTimes', 0.99);
    figures.thread = quantile(now, 'threadTimes', 0.5);
    figures.threadTail = quantile(now, 'threadTimes', 0.99);
  }
  return figures;
}

function sparkline(values) {
  const svg = tag => document.createElementNS('http://www.w3.org/2000/svg', tag);
  const [chart, area, line] = ['svg', 'polygon', 'polyline'].map(svg);
  const top = Math.max(...values) || 1;
  const points = values.map((value, i) => `${100 * i / Math.max(1, values.length - 1)},${29 - 24 * value / top}`).join(' ');
  chart.setAttribute('viewBox', '0 0 100 30');
  chart.setAttribute('preserveAspectRatio', 'none');
  area.setAttribute('points', values.length > 1 ? `0,30 ${points} 100,30` : '');
  line.setAttribute('points', points);
  chart.append(area, line);
  return chart;
}

function drawTiles() {
  const last = samples.at(-1);
  const tile = (title, key, format, aside) => make('div', 'card tile',
    make('div', 'muted', title),
    make('div', 'figure', format(last[key]), aside && make('small', '', aside)),
    sparkline(samples.map(figures => figures[key]).filter(value => value != null)));
  $('tiles').replaceChildren(
    tile('Calls a second', 'calls', count),
    tile('Threads ended a second', 'ended', count, `${count(last.failed)} failed`),
    tile('Started threads alive', 'live', count),
    tile('Call time, median', 'call', time, `p99 ${time(last.callTail)}`),
    tile('Thread time, median', 'thread', time, `p99 ${time(last.threadTail)}`));
}

function memberState({metrics, draining}) {
  if (!metrics) return pill('silent', 'bad');
  if (!metrics.weft_leased) return pill('no lease', 'bad');
  return draining ? pill('draining', 'warn') : pill('up', 'good');
}

function drawOverview(now) {
  samples.push(sample(now));
  samples.splice(0, samples.length - HISTORY);
  drawTiles();
  const nodes = now.members.filter(member => member.role === 'node').length;
  Object.assign($('health'), {hidden: false, className: `pill ${now.ready ? 'good' : 'warn'}`, textContent: now.ready ? 'ready' : 'not ready'});
  $('census').textContent =
    `Nodes ${nodes} · Clients ${now.members.length - nodes} · Controllers ${now.controllersReachable} of ${now.controllers}`;
  const members = now.members.toSorted((a, b) =>
    b.role.localeCompare(a.role) || a.name.localeCompare(b.name, 'en', {numeric: true}));
  table('members', ['Name', 'Role', 'Machine', 'State', '#Shards', '#Threads', '#Calls/s', '#Heap'], members.map(member => [
    member.name, member.role, member.machine, memberState(member), count(member.serves),
    count(member.metrics?.weft_threads_present), count(rate(now, member, 'weft_calls_total')),
    member.metrics ? `${count(member.metrics.weft_heap_used_bytes / 2 ** 20)} MB` : '–']), 'Nobody has joined.');
  previous = now;
}

function drawDeadlocks({deadlocks}) {
  const link = ({thread, name, object, member, millis}) => [
    make('div', '',
      make('div', '', threadLink(thread), ' ', make('b', '', name)),
      make('div', 'muted', `queued ${time(millis)} for `, brief('object', object), ` on ${member}`)),
    make('span', 'bad', '→')];
  $('deadlocks').hidden = deadlocks.length === 0;
  $('deadlocks').replaceChildren(
    make('h2', '', deadlocks.length === 1 ? 'Deadlock' : `${deadlocks.length} deadlocks`),
    ...deadlocks.slice(0, 10).map(({cycle, blockedBehind}) => make('div', 'cycle', ...cycle.flatMap(link),
      make('span', 'muted', `back to ${cycle[0].thread}, with ${count(blockedBehind)} more behind`))));
}

function drawLocks({locks, hottest}) {
  table('locks', ['Object', 'Holder', '#Queue', '#Waiters'], locks.map(lock => [
    brief('object', lock.object), make('span', '', threadLink(lock.holder), lock.holderDead ? pill('dead') : null),
    count(lock.queued), count(lock.waiting)]), 'No lock is held or waited on.');
  table('hottest', ['Object', '#Calls/s', '#Queued/s'], hottest.slice(0, 5).map(hot =>
    [brief('object', hot.object), count(hot.callsPerSecond), count(hot.queuedPerSecond)]), 'No object is busy.');
}

// A bar's length is the total time, beside the longest in its table.
function bar(millis, longest) {
  const parts = {own: millis.own, onward: millis.onward, lock: millis.lock, wait: millis.waiting};
  const element = make('div', 'bar', ...Object.entries(parts).map(([name, part]) => {
    const piece = make('span', name);
    piece.style.width = `${100 * part / longest}%`;
    return piece;
  }));
  element.title = Object.entries(parts).map(([name, part]) => `${name} ${time(part)}`).join(', ');
  return element;
}

function drawSlow({by, methods, busiest, slowest}) {
  const shown = millis => millis === 0 ? '–' : time(millis);
  const longest = times => Math.max(...times.map(millis => millis.total));
  const longestMean = longest(methods.map(method => method.meanMillis));
  table('methods', ['Method, mean times', '#Calls', '#Own', '#Onward', '#Lock', '#Wait', ''], methods.map(({type, method, calls, meanMillis: mean}) => [
    brief('object', `${type}.${method}`), count(calls), ...[mean.own, mean.onward, mean.lock, mean.waiting].map(shown),
    bar(mean, longestMean)]), `No call with any ${by} time has ended lately.`);
  table('busiest', ["Objects with a large share of a method's time, mean times", '#Calls', '#Share', '#Own', '#Onward', '#Lock', '#Wait'],
    busiest.map(({type, key, method, calls, percent, meanMillis: mean}) => [
      brief('object', `${type}[${key}].${method}`), count(calls), `${percent}%`, ...[mean.own, mean.onward, mean.lock, mean.waiting].map(shown)]),
    `No object has a large share of a method's ${by} time.`);
  const longestCall = longest(slowest.map(call => call.millis));
  const ranked = by === 'total' ? 'own' : by;
  table('slowest', ['Slowest calls', `#${ranked[0].toUpperCase()}${ranked.slice(1)}`, '#Total', '', 'On', 'Thread', '#Ago'], slowest.map(call => [
    brief('object', `${call.type}[${call.key}].${call.method}`), shown(call.millis[ranked === 'wait' ? 'waiting' : ranked]),
    time(call.millis.total), bar(call.millis, longestCall), call.member, threadLink(call.thread), time(call.agoMillis)]),
    `No call has had over 1 ms of ${by} time.`);
}

function drawThreads({threads, matching}) {
  $('matching').textContent = `${count(threads.length)} of ${count(matching)}`;
  table('threads', ['ID', 'Name', 'State', 'On', 'Object', '#Locks', '#Age'], threads.map(thread => [
    threadLink(thread.id), thread.name ?? '–', pill(thread.state), thread.member ?? '–', brief('object', thread.object),
    count(thread.holds.length), time(thread.ageMillis)]), 'No thread matches.');
}

function describePath({thread, path, moving, attempt}) {
  const awaits = thread.stateMillis == null ? null : make('p', '',
    `${thread.state === 'blocked' ? 'Queued' : 'Waiting'} ${time(thread.stateMillis)} for `, brief('object', thread.object),
    ...thread.holder ? [', held by ', threadLink(thread.holder)] : []);
  const step = ({member, object, locked, lines, missing}) => make('li', '',
    make('div', '', make('b', '', member), object && brief('object', object),
      locked ? pill('locked', 'warn') : null, missing ? pill('no answer', 'bad') : null),
    ...lines.toReversed().map(line => make('div', '', brief('frame', line))));
  return make('div', '',
    make('p', 'muted', pill(thread.state), ` began ${time(thread.ageMillis)} ago on ${thread.origin}`),
    thread.death && make('p', 'bad', `Declared dead: ${thread.death}`),
    awaits,
    thread.holds.length === 0 ? null : make('p', '', 'Holds', ...thread.holds.flatMap(hold => [' ', brief('object', hold.object)])),
    moving ? make('p', 'muted', 'It is moving, so this is only the start of its path.') : null,
    make('ol', '', ...path.map(step)),
    attempt && make('p', '', 'It is a retry, and waits for its present attempt, ', threadLink(attempt.thread.id)),
    attempt && describePath(attempt));
}

function drawPath(stack) {
  const {id, name} = stack.thread;
  $('title').textContent = `Thread ${id}${name ? ` · ${name}` : ''}`;
  $('path').replaceChildren(describePath(stack));
}

async function refreshPath() {
  const id = chosen;
  const stack = id && await api(`threads/${id}`).catch(error => ({error}));
  if (!id || id !== chosen) return;
  $('interrupt').hidden = $('kill').hidden = Boolean(stack.error);
  if (stack.error) {
    $('path').replaceChildren(make('p', 'muted', stack.error.message));
  } else {
    drawPath(stack);
  }
}

function choose(id) {
  chosen = id;
  $('title').textContent = `Thread ${id}`;
  $('outcome').hidden = $('interrupt').hidden = $('kill').hidden = true;
  refreshPath();
}

async function act(action) {
  const id = chosen;
  if (action === 'kill' && !confirm(`Kill thread ${id}? Its unreleased writes will be undone.`)) return;
  $(action).disabled = true;
  const {message} = await api(`threads/${id}/${action}`, 'POST').catch(error => error);
  Object.assign($('outcome'), {hidden: false, textContent: message});
  $(action).disabled = false;
  nextScan = 0;
  refreshPath();
}

function threadQuery() {
  return new URLSearchParams({name: $('search').value.trim(), state: $('state').value});
}

function showTrouble(lines) {
  Object.assign($('trouble'), {hidden: lines.length === 0, textContent: [...new Set(lines)].join('\n')});
}

// Most of these make every member look at all its threads, so they are asked for less often than the counters.
async function scan() {
  nextScan = performance.now() + SCAN_MILLIS;
  const [deadlocks, locks, threads, slow] = await Promise.all([
    api('deadlocks'), api('locks?limit=5'), api(`threads?${threadQuery()}`), api(`slow?by=${$('by').value}&minutes=${$('minutes').value}`)]);
  drawSlow(slow);
  drawDeadlocks(deadlocks);
  drawLocks(locks);
  drawThreads(threads);
  missingFromScan = [deadlocks, locks, threads, slow].flatMap(report => report.coverage.missing);
}

async function refresh() {
  try {
    const [overview] = await Promise.all([
      api('overview').then(now => ({...now, at: performance.now()})), performance.now() >= nextScan && scan(), refreshPath()]);
    drawOverview(overview);
    showTrouble([
      ...overview.whyNotReady.map(why => `Not ready: ${why}.`),
      ...[...overview.coverage.missing, ...missingFromScan].map(gap => `Partial answer: ${gap.member} is missing (${gap.why}).`),
      ...overview.coverage.down.map(gap => `${gap.member} is down (${gap.why}).`)]);
    document.querySelector('main').hidden = false;
  } catch (error) {
    nextScan = 0;
    $('health').hidden = true;
    if (error.status === 401) sessionStorage.removeItem('token');
    showTrouble([error.status === 401 ? 'That is not this cluster\'s token.' : `What is shown is out of date: ${error.message}`]);
  }
}

// A hidden tab asks nothing of the cluster.
async function poll() {
  while (sessionStorage.token) {
    const pause = new Promise(resolve => setTimeout(resolve, POLL_MILLIS));
    if (!document.hidden) await refresh();
    if (sessionStorage.token) await pause;
  }
  document.querySelector('main').hidden = true;
  $('login').hidden = false;
}

$('login').addEventListener('submit', event => {
  event.preventDefault();
  sessionStorage.token = encodeURI($('token').value.trim());
  $('token').value = '';
  $('login').hidden = true;
  poll();
});
$('search').addEventListener('change', () => {
  const text = $('search').value.trim();
  if (THREAD_ID.test(text)) {
    $('search').value = '';
    choose(text);
  }
});
for (const filter of ['search', 'state', 'by', 'minutes']) $(filter).addEventListener('input', () => nextScan = 0);
$('interrupt').addEventListener('click', () => act('interrupt'));
$('kill').addEventListener('click', () => act('kill'));
poll();
