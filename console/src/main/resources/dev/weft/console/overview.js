// Draws the cluster's health and its members.

import {$, make, pill, redraw, table, titled} from './dom.js';
import {Feed} from './feed.js';
import {count, perSecond, time} from './format.js';
import {drawTiles, rate} from './tiles.js';

// Over a longer gap, a rate would not be that of the present.
const LONGEST_GAP_MILLIS = 10_000;

let previous;
let now;

export const overview = new Feed(() => 'overview', 2000, ({report, askedAt, error}) => {
  if (!error) {
    previous = askedAt - now?.at < LONGEST_GAP_MILLIS ? now : undefined;
    now = {...report, at: askedAt};
    drawTiles(previous, now);
  }
  drawHealth();
});

// No state is shown that is out of date, so this must also run when the overview becomes stale.
export function drawHealth() {
  const [words, tone] = health();
  $('health').className = `pill ${tone}`;
  redraw('health', words);
  redraw('census', census());
  if (overview.report) drawMembers();
}

const lacksControllers = () => overview.error?.status === 503;
const nodes = () => now.members.filter(member => member.role === 'node');
const nodesUp = () => nodes().filter(node => node.metrics?.weft_leased).length;
const nodesExpected = () => nodes().length + now.absentNodes.length;

function health() {
  if (lacksControllers()) return ['not ready', 'bad'];
  if (overview.isStale || !overview.report) return ['unknown', ''];
  if (!now.ready) return ['not ready', 'warn'];
  return nodesUp() < nodesExpected() || nodes().some(node => node.slow || node.behind) ? ['degraded', 'warn'] : ['ready', 'good'];
}

function census() {
  if (lacksControllers()) return now ? `Controllers 0 of ${now.controllers}` : 'No controller answers';
  if (overview.isStale || !overview.report) return '';
  return `Nodes ${nodesUp()} of ${nodesExpected()} · Clients ${now.members.length - nodes().length}`
    + ` · Controllers ${now.controllersReachable} of ${now.controllers}`;
}

const isMissing = name => now.coverage.missing.some(gap => gap.member === name);

function memberState({incarnation, name, metrics, draining, slow, behind}) {
  if (overview.isStale) return pill('unknown');
  if (!incarnation) return pill('down', 'bad');
  if (!metrics) return isMissing(name) ? pill('silent', 'bad') : pill('joining');
  if (!metrics.weft_leased) return pill('no lease', 'bad');
  if (draining) return pill('draining', 'warn');
  return slow || behind ? pill(slow ? 'slow' : 'behind', 'warn') : pill('up', 'good');
}

// How long a call waits there before it runs.
function delay({metrics}) {
  if (!metrics) return '–';
  const mean = time((metrics.weft_unread_microseconds + metrics.weft_queued_microseconds) / 1000);
  return titled(`In the last 10 s: at most ${time(metrics.weft_longest_delay_microseconds / 1000)}, and it stood still for ${metrics.weft_stalled_percent}%`,
    make('span', '', mean));
}

function drawMembers() {
  const members = [...now.members, ...now.absentNodes.map(node => ({...node, role: 'node'}))].sort((a, b) =>
    b.role.localeCompare(a.role) || a.name.localeCompare(b.name, 'en', {numeric: true}));
  table('members', ['Name', 'State', 'Role', 'Machine', '#Shards', '#Threads', '#Calls/s', '#Delay', '#Heap'], members.map(member => [
    member.role === 'node' ? member.name : `client ${member.incarnation}`,
    member.name, memberState(member), member.role, member.machine, count(member.serves),
    count(member.metrics?.weft_threads_present), perSecond(rate(previous, now, member, 'weft_calls_total')), delay(member),
    member.metrics ? `${count(member.metrics.weft_heap_used_bytes / 2 ** 20)} MB` : '–']), 'No member is known.');
}
