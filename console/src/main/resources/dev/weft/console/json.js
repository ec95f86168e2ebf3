// Lays out JSON without changing it. A plain parse would move numeric keys to the front, and round long numbers.

import {visible} from './format.js';

const TOKEN = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

// Each name and string gets an s in front, and each number becomes a string with an n.
export const parseExactly = text => JSON.parse(text.replace(TOKEN, token => token[0] === '"' ? `"s${token.slice(1)}` : `"n${token}"`));

export const member = (exact, name) => exact[`s${name}`];

export const textOf = (exact, indent) =>
  JSON.stringify(exact, null, indent).replace(TOKEN, token => token[1] === 's' ? visible(`"${token.slice(2)}`) : token.slice(2, -1));
