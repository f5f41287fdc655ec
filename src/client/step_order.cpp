#include "client/step_order.h"

#include <fmt/format.h>

namespace quorra::client {

SlabIndex StepOrder::check_next(std::string_view field, int64_t step) const {
  const auto found = std::ranges::find(layout_.fields, field, &study::Field::name);
  if (found == layout_.fields.end()) {
    std::vector<std::string_view> names;
    for (const study::Field& known : layout_.fields) names.push_back(known.name);
    throw UserError(
        fmt::format("it sent an unknown field, \"{}\". Send one of the study's fields: {}", field,
                    fmt::join(names, ", ")));
  }
  const auto index = static_cast<uint32_t>(found - layout_.fields.begin());
  const uint32_t next = next_step_[index];
  if (step < 0 || step >= layout_.steps) {
    throw UserError(
        fmt::format("step {} of \"{}\" is out of range: the study's steps are 0 to {}. Count steps "
                    "from 0, and check `steps` in the study file",
                    step, field, layout_.steps - 1));
  }
  if (step == next) return layout_.slab_index(index, next);
  const std::string fact =
      step < next
          ? fmt::format("step {} of \"{}\" was repeated", step, field)
          : fmt::format("step {} of \"{}\" was skipped: step {} came instead", next, field, step);
  throw UserError(fact + ". Send each step of each field once, in order from 0");
}

bool StepOrder::complete() const { return std::ranges::min(next_step_) == layout_.steps; }

void StepOrder::check_complete() const {
  for (size_t field = 0; field < next_step_.size(); ++field) {
    if (next_step_[field] == layout_.steps) continue;
    throw UserError(
        fmt::format("it called finish too early, after {} of the {} steps of \"{}\". Send every "
                    "step of every field first",
                    next_step_[field], layout_.steps, layout_.fields[field].name));
  }
}

std::string StepOrder::describe(SlabIndex slab) const {
  return fmt::format("step {} of \"{}\"", slab % layout_.steps,
                     layout_.fields[layout_.field_of(slab)].name);
}

}  // namespace quorra::client
