// biome-ignore-all lint/complexity/useMathMinMax: `Math.min` and `Math.max` throw for a `bigint`.

export function selectMinimum(...values: [bigint, ...bigint[]]): bigint {
  return values.reduce((minimum, value) => (value < minimum ? value : minimum));
}

export function selectMaximum(...values: [bigint, ...bigint[]]): bigint {
  return values.reduce((maximum, value) => (value > maximum ? value : maximum));
}
