// Works out rates and latencies from pairs of overviews, and draws them as tiles.

import {make, redraw} from './dom.js';
import {count, perSecond, time} from './format.js';

const HISTORY = 60;

const samples = [];

// Interpolates inside the bucket, in milliseconds, over what was counted between two overviews.
function quantile(previous, now, histogram, fraction) {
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

export function rate(previous, now, member, metric) {
  const before = previous?.members.find(other => other.incarnation === member.incarnation)?.metrics;
  return before && member.metrics ? (member.metrics[metric] - before[metric]) * 1000 / (now.at - previous.at) : null;
}

function sample(previous, now) {
  const sum = value => now.members.reduce((total, member) => total + (value(member) ?? 0), 0);
  const answering = overview => overview.members.filter(member => member.metrics).map(member => member.incarnation).join();
  const figures = {live: sum(({metrics}) => metrics && metrics.weft_threads_started_total - metrics.weft_threads_ended_total)};
  if (previous) {
    figures.calls = sum(member => rate(previous, now, member, 'weft_calls_total'));
    figures.ended = sum(member => rate(previous, now, member, 'weft_threads_ended_total'));
    figures.failed = sum(member => rate(previous, now, member, 'weft_threads_failed_total'));
  }
  // The histograms are sums over the members, so two compare only if the same members answered.
  if (previous && answering(previous) === answering(now)) {
    figures.call = quantile(previous, now, 'callTimes', 0.5);
    figures.callTail = quantile(previous, now, 'callTimes', 0.99);
    figures.thread = quantile(previous, now, 'threadTimes', 0.5);
    figures.threadTail = quantile(previous, now, 'threadTimes', 0.99);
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

export function drawTiles(previous, now) {
  const last = sample(previous, now);
  samples.push(last);
  samples.splice(0, samples.length - (previous ? HISTORY : 1));
  const tile = (title, key, format, aside) => make('div', 'card tile',
    make('div', 'muted', title),
    make('div', 'figure', format(last[key]), ' ', aside && make('small', '', aside)),
    sparkline(samples.map(figures => figures[key]).filter(value => value != null)));
  redraw('tiles',
    tile('Calls a second', 'calls', perSecond),
    tile('Threads ended a second', 'ended', perSecond, `${perSecond(last.failed)} failed`),
    tile('Started threads alive', 'live', count),
    tile('Call time, median', 'call', time, `p99 ${time(last.callTail)}`),
    tile('Thread time, median', 'thread', time, `p99 ${time(last.threadTail)}`));
}
