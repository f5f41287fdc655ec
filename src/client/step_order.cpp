#include "client/step_order.h"

#include <fmt/format.h>

#include "client/convert.h"

namespace quorra::client {
namespace {

constexpr char kIfShorter[] = "If runs may end early, give the field after_end, and call ends_at";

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

void StepOrder::note_sent(Send send) {
  if (end_ && end_->source == send.source) end_->is_passed = has_reached(*end_);
  last_sent_[send.source] = send.when;
  follower_[std::exchange(last_, send.source)] = send.source;
}

bool StepOrder::has_reached(const End& end) const {
  const std::optional<When>& sent = last_sent_[end.source];
  return sent && sent->time.value_or(sent->step) >= end.last;
}

// After its loop, a solver would name the place where it had stopped, whatever had stopped it.
void StepOrder::expect_end(std::string_view field, double last) {
  const DefaultArithmetic arithmetic;
  const End end = {find(field), last};
  if (is_expected(end)) return;
  if (std::isnan(last)) throw UserError("it gave ends_at NaN. Give the last step or time");
  if (has_reached(end)) {
    throw UserError(fmt::format(
        "it gave {} as its end when it had already sent {}, as a run that was cut short could. "
        "Call ends_at before the last send",
        last, describe({end.source, last_sent_[end.source].value()})));
  }
  end_ = end;
}

void StepOrder::restore(ByteView saved) {
  std::optional<End> own = end_;
  Decoder(saved).get(*this);
  if (!own || is_expected(*own)) return;
  own->is_passed = has_reached(*own);
  end_ = own;
}

void StepOrder::check_is_at_its_end(const TimesOfSources& times) const {
  if (!end_) {
    throw UserError(
        "it finished early without having said where it ends, so it may have been cut short. Call "
        "ends_at with a field's last step or time, before sending that");
  }
  const DefaultArithmetic arithmetic;
  const study::Source& source = layout_.sources[end_->source];
  if (after_end(end_->source, times).empty()) {
    throw UserError(fmt::format(
        "it finished early, but gave ends_at \"{}\", which it sent in full. Name a field that ends "
        "with the run",
        source.name));
  }
  const Send sent = {end_->source, last_sent_[end_->source].value()};
  // A step of a coarse field says nothing of where the run ends before its next one.
  const std::optional<study::TimeSpec>& own = times[sent.source];
  for (uint32_t other = 0; own && !sent.when.time && other < last_sent_.size(); ++other) {
    const std::optional<When>& last = last_sent_[other];
    const std::optional<study::TimeSpec>& its = times[other];
    if (!last || !its || its->units != own->units || after_end(other, times).empty()) continue;
    if (last->time.value_or(its->at(last->step)) >
        own->at(sent.when.step) + round_off(*own, source.steps)) {
      throw UserError(
          fmt::format("it said that it ends at {}, but went on to {}, so it may have been cut "
                      "short. Give ends_at the field that goes furthest",
                      describe(sent), describe({other, *last})));
    }
  }
  const double slack = sent.when.time ? round_off(times[sent.source].value(), source.steps) : 0;
  if (!end_->is_passed && has_reached({sent.source, end_->last - slack})) return;
  throw UserError(fmt::format(
      "it finished after {}, having said that it ends at {}, so it may have been cut short. {}",
      describe(sent), end_->last,
      end_->is_passed ? "If the end moves, call ends_at again"
                      : "Send up to the end; or, to be continued, exit without finishing"));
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
