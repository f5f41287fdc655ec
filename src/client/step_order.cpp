#include "client/step_order.h"

#include <fmt/format.h>

#include "client/convert.h"

namespace quorra::client {
namespace {

constexpr char kIfShorter[] = "If runs may end early, give the field after_end";

}  // namespace

std::string When::describe() const {
  return time ? fmt::format("time {}", *time) : fmt::format("step {}", step);
}

double round_off(double first, double last, size_t steps) {
  return steps > 1 ? (last - first) / steps / 1000 : std::abs(last) * 1e-9;
}

double round_off(const study::TimeSpec& time, uint32_t steps) {
  return round_off(time.at(0), time.at(steps - 1), steps);
}

uint32_t StepOrder::find(std::string_view field) const {
  auto found = layout_.sources.begin() + follower_[last_];
  if (found->name != field) found = std::ranges::find(layout_.sources, field, &study::Source::name);
  const bool is_source = found != layout_.sources.end();
  if (is_source && found->is_sent()) return found - layout_.sources.begin();
  if (is_source || std::ranges::count(layout_.fields, field, &study::Field::name) > 0) {
    throw UserError(
        fmt::format("it sent \"{}\", which Quorra derives itself. Send only its source", field));
  }
  std::vector<std::string_view> names;
  for (const study::Source& known : layout_.sources) {
    if (known.is_sent()) names.push_back(known.name);
  }
  throw UserError(
      fmt::format("it sent an unknown field, \"{}\". Send one of the study's fields: {}", field,
                  fmt::join(names, ", ")));
}

Send StepOrder::check_next(std::string_view field, When when) const {
  const Send send{find(field), when};
  const std::optional<When>& last = last_sent_[send.source];
  if (last && last->time.has_value() != when.time.has_value()) {
    throw UserError(fmt::format("{} came after its {}. Send a field by step or by time, not both",
                                describe(send), last->describe()));
  }
  if (when.time) {
    const DefaultArithmetic arithmetic;
    if (fits<float>(*when.time) && (!last || last->time < when.time)) return send;
    throw UserError(fmt::format("{} came {}. Send finite times, each later than the one before",
                                describe(send), last ? "after " + last->describe() : "first"));
  }
  const int64_t step = when.step, next = last ? last->step + 1 : 0;
  if (const uint32_t steps = layout_.sources[send.source].steps; step < 0 || step >= steps) {
    throw UserError(
        fmt::format("step {} of \"{}\" is out of range: the study's steps are 0 to {}. Count steps "
                    "from 0, and check `steps` in the study file",
                    step, field, steps - 1));
  }
  if (step == next) return send;
  const std::string fact =
      step < next
          ? fmt::format("step {} of \"{}\" was repeated", step, field)
          : fmt::format("step {} of \"{}\" was skipped: step {} came instead", next, field, step);
  throw UserError(fact + ". Send each step of each field once, in order from 0");
}

bool StepOrder::check_complete() const {
  bool complete = true;
  for (size_t index = 0; index < last_sent_.size(); ++index) {
    const study::Source& source = layout_.sources[index];
    const std::optional<When>& last = last_sent_[index];
    if (!source.is_sent() || last == When{source.steps - 1}) continue;
    complete = false;
    if (last && (last->time || source.may_end_early())) continue;
    throw UserError(
        fmt::format("it called finish too early, after {} of the {} steps of \"{}\". Send every "
                    "step of every field first{}{}",
                    last ? last->step + 1 : 0, source.steps, source.name, last ? ". " : "",
                    last ? kIfShorter : ""));
  }
  return complete;
}

// A run has one end. If another field went on, this one's values were lost, or never made.
void StepOrder::check_none_went_on(Send missing, const TimesOfSources& times) const {
  const std::optional<study::TimeSpec>& own = times[missing.source];
  const uint32_t own_steps = layout_.sources[missing.source].steps;
  for (uint32_t other = 0; other < last_sent_.size(); ++other) {
    const std::optional<When>& last = last_sent_[other];
    const std::optional<study::TimeSpec>& its = times[other];
    const uint32_t steps = layout_.sources[other].steps;
    if (!last || (steps == 1 && !last->time)) continue;
    if (own && its && own->units == its->units
            ? last->time.value_or(its->at(last->step)) + round_off(*own, own_steps) <
                  own->at(missing.when.step)
            : steps != own_steps || last->step < missing.when.step) {
      continue;
    }
    throw UserError(fmt::format(
        "it called finish after {}, but without {}. Send every field up to the run's end",
        describe({other, *last}), describe(missing)));
  }
}

std::vector<When> StepOrder::after_end(uint32_t index, const TimesOfSources& times) const {
  const study::Source& source = layout_.sources[index];
  const When last = last_sent_[index].value();
  std::vector<When> rest;
  if (!last.time) {
    for (int64_t step = last.step + 1; step < source.steps; ++step) rest.push_back({step});
    if (!rest.empty()) check_none_went_on({index, rest.front()}, times);
    return rest;
  }
  const study::TimeSpec& time = times[index].value();
  const double reached = *last.time + round_off(time, source.steps);
  if (reached >= time.at(source.steps - 1)) return rest;
  if (!source.may_end_early()) {
    throw UserError(fmt::format(
        "it called finish too early, after {}. Send it up to the study's last time, {} {}. {}",
        describe({index, last}), time.at(source.steps - 1), time.units, kIfShorter));
  }
  rest.push_back(last);  // so that the new value holds from the very end, and not from a later step
  for (uint32_t step = 0; step < source.steps; ++step) {
    if (time.at(step) <= reached) continue;
    if (rest.size() == 1) check_none_went_on({index, {step}}, times);
    rest.push_back({.time = time.at(step)});
  }
  return rest;
}

std::vector<Send> StepOrder::after_end(const TimesOfSources& times) const {
  const DefaultArithmetic arithmetic;
  std::multimap<size_t, Send> by_turn;
  for (uint32_t index = 0; index < last_sent_.size(); ++index) {
    if (!layout_.sources[index].is_sent()) continue;
    for (size_t turn = 0; const When& when : after_end(index, times))
      by_turn.emplace(turn++, Send{index, when});
  }
  std::vector<Send> sends;
  for (const auto& [turn, send] : by_turn) sends.push_back(send);
  return sends;
}

std::string StepOrder::describe(Send send) const {
  return fmt::format("{} of \"{}\"", send.when.describe(), layout_.sources[send.source].name);
}

}  // namespace quorra::client
