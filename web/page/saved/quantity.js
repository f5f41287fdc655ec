// How to draw a saved map, in the terms of data/quantities.js. It has just one layer.
import { KIND } from "../data/cell_values.js";
import { isDepth } from "../data/fields.js";
import { aboutZero, fromZero } from "../data/quantities.js";
import { SHADES } from "../map/palettes.js";
import { roundRange } from "../numbers.js";

const PLANES = ["estimate", "lower", "upper", "error", "lower", "upper"]; // as estimator::Plane

export function quantityOf(map, field) {
  const plane = PLANES[map.plane];
  const usual = {
    needs: [],
    value: (i, [value]) => value[i],
    isBound: plane !== "estimate",
    isLowerBound: plane === "lower",
    minusInfinity: "no limit",
    infinity: field.never && plane !== "error" ? undefined : "no limit",
  };
  if (!map.is_unitless && !map.of_change && plane !== "error" && map.statistic !== "sd") {
    const palette = isDepth(field) ? "water" : "viridis";
    return { ...usual, isLevel: map.statistic === "level:", palette, range: roundRange };
  }
  // Its 0 is no sign of dry ground.
  const other = { ...usual, legend: map.name, inUnits: [], kind: () => KIND.ordinary };
  const named = { ...other, palette: "names", range: () => [0, SHADES] };
  if (map.statistic.endsWith("_run")) return { ...named, ofRuns: true };
  if (map.statistic === "main_input") return { ...named, names: field.sensitivity };
  const hasSign = map.of_change || (map.statistic === "skewness" && plane !== "error");
  return {
    ...other,
    palette: hasSign ? "balance" : "ember",
    range: hasSign ? aboutZero : fromZero,
  };
}
