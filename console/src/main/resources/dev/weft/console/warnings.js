// Says what is wrong, and what the page does not know.

import {make} from './dom.js';
import {count} from './format.js';
import {deadlocks, locks} from './lists.js';
import {overview} from './overview.js';
import {threadLink} from './thread.js';

const clock = at => new Date(Date.now() - performance.now() + at).toLocaleTimeString();

// A failover ends by itself within this time. The controllers cannot tell it from a wait for lost copies.
const FAILOVER_MS = 5000;
let advisedSince;

function withoutHastyAdvice(reasons) {
  const others = reasons.filter(reason => !reason.startsWith('shards wait for the copies on '));
  advisedSince = others.length < reasons.length ? advisedSince ?? performance.now() : undefined;
  return performance.now() - advisedSince > FAILOVER_MS ? reasons : others;
}

// Gives a text or an element for each.
export function warnings(lists) {
  if (overview.isStale) {
    const why = overview.error?.message ?? 'the console has not answered';
    return [overview.report ? `What is shown is out of date, from ${clock(overview.askedAt)}: ${why}.` : `Nothing can be shown: ${why}.`];
  }
  if (!overview.report) return [];
  const {warnings, coverage, members} = overview.report;
  const whyNotReady = withoutHastyAdvice(overview.report.whyNotReady);
  const fresh = feed => feed.isStale ? undefined : feed.report;
  const missing = [overview, ...lists].flatMap(feed => fresh(feed)?.coverage.missing ?? []);
  const cycles = fresh(deadlocks)?.deadlocks ?? [];
  const stuck = fresh(locks)?.stuck ?? [];
  return [...new Set([
    whyNotReady.length > 0 && `Not ready: ${whyNotReady.join('; ')}.`,
    ...coverage.down.map(gap => `${gap.member} is down (${gap.why}).`),
    aboutNodes('Slow, so other nodes serve their shards', members.filter(member => member.slow)),
    aboutNodes('Behind with their work, so other nodes take some of it', members.filter(member => member.behind)),
    ...[...Map.groupBy(missing, gap => gap.member).values()].map(([gap]) => `Partial answer: ${gap.member} is missing (${gap.why}).`),
    ...lists.filter(feed => feed.isStale).map(feed => `The faded lists are out of date: ${feed.error?.message ?? 'their answers are late'}.`),
    cycles.length > 0 && about('Deadlocked', cycles.flatMap(({cycle}) => cycle.map(link => link.thread))),
    stuck.length > 0 && about('Dead, but stuck in library code with their locks', stuck.map(thread => thread.id)),
    ...warnings.map(warning => `Warning: ${warning}.`),
  ].filter(Boolean))];
}

function aboutNodes(words, nodes) {
  const more = nodes.length > 8 ? ` and ${count(nodes.length - 8)} more` : '';
  return nodes.length > 0 && `${words}: ${nodes.slice(0, 8).map(node => node.name).join(', ')}${more}.`;
}

function about(words, ids) {
  return make('span', 'line', `${words}:`, ...ids.slice(0, 5).map(threadLink), ids.length > 5 && `and ${count(ids.length - 5)} more`);
}
