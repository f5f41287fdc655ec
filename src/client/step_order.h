#pragma once

#include <string_view>
#include <utility>

#include "study/study.h"

namespace quorra::client {

// A field is sent by its steps or, as often as the solver likes, by time.
struct When {
  int64_t step = 0;            // 0 if there is a time
  std::optional<double> time;  // in the units of the field's [time]
  bool operator==(const When&) const = default;
  QUORRA_FIELDS(step, time)

  double number() const { return time.value_or(step); }
  // Such as "step 3", or "time 0.25".
  std::string describe() const;
};

// One step or time of one of the layout's sources.
struct Send {
  uint32_t source = 0;
  When when;
};

using TimesOfSources = std::vector<std::optional<study::TimeSpec>>;

// What a run has sent, and what it may send next.
class StepOrder {
 public:
  // `layout` must outlive this object.
  explicit StepOrder(const study::Layout& layout)
      : layout_(layout), sent_(layout.sources.size()), follower_(layout.sources.size()) {}

  // Throws UserError unless this is the next step of a field that solvers send, or a later time.
  Send check_next(std::string_view field, When when) const;
  void note_sent(Send send);
  const std::optional<When>& last_sent(uint32_t source) const { return sent_[source].last; }
  uint64_t sends_of(uint32_t source) const { return sent_[source].count; }
  // From 0 to 1: the mean, over the fields, of the share of their steps or time.
  float share_sent(const TimesOfSources& times) const;
  // Whether every step has been sent, as a step. Throws UserError if the run cannot have ended.
  bool check_complete() const;
  // If it returned false: the sends that stand for the time after the run's end, field by field in
  // turn. Throws UserError if the run has ended too early, or some fields before the others.
  std::vector<Send> after_end(const TimesOfSources& times) const;

  // As quorra_ends_at. Throws UserError.
  void expect_end(std::string_view field, double last);
  // Of a send by time: whether it reaches both the last step and an end that the solver has given.
  bool is_final(Send send, const TimesOfSources& times) const;
  // Throws UserError unless the run has stopped where it said it would. A short one must have said.
  void check_is_at_its_end(const TimesOfSources& times) const;

  Bytes save() const;
  // Takes up an earlier attempt's save. An end that this one has given outranks that one's.
  void restore(ByteView saved);

  // Such as: step 3 of "depth".
  std::string describe(Send send) const;

 private:
  // Of one source.
  struct Sent {
    std::optional<When> last;
    When first, before_last;
    uint64_t count = 0;
    std::optional<double> end;  // that the solver has given: a step or a time, as it is sent
    QUORRA_FIELDS(first, before_last, count, end)

    double lasted() const { return last.value().number() - first.number(); }
    double last_interval() const { return last.value().number() - before_last.number(); }
  };

  uint32_t find(std::string_view field) const;
  std::optional<double> how_far_beyond(uint32_t source, Send step,
                                       const TimesOfSources& times) const;
  void check_none_went_on(Send missing, const TimesOfSources& times) const;
  uint32_t steps_reached(uint32_t source, const TimesOfSources& times) const;
  bool is_short(uint32_t source, const TimesOfSources& times) const {
    return layout_.sources[source].is_sent() &&
           steps_reached(source, times) < layout_.sources[source].steps;
  }
  [[noreturn]] void refuse_early_finish(uint32_t source) const;
  std::vector<When> after_end(uint32_t source, const TimesOfSources& times) const;
  void check_kept_its_word(uint32_t source, const TimesOfSources& times) const;
  void check_ends_with(uint32_t source, uint32_t named, const TimesOfSources& times) const;
  std::string describe_last(uint32_t source) const {
    return describe({source, last_sent(source).value()});
  }

  const study::Layout& layout_;
  std::vector<Sent> sent_;
  // A solver keeps to an order, so the source that followed the last one before is tried first.
  std::vector<uint32_t> follower_;
  uint32_t last_ = 0;
};

}  // namespace quorra::client
