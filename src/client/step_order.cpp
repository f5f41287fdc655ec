#include "client/step_order.h"

#include <fmt/format.h>

#include "client/convert.h"
#include "study/step_times.h"
#include "study/time_units.h"

namespace quorra::client {
namespace {

constexpr char kIfShorter[] = "If runs may end early, give the field after_end, and call ends_at";

bool is_an_input(const study::Layout& layout, uint32_t index) {
  const auto derives = [&](const study::Field& field) {
    const auto& how = field.derived;
    return how && (how->source == index ||
                   (how->kind == study::Derivation::Kind::kAtPeak && how->peak_of == index));
  };
  const auto names_it = [&](const study::Source& source) {
    const auto& formula = source.rule.formula;
    return formula && std::ranges::count(formula->names, layout.sources[index].name) > 0;
  };
  return std::ranges::any_of(layout.fields, derives) ||
         std::ranges::any_of(layout.sources, names_it);
}

}  // namespace

std::string When::describe() const {
  return time ? fmt::format("time {}", *time) : fmt::format("step {}", step);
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
  const std::optional<When>& last = last_sent(send.source);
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
  Sent& sent = sent_[send.source];
  if (sent.count++ == 0) sent.first = send.when;
  sent.before_last = std::exchange(sent.last, send.when).value_or(When{});
  follower_[std::exchange(last_, send.source)] = send.source;
}

float StepOrder::share_sent(const TimesOfSources& times) const {
  const DefaultArithmetic arithmetic;
  double steps_sent = 0, all_steps = 0;
  for (size_t index = 0; index < sent_.size() && layout_.sources[index].is_sent(); ++index) {
    const Sent& sent = sent_[index];
    const uint32_t steps = layout_.sources[index].steps;
    all_steps += steps;
    if (sent.first.time && times[index]) {
      const double start = std::min(*sent.first.time, times[index]->at(0));
      const double part = sent.last.value().number() - start;
      const double whole = sent.end.value_or(times[index]->at(steps - 1)) - start;
      steps_sent += part < whole ? steps * part / whole : steps;
    } else {
      steps_sent += sent.count;
    }
  }
  return static_cast<float>(steps_sent / all_steps);
}

// After its loop, a solver would name the place where it had stopped, whatever had stopped it.
void StepOrder::expect_end(std::string_view field, double last) {
  const DefaultArithmetic arithmetic;
  const uint32_t source = find(field);
  Sent& sent = sent_[source];
  if (sent.end == last) return;
  if (std::isnan(last)) throw UserError("it gave ends_at NaN. Give the last step or time");
  if (sent.last && sent.last->number() >= last) {
    throw UserError(fmt::format(
        "it gave {} as its end when it had already sent {}, as a run that was cut short could. "
        "Call ends_at before the last send",
        last, describe_last(source)));
  }
  sent.end = last;
}

// The last sends, and then the rest of each Sent, which earlier releases did not save.
Bytes StepOrder::save() const {
  std::vector<std::optional<When>> last(sent_.size());
  std::ranges::transform(sent_, last.begin(), &Sent::last);
  Bytes saved = encode(last);
  Encoder(saved).put(sent_);
  return saved;
}

void StepOrder::restore(ByteView saved) {
  Decoder decoder(saved);
  const auto last = decoder.next<std::vector<std::optional<When>>>();
  std::vector<Sent> sent(last.size());
  if (!decoder.rest().empty()) decoder.get(sent);
  for (size_t source = 0; source < sent_.size(); ++source) {
    Sent& one = sent.at(source);
    one.last = last.at(source);
    if (one.last && one.count == 0) one.first = *one.last, one.count = one.last->step + 1;
    if (sent_[source].end) one.end = sent_[source].end;
  }
  sent_ = std::move(sent);
}

bool StepOrder::is_final(Send send, const TimesOfSources& times) const {
  return times[send.source] && send.when.time >= sent_[send.source].end.value_or(INFINITY) &&
         send.when.time >= times[send.source]->at(layout_.sources[send.source].steps - 1);
}

void StepOrder::check_is_at_its_end(const TimesOfSources& times) const {
  const DefaultArithmetic arithmetic;
  // These see what is sent after the last step, too.
  const bool has_peaks = std::ranges::any_of(
      layout_.fields, [](const study::Field& field) { return field.derived && !field.never; });
  std::vector<uint32_t> named, others;
  for (uint32_t index = 0; index < sent_.size(); ++index) {
    const Sent& sent = sent_[index];
    if (is_short(index, times)) {
      (sent.last && sent.end ? named : others).push_back(index);
    } else if (has_peaks && sent.first.time && !sent.end) {
      if (is_an_input(layout_, index)) others.push_back(index);
    } else if (has_peaks && sent.first.time &&
               sent.end > times[index].value().at(layout_.sources[index].steps - 1)) {
      named.push_back(index);
    }
  }
  for (const uint32_t source : named) check_kept_its_word(source, times);
  for (const uint32_t source : others) {
    const auto comparable = std::ranges::find_if(
        named, [&](uint32_t one) { return how_far_beyond(one, {source}, times).has_value(); });
    if (comparable != named.end()) {
      if (sent_[source].last) check_ends_with(source, *comparable, times);
    } else if (!sent_[source].last) {
      refuse_early_finish(source);
    } else if (is_short(source, times)) {
      throw UserError(fmt::format(
          "it finished after {0} without having said where it ends, so it may have been cut "
          "short. Before that field's last send, give its last {2}. Python and C++: "
          "run.ends_at(\"{1}\", last); C: quorra_ends_at(run, \"{1}\", last); Fortran: call "
          "run%ends_at(\"{1}\", last)",
          describe_last(source), layout_.sources[source].name,
          sent_[source].first.time ? "time" : "step"));
    }
  }
}

void StepOrder::check_kept_its_word(uint32_t source, const TimesOfSources& times) const {
  const Sent& sent = sent_[source];
  const double end = sent.end.value();
  double slack = 0;
  if (sent.first.time && sent.count > 1) {
    const uint32_t steps = layout_.sources[source].steps;
    const uint32_t next = std::min(steps_reached(source, times), steps - 1);
    slack = std::min({study::kRoundOff * sent.lasted(), sent.last_interval() / 2,
                      study::round_off(times[source].value(), steps, next, sent.lasted())});
  }
  const bool is_passed =
      sent.count > 1 && sent.before_last.number() >= end && is_short(source, times);
  if (!is_passed && sent.last.value().number() + slack >= end) return;
  throw UserError(fmt::format(
      "it finished after {}, having said that it ends at {}, so it may have been cut short. {}",
      describe_last(source), end,
      is_passed ? "If the end moves, call ends_at again"
                : "Send up to the end; or, to be continued, exit without finishing"));
}

// check_none_went_on() has found that it lacks no step up to the named source's end.
void StepOrder::check_ends_with(uint32_t source, uint32_t named,
                                const TimesOfSources& times) const {
  const Sent &own = sent_[source], &its = sent_[named];
  // A send of a coarse field says nothing of where the run ends before its next one.
  if (how_far_beyond(source, {named, its.last.value()}, times) > 1) {
    throw UserError(
        fmt::format("it said that it ends at {}, but went on to {}, so it may have been cut "
                    "short. Give ends_at the field that goes furthest",
                    describe_last(named), describe_last(source)));
  }
  if (!own.first.time) return;
  // It may be sent less often than the other, but not stop.
  const study::TimeSpec time = times[named].value_or(study::TimeSpec());
  const When end = its.last.value();
  const double lag = study::convert_time(end.time.value_or(time.at(end.step)), time.units,
                                         times[source].value().units)
                         .value_or(INFINITY) -
                     own.last.value().number();
  const double usual =
      own.count > 1 ? std::max(own.last_interval(), own.lasted() / (own.count - 1)) : 0;
  const bool lacks_only_the_last = own.count + 1 == its.count && own.last == its.before_last;
  if (lag <= 2 * usual && !lacks_only_the_last) return;
  throw UserError(fmt::format(
      "it called finish after {}, but stopped at {}, so it may have been cut short. Send every "
      "field up to the run's end",
      describe_last(named), describe_last(source)));
}

bool StepOrder::check_complete() const {
  bool complete = true;
  for (size_t index = 0; index < sent_.size(); ++index) {
    const study::Source& source = layout_.sources[index];
    const std::optional<When>& last = last_sent(index);
    if (!source.is_sent() || last == When{source.steps - 1}) continue;
    complete = false;
    if (last ? !last->time && !source.may_end_early() : !source.rule.after_end)
      refuse_early_finish(index);
  }
  return complete;
}

void StepOrder::refuse_early_finish(uint32_t index) const {
  const study::Source& source = layout_.sources[index];
  const uint64_t count = sent_[index].count;
  throw UserError(
      fmt::format("it called finish too early, after {} of the {} steps of \"{}\". Send every "
                  "step of every field first{}{}",
                  count, source.steps, source.name, count ? ". " : "", count ? kIfShorter : ""));
}

// How far the source's last send is beyond another's step or time, in round_off() there. Nothing if
// neither their times nor their steps can be compared.
std::optional<double> StepOrder::how_far_beyond(uint32_t source, Send step,
                                                const TimesOfSources& times) const {
  const When last = last_sent(source).value();
  const std::optional<study::TimeSpec>&from = times[source], &to = times[step.source];
  const uint32_t steps = layout_.sources[step.source].steps;
  if (from && to) {
    const double time = last.time.value_or(from->at(last.step));
    const uint32_t near =
        step.when.time ? std::min(steps_reached(step.source, times), steps - 1) : step.when.step;
    if (const auto same = study::convert_time(time, from->units, to->units))
      return (*same - step.when.time.value_or(to->at(near))) / study::round_off(*to, steps, near);
  }
  if (last.time || layout_.sources[source].steps != steps) return std::nullopt;
  return (last.step - step.when.step) / study::kRoundOff;
}

// A run has one end. If another field went on, this one's values were lost, or never made. For
// one that was never sent, another must show that the run ended first.
void StepOrder::check_none_went_on(Send missing, const TimesOfSources& times) const {
  bool has_ended_before = sends_of(missing.source) > 0;
  for (uint32_t other = 0; other < sent_.size(); ++other) {
    const std::optional<When>& last = last_sent(other);
    if (!last || (layout_.sources[other].steps == 1 && !last->time)) continue;
    const std::optional<double> beyond = how_far_beyond(other, missing, times);
    has_ended_before |= beyond.has_value();
    if (other == missing.source || !beyond || *beyond < -1) continue;
    throw UserError(fmt::format(
        "it called finish after {}, but without {}. Send every field up to the run's end",
        describe_last(other), describe(missing)));
  }
  if (!has_ended_before) refuse_early_finish(missing.source);
}

uint32_t StepOrder::steps_reached(uint32_t source, const TimesOfSources& times) const {
  const When last = last_sent(source).value_or(When{-1});
  if (!last.time) return last.step + 1;
  const study::TimeSpec& time = times[source].value();
  const uint32_t steps = layout_.sources[source].steps;
  uint32_t step = 0;
  while (step < steps &&
         time.at(step) <= *last.time + study::round_off(time, steps, step, sent_[source].lasted()))
    ++step;
  return step;
}

std::vector<When> StepOrder::after_end(uint32_t index, const TimesOfSources& times) const {
  const study::Source& source = layout_.sources[index];
  const When last = last_sent(index).value_or(When{});
  const uint32_t reached = steps_reached(index, times);
  std::vector<When> rest;
  if (reached == source.steps) return rest;
  if (!source.may_end_early()) {
    const study::TimeSpec& time = times[index].value();  // or check_complete() would have thrown
    throw UserError(fmt::format(
        "it called finish too early, after {}. Send it up to the study's last time, {} {}. {}",
        describe_last(index), time.at(source.steps - 1), time.units, kIfShorter));
  }
  check_none_went_on({index, {reached}}, times);
  // So that the new value holds from the very end, and not from a later step.
  if (last.time) rest.push_back(last);
  for (uint32_t step = reached; step < source.steps; ++step)
    rest.push_back(last.time ? When{.time = times[index].value().at(step)} : When{step});
  return rest;
}

std::vector<Send> StepOrder::after_end(const TimesOfSources& times) const {
  const DefaultArithmetic arithmetic;
  std::multimap<size_t, Send> by_turn;
  for (uint32_t index = 0; index < sent_.size(); ++index) {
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
