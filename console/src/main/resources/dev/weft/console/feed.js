// Asks for one report again and again, and knows whether the last answer can still be believed.

import {api} from './api.js';

// The console waits 2 s for a silent member, so a sound answer can take that long.
const LATE_MILLIS = 3500;
const LIMIT_MILLIS = 15_000;
const RETRY_MILLIS = 2000;

export class Feed {
  // The last answer, and when it was asked for.
  report;
  askedAt;

  // Why the latest request failed, if it did.
  error;

  #path;
  #everyMillis;
  #draw;
  #due = 0;

  // The one request whose answer is wanted. Any other answers an earlier question, and is dropped.
  #awaited;

  // While path() gives nothing, nothing is asked. After each answer or failure, draw(feed) runs.
  constructor(path, everyMillis, draw) {
    this.#path = path;
    this.#everyMillis = everyMillis;
    this.#draw = draw;
  }

  // This goes by the clock, since a frozen console neither answers nor fails.
  get isStale() {
    const since = this.askedAt ?? this.#awaited?.askedAt;
    return Boolean(this.error) || performance.now() - since > this.#everyMillis + LATE_MILLIS;
  }

  poll() {
    if (!this.#awaited && performance.now() >= this.#due) this.refresh();
  }

  // The question has changed, and may change again soon, as while somebody types.
  refreshSoon() {
    this.#awaited = undefined;
    this.#due = performance.now() + 150;
  }

  async refresh() {
    const path = this.#path();
    if (!path) return;
    const request = this.#awaited = {askedAt: performance.now()};
    const outcome = await api(path, {limitMillis: LIMIT_MILLIS})
      .then(report => ({report, askedAt: request.askedAt, error: undefined}), error => ({error}));
    if (request !== this.#awaited) return;
    this.#awaited = undefined;
    this.#due = request.askedAt + (outcome.error ? RETRY_MILLIS : this.#everyMillis);
    this.#draw(Object.assign(this, outcome));
  }

  clear() {
    this.report = this.askedAt = this.error = this.#awaited = undefined;
    this.#due = 0;
  }
}
