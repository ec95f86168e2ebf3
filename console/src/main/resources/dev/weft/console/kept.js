// Keeps what the operator has chosen through a reload of this tab, until signing out.

import {$} from './dom.js';

const CONTROLS = ['search', 'state', 'object', 'by', 'minutes'];

export const kept = JSON.parse(sessionStorage.kept ?? '{}');

export function keep(choices) {
  sessionStorage.kept = JSON.stringify(Object.assign(kept, choices));
}

export function forgetChoices() {
  for (const name of Object.keys(kept)) delete kept[name];
  sessionStorage.removeItem('kept');
}

for (const id of CONTROLS) {
  $(id).value = kept[id] ?? $(id).value;
  for (const event of ['input', 'change']) $(id).addEventListener(event, () => keep({[id]: $(id).value}));
}
