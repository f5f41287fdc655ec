// How RunWriter keeps a run of several jobs from counting for only some of them. A whole run's
// steps are counted; but one that is sent by time, or may end early, looks whole without a part. So
// each attempt leaves notes of its course, and later ones are held to them.
// See journal/continued-runs.md.
#include <fmt/core.h>

#include <cfloat>

#include "client/convert.h"
#include "client/run_writer.h"
#include "platform/os/files.h"
#include "study/step_times.h"

namespace quorra::client {
namespace {

namespace fs = std::filesystem;

// A restart may change the time steps, but to miss a send doubles an interval.
constexpr double kLongestStretch = 1.9;
constexpr size_t kTimesNoted = 4;  // the first, of each field

template <class Note>
std::optional<Note> read_note(const fs::path& file) try {
  return decode<Note>(bytes_of(read_file(file).value_or("")));
} catch (const CorruptData&) {
  return std::nullopt;
}

void write_note(const fs::path& file, const auto& note) {
  replace_file(file, text_of(encode(note)));
}

fs::path note_in(const fs::path& folder, const std::string& name) {
  return folder / study::kSavesFolder / name;
}

// For each of so many sources, the first times that the run's attempts have sent.
auto first_times_in(const fs::path& folder, size_t sources) {
  using Times = std::vector<std::vector<double>>;
  Times noted = read_note<Times>(note_in(folder, study::kBeganNote)).value_or(Times());
  noted.resize(sources);
  return noted;
}

}  // namespace

void RunWriter::begin_trace() {
  const Result failure = failure_of([this] {
    const std::string folder = restart_dir();
    if (!first() || folder.empty()) return;
    trace_.emplace();
    const bool may_hold_checkpoint = std::ranges::any_of(list_folder(folder), [](const auto& file) {
      return file.filename() != study::kSavesFolder;
    });
    if (!may_hold_checkpoint) return;
    if (auto noted = read_note<std::vector<uint64_t>>(note_in(folder, "trace"))) trace_ = noted;
  });
  group_.broadcast(trace_);
  if (trace_) group_.agree(failure);
}

// A solver may send its initial state before it loads its checkpoint, or count its time afresh.
void RunWriter::keep_to_trace(Send send, study::CellValues values) {
  if (!send.when.time && !layout().sources[send.source].may_end_early()) return;
  if (!std::has_single_bit(++traced_sends_)) return;
  const Shuffle& shuffle = shuffle_for(layout().sources[send.source]);
  const std::vector<uint64_t> parts =
      group_.gather(std::visit([&](auto span) { return shuffle.digest_of_own(span); }, values));
  group_.agree(failure_of([&] {
    if (!first()) return;
    const uint64_t digest = checksum(encode(parts), checksum(encode(send.when)));
    const size_t index = std::countr_zero(traced_sends_);
    if (index == trace_->size()) {
      trace_->push_back(digest);
      write_note(note_in(restart_dir(), "trace"), *trace_);
    }
    if (trace_->at(index) == digest) return;
    throw UserError(fmt::format(
        "its {} is not what an earlier attempt sent. A solver that goes on from its own checkpoint "
        "must save with it, and resume{}",
        step_order_->describe(send), ask_for_fresh_start(restart_dir())));
  }));
}

void RunWriter::agree_that_it_begins_as_before(Send send) {
  if (step_order_->sends_of(send.source) >= kTimesNoted) return;
  group_.agree(failure_of([&] {
    if (first() && !restart_dir().empty()) check_begins_as_before(send);
  }));
}

// The second time matters too, since a solver may send its initial state and then load a
// checkpoint.
void RunWriter::check_begins_as_before(Send send) {
  const uint64_t index = step_order_->sends_of(send.source);
  auto noted = first_times_in(restart_dir(), layout().sources.size());
  std::vector<double>& earlier = noted[send.source];
  const double time = send.when.time.value();
  bool is_late = false, jumps = false;
  if (index == 0 && earlier.size() > 1) {
    is_late = time - earlier[0] >= (kLongestStretch - 1) * (earlier[1] - earlier[0]);
  } else if (index == 1 && !earlier.empty()) {
    const double began = step_order_->last_sent(send.source).value().number();
    const double usual = earlier.size() > 1 ? earlier[1] - earlier[0] : time - began;
    jumps = time > earlier.back() && time - earlier[0] >= kLongestStretch * usual;
  }
  if (is_late || jumps) refuse_as_unresumed(jumps ? "went straight to" : "began with", send);
  const bool is_whole_run = index == 0 && step_order_->is_final(send, workings_->times());
  if (index < earlier.size() || is_whole_run) return;
  earlier.push_back(time);
  write_note(note_in(restart_dir(), study::kBeganNote), noted);
}

// With one send, there is no interval by which to excuse a later time. Only round-off can.
void RunWriter::check_lone_times() {
  if (!first() || has_resumed_ || restart_dir().empty()) return;
  const auto noted = first_times_in(restart_dir(), layout().sources.size());
  for (uint32_t source = 0; source < noted.size(); ++source) {
    if (step_order_->sends_of(source) != 1 || noted[source].size() != 1) continue;
    const When only = step_order_->last_sent(source).value();
    if (!only.time) continue;
    const DefaultArithmetic arithmetic;
    const double earlier = noted[source][0];
    const uint32_t steps = layout().sources[source].steps;
    const double slack = steps == 1
                             ? std::abs(earlier) * FLT_EPSILON
                             : study::round_off(workings_->times()[source].value(), steps, 0);
    if (only.time > earlier + slack) refuse_as_unresumed("began with", {source, only});
  }
}

void RunWriter::refuse_as_unresumed(std::string_view did, Send send) {
  throw UserError(
      fmt::format("it {} {}, later than an earlier attempt did. A solver that goes on from its own "
                  "checkpoint must save with it, and resume{}",
                  did, step_order_->describe(send), ask_for_fresh_start(restart_dir())));
}

// A solver that is killed between its own checkpoint and the save has a later one than resume's.
// Its first interval then looks just like a longer time step. So it is refused only if a send that
// is missing could change a map.
void RunWriter::check_goes_on_as_before(Send send) {
  const std::optional<When>& last = step_order_->last_sent(send.source);
  if (!last) return;
  const DefaultArithmetic arithmetic;
  if (const auto fork = std::exchange(fork_, std::nullopt)) {
    const auto& [save, was_left_to_us] = *fork;
    const fs::path note =
        note_in(saves_folder_, fmt::format("{}.next-{}", save.stem(), send.source));
    const double interval = send.when.time.value() - last->time.value();
    const std::optional<double> earlier = read_note<double>(note);
    if (!earlier) return write_note(note, interval);
    if (!was_left_to_us || interval < kLongestStretch * *earlier) return;
    gap_.text = fmt::format(
        "it went on from checkpoint {} with {}, where an earlier attempt sent time {}. Load the "
        "checkpoint that resume returns, and then call resume again with the number that was "
        "loaded",
        save.checkpoint, step_order_->describe(send), *last->time + *earlier);
    for (uint32_t source = 0; source < layout().sources.size(); ++source) {
      if (layout().sources[source].is_sent()) gap_.sources.insert(source);
    }
  }
  if (gap_.sources.erase(send.source) &&
      workings_->needs_sends_before(send.source, *send.when.time))
    throw UserError(gap_.text + ask_for_fresh_start(saves_folder_));
}

void RunWriter::check_gap_is_behind() {
  for (const uint32_t source : gap_.sources) {
    const std::optional<When>& last = step_order_->last_sent(source);
    const bool is_counted = last && !last->time && !layout().sources[source].may_end_early();
    if (!is_counted && workings_->needs_sends_before(source, INFINITY))
      throw UserError(gap_.text + ask_for_fresh_start(saves_folder_));
  }
}

// The solver has loaded the checkpoint that resume chose, and says which that was.
void RunWriter::confirm_resume(int64_t checkpoint) {
  const SolverGroup::Agreement numbers = group_.agree({}, checkpoint);
  const int64_t chosen = fork_.value().first.checkpoint;
  fork_->second = false;
  if (numbers.lowest_call == chosen && numbers.highest_call == chosen) return;
  const int64_t other = numbers.lowest_call == chosen ? numbers.highest_call : numbers.lowest_call;
  throw SharedFailure{
      {QUORRA_BAD_INPUT,
       other < 0 ? "it resumed twice. The second time, give the checkpoint that was loaded"
                 : fmt::format("it loaded checkpoint {}, where resume had chosen {}. Load the one "
                               "that resume returns{}",
                               other, chosen, ask_for_fresh_start(saves_folder_))}};
}

// A solver reaches finish in the same way whatever made it leave its loop, so that proves nothing.
// See journal/runs-of-any-length.md.
void RunWriter::agree_that_it_ended() {
  group_.agree(failure_of([this] { check_lone_times(); }));
  if (is_declared_ended_) return;
  const TimesOfSources& times = workings_->times();
  const Result doubt = failure_of([&] { step_order_->check_is_at_its_end(times); });
  if (group_.agree({}, 0, !doubt).ready) return;
  // The refusal may keep the solver from exiting with its continue code.
  if (first() && has_saved_ && !restart_dir().empty())
    failure_of(
        [this] { replace_file(note_in(restart_dir(), study::pause_mark_of(attempt_)), ""); });
  group_.agree(doubt);
}

}  // namespace quorra::client
