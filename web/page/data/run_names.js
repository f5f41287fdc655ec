// A map of runs' ids has too many for a legend, so only the commonest get colours of their own.

const NAMED = 6;

// Replaces each reading's ids by places in the list of names, which it returns. The first reading
// decides, since it shows the whole plane if any does.
export function nameCommonestRuns(readings) {
  const counts = new Map();
  for (const run of readings[0].values)
    if (Number.isFinite(run)) counts.set(run, (counts.get(run) ?? 0) + 1);
  const commonest = [...counts].sort(([a, ofA], [b, ofB]) => ofB - ofA || a - b).slice(0, NAMED);
  const places = new Map(commonest.map(([run], place) => [run, place]));
  for (const { values } of readings)
    values.forEach(
      (run, i) => Number.isFinite(run) && (values[i] = places.get(run) ?? places.size),
    );
  return [...commonest.map(([run]) => `run ${run}`), "another run"];
}
