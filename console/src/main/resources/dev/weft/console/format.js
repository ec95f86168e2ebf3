// Writes numbers and texts for people. A number that is not known is a dash.

const escaped = unit => `\\u${unit.charCodeAt(0).toString(16).padStart(4, '0')}`;

// Escapes what cannot be seen, looks like a space, or turns the text around.
export const visible = text => text.replace(/(?! )[\s\p{C}\p{DI}]/gu, letter => letter.split('').map(escaped).join(''));

export const count = number => number == null ? '–' : Math.round(number).toLocaleString('en');

// A small rate keeps a digit, so that something rare does not read as 0.
export const perSecond = number => number > 0 && number < 0.95 ? number.toPrecision(1) : count(number);

export function time(millis) {
  if (millis == null) return '–';
  if (millis < 10) return `${millis.toPrecision(2)} ms`;
  if (millis < 1000) return `${Math.round(millis)} ms`;
  if (millis < 120_000) return `${(millis / 1000).toFixed(1)} s`;
  return millis < 7_200_000 ? `${Math.floor(millis / 60_000)} min` : `${Math.floor(millis / 3_600_000)} h`;
}
