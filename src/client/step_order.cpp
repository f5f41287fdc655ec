#include "client/step_order.h"

#include <fmt/format.h>

namespace quorra::client {

Send StepOrder::check_next(std::string_view field, int64_t step) const {
  auto found = layout_.sources.begin() + follower_[last_];
  if (found->name != field) found = std::ranges::find(layout_.sources, field, &study::Source::name);
  if (found == layout_.sources.end()) {
    if (std::ranges::count(layout_.fields, field, &study::Field::name) > 0) {
      throw UserError(
          fmt::format("it sent \"{}\", which Quorra derives itself. Send only its source", field));
    }
    std::vector<std::string_view> names;
    for (const study::Source& known : layout_.sources) names.push_back(known.name);
    throw UserError(
        fmt::format("it sent an unknown field, \"{}\". Send one of the study's fields: {}", field,
                    fmt::join(names, ", ")));
  }
  const auto index = static_cast<uint32_t>(found - layout_.sources.begin());
  const uint32_t next = next_step_[index];
  if (step < 0 || step >= found->steps) {
    throw UserError(
        fmt::format("step {} of \"{}\" is out of range: the study's steps are 0 to {}. Count steps "
                    "from 0, and check `steps` in the study file",
                    step, field, found->steps - 1));
  }
  if (step == next) return {index, next};
  const std::string fact =
      step < next
          ? fmt::format("step {} of \"{}\" was repeated", step, field)
          : fmt::format("step {} of \"{}\" was skipped: step {} came instead", next, field, step);
  throw UserError(fact + ". Send each step of each field once, in order from 0");
}

void StepOrder::check_complete() const {
  for (size_t field = 0; field < next_step_.size(); ++field) {
    if (next_step_[field] == layout_.sources[field].steps) continue;
    throw UserError(
        fmt::format("it called finish too early, after {} of the {} steps of \"{}\". Send every "
                    "step of every field first",
                    next_step_[field], layout_.sources[field].steps, layout_.sources[field].name));
  }
}

std::string StepOrder::describe(Send send) const {
  return fmt::format("step {} of \"{}\"", send.step, layout_.sources[send.source].name);
}

}  // namespace quorra::client
