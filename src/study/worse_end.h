// Which end of a field's values is the dangerous one.
#pragma once

#include "study/formula.h"

namespace quorra::study {

// The number is the way in which the values move as the hazard grows.
enum class WorseEnd : int8_t { kLow = -1, kUnknown = 0, kHigh = 1 };

// Of a field that a solver sends. Only the few names of docs/guide/hazard-maps.md are certain.
WorseEnd worse_end_of_name(const std::string& name);

// `inputs` has an end for each of the formula's names that is a field. The result's end is known if
// it moves only one way as they get worse.
WorseEnd worse_end_of(const Formula& formula, std::span<const std::optional<WorseEnd>> inputs);

// Positive numbers of many sizes, and on both sides of the formula's own, with which to try it out.
// There is a row for each of its names. They are always the same.
std::vector<std::vector<double>> trial_inputs(const Formula& formula);
std::vector<double> results_for(const Formula& formula, std::span<const std::vector<double>> inputs,
                                const Formula::DryMarks& marks = {});

}  // namespace quorra::study
